package dev.tidepool.client;

import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Effort;
import dev.tidepool.wire.Bytes;
import java.time.Duration;
import java.util.List;

/** How an operation ended. Only {@link Ok} permits anything. */
public sealed interface Reply {
    /** The attempts, redirects and overload hints that it took. */
    Effort effort();

    /** How long to wait before asking again. It is zero unless the reply carries a hint. */
    default Duration retryAfter() {
        return Duration.ZERO;
    }

    /** The volume's cell answered, and the answer is linearizable. */
    sealed interface Answered extends Reply {
        /** As it was right after the operation. */
        VolumeRecord record();

        /** The values of the keys that were read, in order. That of an absent key is empty. */
        List<Bytes> values();
    }

    /** It succeeded: a promote was granted, a check held, a write is on a majority's disks. */
    record Ok(VolumeRecord record, List<Bytes> values, Effort effort) implements Answered {}

    /** The cell said no, and nothing changed. {@code why} is never {@link Verdict#OK}. */
    record Refused(Verdict why, VolumeRecord record, List<Bytes> values, Effort effort) implements Answered {}

    /** There is no answer, but the operation changed nothing and never will. It is safe to send again. */
    record NotApplied(Reason reason, Duration retryAfter, Effort effort) implements Reply {}

    /** The operation may have taken effect, or may still, at most once. A promote is safe to send again. */
    record Unknown(Reason reason, Effort effort) implements Reply {}

    /** Why there is no answer. */
    enum Reason {
        /** Too few members of the volume's cell, or of the catalog, answered in time. */
        NO_MAJORITY,
        /** The nodes, or this client, have too much to do. */
        OVERLOADED,
        NO_SUCH_VOLUME,
        /** The cell has gone on so far that it no longer knows what became of the operation. */
        FORGOTTEN,
        CLIENT_CLOSED,
        /** A node of the volume is short of memory, disk or descriptors, and the write would have needed more. */
        FULL,
        /** The client's credential does not allow it: it is a reader's, or its server holds no copy of the volume, or another server was named. */
        FORBIDDEN,
        CREDENTIAL_EXPIRED,
        CREDENTIAL_REVOKED,
        /** The key of the client's credential or cluster file has been retired, or is of another cluster. */
        KEY_UNKNOWN,
        /** No node in reach knows the server to attach. It is mistyped, was never added, or was added beyond a cut. */
        NO_SUCH_SERVER,
        /** The cluster has forgotten a record that this client saw, so its answer is withheld. It needs an operator. */
        ROLLED_BACK
    }
}
