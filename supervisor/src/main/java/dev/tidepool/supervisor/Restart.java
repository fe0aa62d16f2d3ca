package dev.tidepool.supervisor;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.topology.Names;
import org.jspecify.annotations.Nullable;

/**
 * One of a pair may have started on an image that is newer than the cell's counts. Only its peer can tell that from a power
 * cut. So until the peer has answered, the copy neither promotes nor takes a later record that names it.
 */
final class Restart {
    private final Store store;
    private final Tally tally;
    private final Standing standing;
    private final World world;
    private final long startedMs;

    /** Whether its blocks are those of the start, and have been in no use since. */
    private boolean unproved = true;

    private @Nullable String barred;
    private long nextVetMs;
    private boolean logged;

    Restart(Store store, Tally tally, Standing standing, World world) {
        this.store = store;
        this.tally = tally;
        this.standing = standing;
        this.world = world;
        startedMs = world.nowMs();
    }

    /** A copy is in use if it serves, or is in a sealed link. */
    void step(boolean inUse) {
        unproved &= !inUse && store.saved.wholeIn() != 0;
    }

    /** Two that were in different epochs have told no counts. The primary then goes first, as the cell has its count. */
    boolean mayPromote() {
        boolean leads = !store.saved.record().primary().equals(tally.peer());
        return mayGoOn(tally.hasCompared() && (leads || !tally.isUncounted()));
    }

    /** Its own promote may have been granted before the start. A restore or a recovery is an operator's choice. */
    boolean mayAdopt(VolumeRecord next) {
        return mayGoOn(tally.hasCompared() || !standing.in(next).whole() || store.saved.isAnEraBefore(next.epoch()));
    }

    private boolean mayGoOn(boolean cleared) {
        String peer = tally.peer();
        if (cleared || !unproved || peer == null || peer.isEmpty() || Names.isStandIn(peer) || peer.equals(barred)) {
            return true;
        }
        boolean excused = standing.isDeclared();
        if (!excused) {
            waitFor(peer);
        }
        return excused;
    }

    private void waitFor(String peer) {
        if (world.nowMs() < nextVetMs) {
            return;
        }
        nextVetMs = Long.MAX_VALUE;
        if (world.nowMs() - startedMs >= 4 * Copy.RETRY_MS) {
            world.reportAbsent(peer);
            if (!logged) {
                world.log("it has restarted, and waits for " + peer + ", which may have newer blocks. Start " + peer
                        + ". If its disk is lost, run `tidepool bar " + peer + "`, or see `tidepool trust-copy`");
            }
            logged = true;
        }
        world.vet(peer, welcome -> {
            nextVetMs = world.nowMs() + Link.VET_MS;
            barred = Boolean.FALSE.equals(welcome) ? peer : barred;
        });
    }
}
