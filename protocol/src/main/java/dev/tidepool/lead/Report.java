package dev.tidepool.lead;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A leader's answer to an {@link Ask}.
 *
 * @param replies one for each item, or none if the node declines to lead, as when it has no state of the cell
 * @param state a decided state, if any item is answered or may go ahead. It is an outline, unless the whole was asked for
 *     or the volume is deleted. If its location is later than the caller's, a quorum of its seats has it
 * @param lacksQuorum whether most members have been silent to the leader for as long as the request has waited
 * @param silent those of the cell's members that the leader's node takes for dead, or for far behind
 * @param parcels for the caller to deliver, as the leader cannot reach a quorum
 */
public record Report(
        List<Reply> replies, @Nullable CellState state, boolean lacksQuorum, List<Integer> silent, List<Parcel> parcels)
        implements Writable {
    public static final Report DECLINED = new Report(List.of(), null, false, List.of(), List.of());

    private static final int SILENT_TAG = 0;
    private static final int PARCELS_TAG = 1;

    public boolean isDeclined() {
        return replies.isEmpty();
    }

    static Report read(WireReader in) {
        List<Reply> replies = in.list(Reply::read);
        CellState state = in.optional(CellState::readOrOutline);
        for (Reply reply : replies) {
            WireReader.require(state != null || !reply.needsState(), "an answer has no state");
        }
        boolean lacksQuorum = in.bool();
        Fields fields = Fields.readTrailing(in);
        return new Report(
                replies,
                state,
                lacksQuorum,
                Objects.requireNonNullElse(fields.get(SILENT_TAG, each -> each.list(WireReader::int32)), List.of()),
                Objects.requireNonNullElse(fields.get(PARCELS_TAG, each -> each.list(Parcel::read)), List.of()));
    }

    @Override
    public void write(WireWriter out) {
        out.list(replies).bool(state != null);
        if (state != null && state.isOutline()) {
            state.writeOutline(out);
        } else if (state != null) {
            state.write(out);
        }
        out.bool(lacksQuorum);
        if (!silent.isEmpty() || !parcels.isEmpty()) {
            Fields.NONE
                    .with(SILENT_TAG, to -> to.list(silent, WireWriter::int32))
                    .with(PARCELS_TAG, to -> to.list(parcels))
                    .writeTrailing(out);
        }
    }
}
