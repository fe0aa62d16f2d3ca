package dev.tidepool.driver;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Asker;
import dev.tidepool.rpc.Priority;
import java.util.List;

/** Rounds of one phase, which a leader tries before it draws a ballot. A cell has at most one at a time. */
public interface Shortcut {
    /** For a leader that always takes two phases. */
    Shortcut NONE = new Shortcut() {
        @Override
        public boolean mayDecide(CellState before) {
            return false;
        }

        @Override
        public boolean decide(CellState before, Batch value, List<Asker> askers, Priority priority, Listener listener) {
            return false;
        }

        @Override
        public boolean confirm(
                CellState state, boolean needsLevel, List<Asker> askers, Priority priority, Listener listener) {
            return false;
        }

        @Override
        public void announce(long cell) {}
    };

    /** Hears exactly once, and never from within the call. */
    interface Listener {
        /** The state is decided, and it was the cell's newest at some moment since the call. */
        void decided(CellState state);

        /** A value that was given may still be decided. */
        void useTwoPhases();
    }

    /** A cheap test, before a value is made, of whether {@link #decide} may take one. */
    boolean mayDecide(CellState before);

    /**
     * Proposes the value for the slot after this state, in the anchor's ballot.
     *
     * @param askers one for each command, and then the readers with a credential that share the round
     * @return false if nothing was logged or sent, as when this node's state is another
     */
    boolean decide(CellState before, Batch value, List<Asker> askers, Priority priority, Listener listener);

    /**
     * Has a quorum show that nothing after this state is decided.
     *
     * @param needsLevel whether that quorum must have the state itself. Otherwise members that are behind count too
     * @param askers those of the readers that have a credential
     * @return false if nothing was sent
     */
    boolean confirm(CellState state, boolean needsLevel, List<Asker> askers, Priority priority, Listener listener);

    /** Has this node store a decision that it has put off learning. It comes before the leader reads the node's state. */
    default void learnOwn(long cell) {}

    /** Whether the node has been heard in these rounds, at that time or later. */
    default boolean hasHeard(int node, long sinceNs) {
        return false;
    }

    /** Tells the other members of a decision that they have yet to hear of. It comes before any round of two phases. */
    void announce(long cell);
}
