package dev.tidepool.roster;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one node's roster by which a server's tokens are judged.
 *
 * @param seatedAt the cell that was asked about, if the node is a member and has voted for no move or end of it
 * @param hasChecked whether the node has fetched all revocations since its start
 * @param isBehind whether it has a new seat in that cell, or has had a notice there, since it last fetched them
 * @param voter what its seat is worth in a quorum, if it says
 * @param nowSeconds the time by which it ends tokens, or 0 if it does not say
 * @param run the {@linkplain RosterView#run run} that speaks, or 0 if it does not say
 */
public record TokenFacts(
        List<Entry> entries,
        @Nullable Location seatedAt,
        boolean hasChecked,
        boolean isBehind,
        @Nullable AcceptorState voter,
        long nowSeconds,
        long run)
        implements Writable {
    private static final int UNCHECKED_TAG = 0;
    private static final int VOTER_TAG = 1;
    private static final int BEHIND_TAG = 2;
    private static final int TIME_TAG = 3;
    private static final int RUN_TAG = 4;

    public static final Method<Query, TokenFacts> METHOD =
            new Method<>(MethodCode.ROSTER_TOKEN_FACTS, in -> new Query(in.text(), in.int64()), TokenFacts::read);

    /** The cell is 0 if there is none. */
    public record Query(String server, long cell) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.text(server).int64(cell);
        }
    }

    public static TokenFacts of(
            String server,
            RosterView view,
            @Nullable Location seatedAt,
            boolean hasChecked,
            boolean isBehind,
            @Nullable AcceptorState voter,
            long nowSeconds,
            long run) {
        return new TokenFacts(
                Stream.of(
                                Kind.SETTING.key(RosterView.revokedSetting(server)),
                                Kind.SETTING.key(RosterView.revokedSetting(RosterView.asLabel(server))),
                                Kind.SERVER.key(server))
                        .map(view.ledger::get)
                        .filter(Objects::nonNull)
                        .toList(),
                seatedAt,
                hasChecked,
                isBehind,
                voter,
                nowSeconds,
                run);
    }

    private static TokenFacts read(WireReader in) {
        List<Entry> entries = RosterMethods.TOPIC.readEntries(in);
        Location seatedAt = in.optional(Location::read);
        Fields fields = Fields.readTrailing(in);
        return new TokenFacts(
                entries,
                seatedAt,
                !Boolean.TRUE.equals(fields.get(UNCHECKED_TAG, WireReader::bool)),
                Boolean.TRUE.equals(fields.get(BEHIND_TAG, WireReader::bool)),
                fields.get(VOTER_TAG, AcceptorState::read),
                Objects.requireNonNullElse(fields.get(TIME_TAG, WireReader::varint), 0L),
                Objects.requireNonNullElse(fields.get(RUN_TAG, WireReader::varint), 0L));
    }

    /** The original of a clone has checked too, but the bars and revocations since have gone to the clone. */
    public boolean speaksFor(int node, RosterView view) {
        return hasChecked && (run == 0 || run >= view.run(node));
    }

    /** A node that does not say counts in full. */
    public AcceptorState voterOf(int node) {
        return voter != null ? voter : new AcceptorState(0, null, new Seat(node, 0, 0), false, Ballot.NONE, null);
    }

    /** The later of each entry wins, so a member that is behind undoes nothing. */
    public void addTo(RosterView view) {
        view.ledger.merge(entries);
    }

    @Override
    public void write(WireWriter out) {
        out.list(entries).optional(seatedAt);
        Fields.NONE
                .with(UNCHECKED_TAG, hasChecked ? null : field -> field.bool(true))
                .with(BEHIND_TAG, isBehind ? field -> field.bool(true) : null)
                .with(VOTER_TAG, voter)
                .with(TIME_TAG, nowSeconds == 0 ? null : field -> field.varint(nowSeconds))
                .with(RUN_TAG, run == 0 ? null : field -> field.varint(run))
                .writeTrailing(out);
    }
}
