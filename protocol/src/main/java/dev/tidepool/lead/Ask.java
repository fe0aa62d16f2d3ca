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
 */
public record Ask(long cell, long generation, long serial, boolean wholeState, List<Item> items) implements Writable {
    /** What one slot holds. */
    public static final int MAX_ITEMS = 32;

    public Ask {
        if (items.isEmpty() || items.size() > MAX_ITEMS) {
            throw new IllegalArgumentException("a request has 1 to " + MAX_ITEMS + " items");
        }
    }

    static Ask read(WireReader in) {
        var ask = new Ask(in.int64(), in.varint(), in.varint(), in.bool(), in.list(Item::read));
        Fields.readTrailing(in);
        return ask;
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
    }
}
