package dev.tidepool.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Receipts.Receipt;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
    private static final VolumeRecord CURRENT = new VolumeRecord(2, "east", null);
    private static final List<Result> RESULTS = List.of(
            new Result(Verdict.OK, CURRENT, List.of()),
            new Result(Verdict.REFUSED, CURRENT, List.of()),
            new Result(Verdict.OK, new VolumeRecord(1, "east", "west"), List.of()),
            new Result(Verdict.OK, CURRENT, List.of(Bytes.utf8("a"))),
            new Result(Verdict.OK, CURRENT, List.of(Bytes.utf8("a"), Bytes.EMPTY)));

    @Test
    void eachKeepsItsOwnResultThroughRunsOfLikeOnesAndDrops() {
        var random = new SplittableRandom(1);
        var all = new ArrayList<Receipt>();
        Receipts receipts = Receipts.NONE;
        Result result = RESULTS.get(0);
        for (long stamp = 1; stamp <= 5 * Receipts.MAX_COUNT; stamp++) {
            result = random.nextInt(3) == 0 ? RESULTS.get(random.nextInt(RESULTS.size())) : result;
            var added = new Receipt(random.nextLong(), stamp, result);
            all.add(added);
            Receipts earlier = receipts;
            var out = new WireWriter(1);
            earlier.with(List.of(added)).write(out, CURRENT);
            receipts = new WireReader(out.toArray()).whole(in -> Receipts.read(in, CURRENT));

            int dropped = Math.max(0, all.size() - Receipts.MAX_COUNT);
            assertThat(receipts.recent()).isEqualTo(all.subList(dropped, all.size()));
            assertThat(receipts.horizon()).isEqualTo(dropped);
            assertThat(receipts.droppedSince(earlier)).isEqualTo(all.subList(Math.max(0, dropped - 1), dropped));
        }
    }
}
