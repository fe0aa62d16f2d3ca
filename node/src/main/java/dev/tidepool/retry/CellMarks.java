package dev.tidepool.retry;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One cell's marks, in bounded room. Old ones are merged into ranges, which puts other keys in doubt but clears none. */
final class CellMarks implements Writable {
    private static final int MAX_SINGLE = 64;

    /** A refusal matters only until the next epoch has ended, so at most four servers and the attaches need one. */
    private static final int MAX_REFUSED_RANGES = 8;

    /** The oldest first. A key with both marks has two. */
    private final List<Marked> all = new ArrayList<>();

    private record Marked(KeyRange keys, KeyMark mark) {}

    CellMarks(byte @Nullable [] row) {
        for (var in = new WireReader(row == null ? new byte[0] : row); in.hasMore(); ) {
            all.add(new Marked(KeyRange.read(in), KeyMark.read(in)));
        }
    }

    KeyMark on(KeyRange keys) {
        return all.stream()
                .filter(each -> each.keys().covers(keys))
                .map(Marked::mark)
                .reduce(KeyMark.NONE, KeyMark::and);
    }

    void forEach(BiConsumer<KeyRange, KeyMark> action) {
        all.forEach(each -> action.accept(each.keys(), each.mark()));
    }

    void add(KeyRange keys, KeyMark mark) {
        if (!keys.isOneKey()) {
            merge(keys, mark);
            return;
        }
        all.add(new Marked(keys, mark));
        List<Marked> single =
                all.stream().filter(each -> each.keys().isOneKey()).toList();
        if (single.size() > MAX_SINGLE) {
            Marked oldest = single.get(0);
            all.remove(oldest);
            merge(oldest.keys(), oldest.mark());
        }
    }

    /** A refusal's mark can stop a promote, so one server's range never takes in another's. */
    private void merge(KeyRange keys, KeyMark mark) {
        KeyRange merged = keys.merge(keys);
        for (Marked range : rangesWith(mark)) {
            if (!mark.refused() || range.keys().promoter() == keys.promoter()) {
                all.remove(range);
                merged = merged.merge(range.keys());
            }
        }
        all.add(new Marked(merged, mark));
        List<Marked> ranges = rangesWith(mark);
        if (ranges.size() > MAX_REFUSED_RANGES) {
            all.remove(Collections.min(
                    ranges, Comparator.comparingLong(each -> each.keys().lastEpoch())));
        }
    }

    private List<Marked> rangesWith(KeyMark mark) {
        return all.stream()
                .filter(each -> !each.keys().isOneKey() && each.mark().equals(mark))
                .toList();
    }

    @Override
    public void write(WireWriter out) {
        forEach((keys, mark) -> out.value(keys).value(mark));
    }
}
