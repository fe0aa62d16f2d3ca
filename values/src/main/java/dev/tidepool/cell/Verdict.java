package dev.tidepool.cell;

import java.util.List;

/** How an action ended. Only {@link #OK} can have changed anything. The order is stored, so add at the end. */
public enum Verdict {
    OK,
    /** A condition did not hold. */
    REFUSED,
    /** The keys would have outgrown {@link CellState#maxKeyBytes}. */
    TOO_LARGE,
    /** The volume was deleted. */
    DELETED,
    /** It would give a copy to a storage server that the cluster lacks. No cell decides this, so it is never stored. */
    NO_SUCH_SERVER,
    /** It would give a copy or an epoch to a barred server, or pass that server's data on. It is never stored either. */
    BARRED;

    static final List<Verdict> ALL = List.of(values());

    /** Whether it is for the sake of a server that the action names, and the cell's own rules may have allowed it. */
    public boolean refusesServer() {
        return this == NO_SUCH_SERVER || this == BARRED;
    }
}
