package dev.tidepool.inventory;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.rpc.Denial;
import dev.tidepool.topology.Words;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some volumes, in the order of their names. It may be short or empty although more follow.
 *
 * @param next where the next page starts, or null if this is the last
 * @param complete false if too many nodes were silent, or have lost their disks, to rule out that a volume is missing
 * @param refusal what stood against the caller's credential, if that is why the page is not complete
 * @param doubt what keeps the page from being complete, and what to do about it, for the user
 */
public record VolumePage(
        List<Volume> volumes,
        @Nullable String next,
        boolean complete,
        @Nullable Denial refusal,
        @Nullable String doubt) {
    static final String TOO_MANY_SILENT =
            "too many nodes are silent or have lost their disks; `tidepool status` says what to do";

    /** The doubt of a page that ran out of time. The nodes keep their work, so another try goes on from there. */
    public static final String STILL_AT_WORK = "the nodes were still searching when the time ran out; try again";

    public static final VolumePage UNANSWERED = new VolumePage(List.of(), null, false);

    public VolumePage(List<Volume> volumes, @Nullable String next, boolean complete) {
        this(volumes, next, complete, null, complete ? null : TOO_MANY_SILENT);
    }

    public static VolumePage of(List<Volume> volumes, @Nullable String next, @Nullable String doubt) {
        return new VolumePage(volumes, next, doubt == null, null, doubt);
    }

    public static String noQuorumIn(int shard) {
        return noQuorum("shard " + shard + " of the catalog");
    }

    static String noQuorum(String cell) {
        return cell
                + " has no quorum among the nodes that answer; start its nodes, or if `tidepool status` says LOST, run `"
                + Words.RECOVER_COMMAND + "`";
    }

    public VolumePage explainedBy(Denial why) {
        return complete ? this : new VolumePage(volumes, next, false, why, why.sentence());
    }

    /** The record is from some moment of the call. It is null if the cell did not answer, so that it may not match. */
    public record Volume(String name, @Nullable VolumeRecord record) implements Writable {
        public static Volume read(WireReader in) {
            return new Volume(in.text(), in.optional(VolumeRecord::read));
        }

        @Override
        public void write(WireWriter out) {
            out.text(name).optional(record, WireWriter::value);
        }
    }
}
