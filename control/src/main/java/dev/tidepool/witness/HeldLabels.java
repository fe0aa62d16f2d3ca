package dev.tidepool.witness;

import dev.tidepool.cell.Seat;
import dev.tidepool.member.Replica;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.HashSet;
import java.util.Set;

/** The incarnations that a node's rows name. It reads every row, so it is only for start-up. */
final class HeldLabels {
    /** An offer counts, since it may have been decided unheard. */
    private final Set<Integer> granted = new HashSet<>();

    private final Set<Integer> seated = new HashSet<>();
    private boolean someRowIsUnreadable;

    HeldLabels(Store store, int node) {
        store.scan(Table.REPLICAS, 0, Integer.MAX_VALUE, (cell, row) -> {
            try {
                add(Replica.decode(row), node);
            } catch (RuntimeException | AssertionError quarantinedLater) {
                someRowIsUnreadable = true;
            }
        });
    }

    boolean mayHaveGrants(int incarnation) {
        return someRowIsUnreadable || granted.contains(incarnation);
    }

    Set<Integer> seated() {
        return seated;
    }

    private void add(Replica replica, int node) {
        replica.grants().forEach(grant -> granted.add(grant.incarnation()));
        Seat seat = replica.seat(node);
        if (seat != null) {
            seated.add(seat.incarnation());
        }
    }
}
