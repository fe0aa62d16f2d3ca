package dev.tidepool.repair.reconfigure;

import dev.tidepool.repair.detect.ReplicaScanner;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;

/**
 * Keeps a draining node from looking empty while it may be the only way to a cell. A restart forgets which moves the
 * catalog has written, so the first pass after a drain begins or is resumed announces every forwarding pointer again.
 */
public final class DrainTracker {
    private final int self;
    private final RosterView roster;
    private final LocationPublisher locations;
    private final ReplicaScanner scanner;

    public DrainTracker(int self, RosterView roster, LocationPublisher locations, ReplicaScanner scanner) {
        this.self = self;
        this.roster = roster;
        this.locations = locations;
        this.scanner = scanner;
        scanner.onPointer(state -> {
            if (draining() && !announcedAll()) {
                locations.announce(state);
            }
        });
    }

    /** What is left to do besides giving up seats. It is not 0 before the node knows what it holds. */
    public int looseEnds() {
        return draining() ? locations.unwrittenMoves() + (announcedAll() ? 0 : 1) : 0;
    }

    private boolean draining() {
        return roster.role(self) == NodeRole.DRAINING;
    }

    private boolean announcedAll() {
        return scanner.counts().view.isDraining(self);
    }
}
