package dev.tidepool.member;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Origin;
import dev.tidepool.store.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that the {@link Acceptor} needs of its node: its cells' rows, the trust in its disk, its bars and its room. */
public abstract class Rows {
    Rows() {}

    /** Learns the decided state first, if there is one and it is news. Null if the node then has no state. */
    abstract @Nullable ReplicaRow row(long cell, @Nullable CellState decided, boolean forFailover);

    /** A blank one if none is stored for this slot. */
    public abstract Pledge pledge(long cell, long slot);

    /** Logs the change, and waits for no sync. */
    abstract void put(long cell, Pledge before, Pledge after);

    /** See {@link Store#expose}. */
    abstract void expose();

    /** Applies the decision if it is of the slot after the node's state. */
    abstract void apply(Decision decision);

    public abstract Standing standing(ReplicaRow row);

    abstract boolean sitsOut(long cell);

    public abstract Boots bootsIn(ReplicaRow row);

    public abstract Lives lives();

    public abstract KnownFills fills();

    public abstract Bars bars();

    abstract boolean hasRoomForVote(Batch value, ReplicaRow row, boolean forFailover);

    /** For the history, just before the vote is cast. */
    abstract void noteVote(ReplicaRow row, Batch value, List<Asker> named, @Nullable Origin sender);

    abstract boolean isQuarantined(long cell);

    /** The node does no more work on the cell, whose rows the fault may have come from. */
    abstract void quarantine(long cell, Throwable fault);

    /** The same, for a sign that another process has broken the rules. */
    abstract void raiseAlarm(long cell, String what);
}
