package dev.tidepool.bench.peer;

import dev.tidepool.csv.Volumes;
import java.util.concurrent.CompletableFuture;

/** A way to one member of a peer. Thread-safe. */
interface Link {
    /** Stores the record if the one there is an epoch older, and returns whichever is there afterwards. */
    CompletableFuture<Roles> swap(int volume, Roles next);

    /** Sees every write that was answered before. */
    CompletableFuture<Roles> read(int volume);

    /** Creates these volumes in one transaction. {@code from} is a multiple of {@link Peer#BATCH}. */
    CompletableFuture<?> create(Volumes volumes, int from, int to);

    /** Whether what was sent this way should be sent again another way, without waiting for a timeout. */
    boolean isBroken();
}
