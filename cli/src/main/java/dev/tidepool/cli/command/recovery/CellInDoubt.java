package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.ShardRebuild;
import java.util.HexFormat;
import java.util.Objects;

/** A cell that may have had its name, as the operator sees it. Its epoch is 0 if nothing is left of it. */
record CellInDoubt(String volume, String cell, VolumeRecord record, int keyBytes, String why) {
    static CellInDoubt of(ShardRebuild.Doubt doubt) {
        Image image = doubt.image();
        int keyBytes = image.keys().equals(Keys.NONE) ? 0 : image.keys().sizeBytes();
        return new CellInDoubt(
                image.name(), HexFormat.of().toHexDigits(image.cell()), image.record(), keyBytes, doubt.why());
    }

    String describe() {
        String contents = record.epoch() == 0
                ? "a cell of which nothing is left"
                : "epoch " + record.epoch() + ", primary " + record.primary() + ", secondary "
                        + Objects.requireNonNullElse(record.secondary(), "none") + " and " + keyBytes
                        + " bytes of keys";
        return "in doubt: " + volume + " may have " + contents + ": " + why + ". Add --keep " + cell + ", or --drop it";
    }
}
