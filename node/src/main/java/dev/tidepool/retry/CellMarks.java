package dev.tidepool.retry;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One cell's marks, in bounded room. Old ones are merged into ranges, which puts other keys in doubt but clears none. */
final class CellMarks implements Writable {
    private static final int MAX_SINGLE = 64;

    /** So that the keys of a slow, a right and a fast clock do not take in all the time between them. */
    private static final int MAX_LIKE_RANGES = 3;

    /** A refusal matters only until the next epoch has ended, so at most four servers and the attaches need any. */
    private static final int MAX_REFUSED_RANGES = 6 * MAX_LIKE_RANGES;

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
        all.add(new Marked(keys.merge(keys), mark));
        List<Marked> like = rangesWith(mark).stream()
                .filter(range -> !mark.refused() || range.keys().promoter() == keys.promoter())
                .sorted(Comparator.comparingLong(range -> range.keys().firstStamp()))
                .toList();
        if (like.size() > MAX_LIKE_RANGES) {
            mergeNearest(like);
        }
        List<Marked> ranges = rangesWith(mark);
        if (ranges.size() > MAX_REFUSED_RANGES) {
            all.remove(Collections.min(
                    ranges, Comparator.comparingLong(each -> each.keys().lastEpoch())));
        }
    }

    private void mergeNearest(List<Marked> inOrder) {
        int second = IntStream.range(1, inOrder.size())
                .boxed()
                .min(Comparator.comparingLong(i -> inOrder.get(i).keys().firstStamp()
                        - inOrder.get(i - 1).keys().lastStamp()))
                .orElseThrow();
        Marked earlier = inOrder.get(second - 1);
        Marked later = inOrder.get(second);
        all.remove(earlier);
        all.remove(later);
        all.add(new Marked(earlier.keys().merge(later.keys()), later.mark()));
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
