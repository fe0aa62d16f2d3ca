package dev.tidepool.repair.gc;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.consensus.Install;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.batch.Links;
import dev.tidepool.repair.reconfigure.CellDriver;
import dev.tidepool.repair.reconfigure.LocationPublisher;
import dev.tidepool.repair.reconfigure.Reconfigurer;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.rpc.Priority;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Frees abandoned seats, forwarding pointers, and cells that the catalog does not name. */
public final class ReplicaGc {
    private static final long CATALOG_NS = 5 * Scheduler.SECOND;

    private final Replicas replicas;
    private final CellDriver driver;
    private final Links links;
    private final LocationPublisher locations;
    private final Reconfigurer reconfigurer;
    private final RepairQueue queue;
    private final CatalogClient catalog;
    private final Scheduler scheduler;

    /** What the catalog makes of a cell. */
    enum Use {
        NAMED,
        /** It will never be named again. */
        NONE,
        UNKNOWN
    }

    public ReplicaGc(
            Replicas replicas,
            CellDriver driver,
            Links links,
            Reconfigurer reconfigurer,
            LocationPublisher locations,
            RepairQueue queue,
            CatalogClient catalog,
            Scheduler scheduler) {
        this.scheduler = scheduler;
        this.replicas = replicas;
        this.driver = driver;
        this.links = links;
        this.locations = locations;
        this.reconfigurer = reconfigurer;
        this.queue = queue;
        this.catalog = catalog;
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
        settle(state, use -> {
            switch (use) {
                case NONE -> replicas.drop(state.cell());
                case UNKNOWN -> queue.add(RepairTask.RETIRE, state.cell());
                case NAMED -> {
                    if (retirePointer(state.cell(), done)) {
                        return;
                    }
                }
            }
            done.run();
        });
        return true;
    }

    /** It defeats a creator that has yet to claim the cell. {@code done} runs later. */
    void settle(CellState state, Consumer<Use> done) {
        if (state.isSystem()) {
            Location listed = driver.listed(state);
            if (listed != null && listed.cell() != state.cell() && listed.generation() > state.generation()) {
                askRival(state, listed, done);
            } else {
                scheduler.soon(() -> done.accept(Use.NAMED));
            }
            return;
        }
        catalog.settle(state, Priority.BACKGROUND, CATALOG_NS, fate -> {
            switch (fate) {
                case DISOWNED -> done.accept(Use.NONE);
                case RIVALLED -> findRival(state, done);
                case UNKNOWN -> done.accept(Use.UNKNOWN);
                case NAMED -> done.accept(Use.NAMED);
            }
        });
    }

    private void findRival(CellState state, Consumer<Use> done) {
        catalog.lookUp(List.of(state.name()), true, Priority.BACKGROUND, CATALOG_NS, reply -> {
            Entries entries = reply.answer();
            Location named = entries == null ? null : entries.first().location();
            if (named == null || named.cell() == state.cell()) {
                done.accept(Use.UNKNOWN);
            } else {
                askRival(state, named, done);
            }
        });
    }

    /**
     * A recovery seals a cell before it builds the replacement, and may claim the name any time later. So only a rival
     * that still answers shows that this cell is nobody's replacement. A sealed cell, too, stays until its own answers.
     */
    private void askRival(CellState state, Location rival, Consumer<Use> done) {
        driver.read(
                new Route(state.name(), rival, null), answer -> done.accept(answer == null ? Use.UNKNOWN : Use.NONE));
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
