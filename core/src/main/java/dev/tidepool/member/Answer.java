package dev.tidepool.member;

import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link Acceptor} says to one request. Its encoding is that of an {@link AcceptorState}.
 *
 * @param fields all but the state
 * @param state the stored encoding of the state, if the asker's is older
 */
public record Answer(
        When when, AcceptorState fields, @Nullable Writable state) implements Writable {
    static final Answer NO_SUCH_CELL = new Answer(When.NOW, AcceptorState.NO_SUCH_CELL, null);
    static final Answer NO_ROOM = new Answer(When.NEVER_FOR_ROOM, AcceptorState.NO_SUCH_CELL, null);
    static final Answer SLOW_DISK = new Answer(When.NEVER_FOR_DISK, AcceptorState.NO_SUCH_CELL, null);
    static final Answer VETOED = new Answer(When.NEVER_FOR_BAR, AcceptorState.NO_SUCH_CELL, null);
    static final Answer DEFERRED = new Answer(When.NEVER_FOR_ROSTER, AcceptorState.NO_SUCH_CELL, null);
    static final Answer QUARANTINED = new Answer(When.NEVER_FOR_FAULT, AcceptorState.NO_SUCH_CELL, null);

    /** When an answer may be shown to anyone, the node's own proposer included. */
    public enum When {
        NOW,
        /** In a task of {@link Acceptor#afterSync}. */
        AFTER_SYNC,
        /** Nothing was done, since the node is full. */
        NEVER_FOR_ROOM,
        /** Nothing was done, since too many answers wait for the disk. */
        NEVER_FOR_DISK,
        /** The value is one that {@link Bars} or {@link KnownFills} vetoes. */
        NEVER_FOR_BAR,
        /** The value is one that {@link Bars} defers. */
        NEVER_FOR_ROSTER,
        /** The replica is in quarantine. */
        NEVER_FOR_FAULT
    }

    static Answer withoutSeat(long slot, @Nullable Writable state) {
        return new Answer(When.NOW, new AcceptorState(slot, null, null, false, Ballot.NONE, null), state);
    }

    public AcceptorState decode() {
        return state == null ? fields : new WireReader(encode()).whole(AcceptorState::read);
    }

    @Override
    public void write(WireWriter out) {
        fields.write(out, state);
    }
}
