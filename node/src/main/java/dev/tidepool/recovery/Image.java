package dev.tidepool.recovery;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** What a volume held at one moment. {@code cell} and {@code slot} order two images of it. */
public record Image(String name, long cell, long slot, VolumeRecord record, Keys keys) implements Writable {
    public static Image of(CellState state) {
        return new Image(state.name(), state.cell(), state.slot(), state.record(), state.keys());
    }

    /** Of a volume that left nothing but its name. */
    public static Image blank(String name, long cell) {
        return new Image(name, cell, -1, new VolumeRecord(0, "", null), Keys.NONE);
    }

    public static Image read(WireReader in) {
        return new Image(in.text(), in.int64(), in.varint(), VolumeRecord.read(in), Keys.read(in));
    }

    @Override
    public void write(WireWriter out) {
        out.text(name).int64(cell).varint(slot).value(record).value(keys);
    }

    public Image withKeys(Keys other) {
        return new Image(name, cell, slot, record, other);
    }

    public boolean isBlank() {
        return record.epoch() == 0;
    }
}
