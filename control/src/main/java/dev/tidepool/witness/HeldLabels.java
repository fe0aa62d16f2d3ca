package dev.tidepool.witness;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.member.KnownFills;
import dev.tidepool.member.Replica;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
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
                add(row, node);
            } catch (RuntimeException | AssertionError quarantinedLater) {
                someRowIsUnreadable = true;
            }
        });
        Set<Integer> holders = ofFills(store, node);
        granted.addAll(holders);
        seated.addAll(holders);
    }

    /** The incarnations that hold the node's refilled seats. */
    static Set<Integer> ofFills(Store store, int node) {
        var holders = new HashSet<Integer>();
        store.scan(Table.FILLS, 0, Integer.MAX_VALUE, (cell, row) -> {
            for (Fill fill : KnownFills.allIn(row)) {
                if (fill.node() == node && fill.seated()) {
                    holders.add(fill.holder());
                }
            }
        });
        return holders;
    }

    boolean mayHaveGrants(int incarnation) {
        return someRowIsUnreadable || granted.contains(incarnation);
    }

    Set<Integer> seated() {
        return seated;
    }

    /** Most rows repeat what an earlier one showed, so their states are not read. */
    private void add(byte[] row, int node) {
        boolean mayBeNews = false;
        for (Replica.Grant grant : Replica.readGrants(new WireReader(row))) {
            granted.add(grant.incarnation());
            mayBeNews |= !seated.contains(grant.incarnation());
        }
        Seat seat = mayBeNews ? Replica.decode(row).seat(node) : null;
        if (seat != null) {
            seated.add(seat.incarnation());
        }
    }
}
