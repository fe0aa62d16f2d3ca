package dev.tidepool.volumes;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** The evidence that a cluster has forgotten a decision: a record that a client saw, and what a quorum showed later. */
public record Rollback(String volume, VolumeRecord seen, VolumeRecord shown) implements Writable {
    public static final Method<Rollback, Nothing> METHOD = new Method<>(
                    MethodCode.INSPECT_ROLLBACK, Rollback::read, Nothing::read)
            .openTo(Role.READER)
            .withAnyPrefix();

    /** Five names of the greatest length, and the words between them. */
    private static final int MAX_CHARS = 5 * Names.MAX_BYTES + 200;

    /** Follows the name of the client. */
    public String sentence() {
        return "saw " + volume + " in " + words(seen) + ", but the cluster now has " + words(shown);
    }

    private static String words(VolumeRecord record) {
        return "epoch " + record.epoch() + " with primary " + record.primary()
                + (record.secondary() == null ? "" : " and secondary " + record.secondary());
    }

    private static Rollback read(WireReader in) {
        var rollback = new Rollback(in.text(), VolumeRecord.read(in), VolumeRecord.read(in));
        String shown = rollback.sentence();
        WireReader.require(
                shown.length() <= MAX_CHARS && shown.chars().noneMatch(Character::isISOControl), "a name is not valid");
        return rollback;
    }

    @Override
    public void write(WireWriter out) {
        out.text(volume).value(seen).value(shown);
    }
}
