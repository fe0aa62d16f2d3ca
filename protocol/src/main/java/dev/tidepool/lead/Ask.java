package dev.tidepool.lead;

import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * All that one caller wants of one cell just now. Its writes take effect in order, but a promote passes an attach that
 * has to wait. The leader sends a {@link Report} when every item has ended, when a promote has, and at each repeat.
 *
 * @param generation of the caller's location
 * @param serial the same in each repeat, and another whenever the caller's items for this cell are others
 * @param wholeState whether an outline is not enough
 * @param waitedMs how long its first item has waited already, as for other leaders
 * @param roundTripMs how far off the caller is, which tells how long a ferry would take
 */
public record Ask(
        long cell, long generation, long serial, boolean wholeState, List<Item> items, int waitedMs, int roundTripMs)
        implements Writable {
    /** What one slot holds. */
    public static final int MAX_ITEMS = 32;

    private static final int WAITED_TAG = 0;
    private static final int ROUND_TRIP_TAG = 1;

    /** Rivals give way for longer than this in any case. */
    private static final int LEAST_ROUND_TRIP_MS = 20;

    /** A shorter wait is not worth its bytes, and a longer one gains nothing. */
    private static final int LEAST_WAITED_MS = 250;

    private static final int MOST_WAITED_MS = 60_000;

    public Ask(long cell, long generation, long serial, boolean wholeState, List<Item> items) {
        this(cell, generation, serial, wholeState, items, 0, 0);
    }

    public Ask {
        waitedMs = waitedMs < LEAST_WAITED_MS ? 0 : Math.min(waitedMs, MOST_WAITED_MS);
        roundTripMs = roundTripMs < LEAST_ROUND_TRIP_MS ? 0 : Math.min(roundTripMs, MOST_WAITED_MS);
        if (items.isEmpty() || items.size() > MAX_ITEMS) {
            throw new IllegalArgumentException("a request has 1 to " + MAX_ITEMS + " items");
        }
    }

    static Ask read(WireReader in) {
        var ask = new Ask(in.int64(), in.varint(), in.varint(), in.bool(), in.list(Item::read));
        Fields fields = Fields.readTrailing(in);
        Integer waitedMs = fields.get(WAITED_TAG, each -> each.upTo(MOST_WAITED_MS));
        Integer roundTripMs = fields.get(ROUND_TRIP_TAG, each -> each.upTo(MOST_WAITED_MS));
        return waitedMs == null || roundTripMs == null
                ? ask
                : new Ask(ask.cell, ask.generation, ask.serial, ask.wholeState, ask.items, waitedMs, roundTripMs);
    }

    static Ask readQuestions(WireReader in) {
        Ask ask = read(in);
        for (Item item : ask.items) {
            WireReader.require(item.kind() == Item.Kind.QUESTION, "a question holds a write");
        }
        return ask;
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell).varint(generation).varint(serial).bool(wholeState).list(items);
        if (waitedMs > 0 || roundTripMs > 0) {
            Fields.NONE
                    .with(WAITED_TAG, to -> to.varint(waitedMs))
                    .with(ROUND_TRIP_TAG, to -> to.varint(roundTripMs))
                    .writeTrailing(out);
        }
    }
}
