package dev.tidepool.repair.gc;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Install;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.batch.Links;
import dev.tidepool.repair.reconfigure.CellDriver;
import dev.tidepool.repair.reconfigure.LocationPublisher;
import dev.tidepool.repair.reconfigure.Reconfigurer;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import java.util.HashSet;
import java.util.Set;

/** Frees abandoned seats, forwarding pointers, and cells that the catalog does not name. */
public final class ReplicaGc {

    private final Replicas replicas;
    private final CellDriver driver;
    private final Links links;
    private final LocationPublisher locations;
    private final Reconfigurer reconfigurer;
    private final RepairQueue queue;
    private final CatalogAudit audit;

    public ReplicaGc(
            Replicas replicas,
            CellDriver driver,
            Links links,
            Reconfigurer reconfigurer,
            LocationPublisher locations,
            RepairQueue queue,
            CatalogAudit audit) {
        this.replicas = replicas;
        this.driver = driver;
        this.links = links;
        this.locations = locations;
        this.reconfigurer = reconfigurer;
        this.queue = queue;
        this.audit = audit;
    }

    /** Finds out what became of an offered seat, and if its swap was abandoned, has it decided. */
    public boolean followUp(Replica replica, CellState state, Runnable done) {
        if (replica.seat(replicas.node()) != null) {
            return false;
        }
        queue.add(RepairTask.RETIRE, state.cell());
        if (!replica.hasOpenOffer()) {
            return false;
        }
        driver.read(state, newest -> {
            Replica now = replicas.get(state.cell());
            if (newest == null) {
                queue.add(RepairTask.FOLLOW_UP, state.cell());
                done.run();
            } else if (now != null && now.hasOpenOffer() && now.seat(replicas.node()) == null) {
                if (!reconfigurer.fence(newest, done)) {
                    done.run();
                }
            } else {
                locations.publish(newest, published -> {}); // Its driver may have died before it could.
                done.run();
            }
        });
        return true;
    }

    /** Drops a cell that the catalog will never name again, or a pointer that nobody needs. */
    public boolean retire(CellState state, Runnable done) {
        audit.settle(state, use -> {
            switch (use) {
                case NONE -> replicas.drop(state.cell());
                case UNKNOWN -> queue.add(RepairTask.RETIRE, state.cell());
                case NAMED -> {
                    replicas.leftovers().takeBack(state.cell());
                    if (retirePointer(state.cell(), done)) {
                        return;
                    }
                }
            }
            done.run();
        });
        return true;
    }

    /** A former member's state may be the only copy of a swap, and the only way from a stale location to the cell. */
    private boolean retirePointer(long cell, Runnable done) {
        Replica replica = replicas.get(cell);
        CellState state = replica == null ? null : replica.state();
        if (replica == null || state == null || replica.seat(replicas.node()) != null) {
            return false;
        }
        queue.add(replica.hasOpenOffer() ? RepairTask.FOLLOW_UP : RepairTask.RETIRE, cell); // In case any step fails.
        driver.read(state, newest -> {
            if (newest == null) {
                done.run();
                return;
            }
            var proof = new PointerProof(newest);
            links.install(newest, newest.membership().nodes(), proof, synced -> {
                if (synced) {
                    locations.publish(newest, proof::published);
                }
                done.run();
            });
        });
        return true;
    }

    private void dropPointer(CellState secured) {
        Replica replica = replicas.get(secured.cell());
        CellState state = replica == null ? null : replica.state();
        if (replica != null
                && state != null
                && replica.grants().isEmpty()
                && state.generation() <= secured.generation()) {
            replicas.drop(secured.cell());
            queue.remove(RepairTask.RETIRE, secured.cell());
        }
    }

    /**
     * Drops the pointer once the catalog and all seven members have the state. A majority is too few: in a search, a
     * member that is behind would take this node's empty answer for that of its old seat.
     */
    private final class PointerProof implements Links.InstallListener {
        private final CellState newest;
        private final Set<Integer> behind;
        private boolean inCatalog;

        PointerProof(CellState newest) {
            this.newest = newest;
            behind = new HashSet<>(newest.membership().nodes());
        }

        @Override
        public void reported(int node, Install.Holding holding) {
            if (holding.isUpToDate()) {
                behind.remove(node);
                dropIfComplete();
            }
        }

        void published(boolean written) {
            inCatalog = written;
            dropIfComplete();
        }

        private void dropIfComplete() {
            if (inCatalog && behind.isEmpty()) {
                dropPointer(newest);
            }
        }
    }
}
