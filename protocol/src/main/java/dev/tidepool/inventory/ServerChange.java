package dev.tidepool.inventory;

import dev.tidepool.rpc.Denial;
import java.util.List;

/**
 * How the barring, unbarring or removal of a storage server ended. Each is safe to repeat.
 *
 * @param message what was done, or what stands in the way, for the user
 * @param remaining after a bar that is in use, all volumes of the stand-in; otherwise the first of those that still name
 *     the server, or may
 */
public record ServerChange(Status status, String message, List<VolumePage.Volume> remaining) {
    public static final ServerChange UNANSWERED = of(Status.UNKNOWN, "the cluster did not answer; try again");

    static final ServerChange LATE = of(Status.UNKNOWN, "its time ran out, and it may still take effect; run it again");

    /** Nothing was changed. */
    public static final ServerChange STALE = of(
            Status.UNKNOWN,
            "the server has been changed meanwhile, so this did nothing; look at `servers`, and run it again if it is still wanted");

    static final ServerChange CONTESTED = of(
            Status.UNKNOWN,
            "another change of the server has begun, and may undo this one; run the one that is wanted again");

    static final ServerChange TOO_FEW = of(Status.UNKNOWN, "too few nodes answered; run it again");

    /** What became of it. */
    public enum Status {
        OK,
        /** Volumes still name the server, or its stand-in. A bar has succeeded all the same. So has a removal that says so. */
        IN_USE,
        NO_SUCH_SERVER,
        /** It may have been done, wholly or in part. */
        UNKNOWN,
        /** The caller has a credential, or a cluster file whose key the nodes refuse. Nothing was done. */
        FORBIDDEN
    }

    public ServerChange explainedBy(Denial why) {
        if (equals(UNANSWERED)) {
            return of(Status.FORBIDDEN, why.sentence());
        }
        return status == Status.UNKNOWN ? of(status, why.sentence()) : this;
    }

    static ServerChange of(Status status, String message) {
        return new ServerChange(status, message, List.of());
    }
}
