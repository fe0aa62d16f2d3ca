package dev.tidepool.cell;

import dev.tidepool.env.Claims;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/** Who holds a volume. The epoch rises by one at each change, and by two at a switchover. */
public record VolumeRecord(
        long epoch, String primary, @Nullable String secondary) implements Writable {
    public static VolumeRecord read(WireReader in) {
        return new VolumeRecord(in.varint(), in.text(), in.optional(WireReader::text));
    }

    @Override
    public void write(WireWriter out) {
        out.varint(epoch).text(primary).optional(secondary, WireWriter::text);
    }

    boolean isPrimary(String server, long claimedEpoch) {
        return epoch == claimedEpoch && primary.equals(server);
    }

    /** Whether the server has one of this epoch's copies, and so may promote. */
    public boolean hasCopyOn(String server) {
        return server.equals(primary) || server.equals(secondary);
    }

    /** The same of the bearer of a credential. */
    public boolean hasCopyOn(Claims bearer) {
        return bearer.isServer(primary) || bearer.isServer(secondary);
    }

    public boolean isSecondary(String server, long claimedEpoch) {
        return epoch == claimedEpoch && server.equals(secondary);
    }
}
