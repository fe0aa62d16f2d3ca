package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Decision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The node on which a {@link Driver} leads. It has a state of each cell that it leads, and usually a seat. */
public interface Home {
    int node();

    Shortcut shortcut();

    /** How long a reply takes by ferry, if a majority of the members seems to be in reach only so; or else 0. */
    long ferryTripNs(Route route);

    /** Whether to repeat a request that was last sent to these members so long ago, or leave it for later. */
    boolean mayRepeatTo(List<Integer> members, long silenceNs);

    /** Whether a value that the leader makes for a cell with no anchor is to give it one. */
    boolean anchorsCells();

    /** The node's own state of the cell, if that is past this slot. */
    @Nullable
    CellState stateAfter(long cell, long slot);

    /** The node hears of its own decisions at once, as its next round begins with its own state. */
    void learn(Decision decision);
}
