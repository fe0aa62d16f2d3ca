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
    /** It would give a copy or an epoch to a storage server that the cluster lacks or has barred. No cell decides this, so it is never stored. */
    NO_SUCH_SERVER;

    static final List<Verdict> ALL = List.of(values());
}
