package dev.tidepool.repair;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Install.Holding;
import dev.tidepool.consensus.Offer;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.limits.Pressure;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The steps that work on a cell is made of. Any member may take any of them, at any time and more than once. */
final class Steps {
    /** For one node's sync. A dead node has usually been found out by the next try. */
    private static final long ASK_NS = Scheduler.SECOND;

    private static final long DRIVE_NS = 2 * Scheduler.SECOND;

    /** A node that took this long over an offer is blamed if the swap then fails. */
    private static final long TARDY_NS = ASK_NS / 4;

    /** A shorter queue at a member is an ordinary batch. */
    private static final long QUEUE_NS = 20 * Scheduler.MS;

    private final Responsiveness responsiveness = new Responsiveness();
    private final Rpc rpc;
    private final Driver driver;
    private final Replicas replicas;
    private final Budget budget;
    private final Rests rests;

    /** Hears what one node holds, or null if it did not answer. */
    interface Witness {
        void reported(int node, @Nullable Holding holding);
    }

    Steps(Rpc rpc, Driver driver, Replicas replicas, Budget budget, Rests rests) {
        this.rpc = rpc;
        this.driver = driver;
        this.replicas = replicas;
        this.budget = budget;
        this.rests = rests;
    }

    /** Gives the cell's newest state, having finished any slot left open; or null. */
    void read(CellState known, Consumer<@Nullable CellState> done) {
        read(new Route(known), done);
    }

    void read(Route route, Consumer<@Nullable CellState> done) {
        drive(route, Transaction.READ, done);
    }

    /** Gives a state past the known generation, whether this plan or a rival's decided it; or null. */
    void swap(CellState known, Plan plan, boolean hasNoSlack, Consumer<@Nullable CellState> done) {
        long startNs = rpc.scheduler().nowNs();
        responsiveness.begin(plan.asked());
        plan.asked().forEach(rests::restIfSwamped);
        Consumer<@Nullable CellState> end = after -> {
            responsiveness.end(plan.asked());
            done.accept(after);
        };
        var tardy = new ArrayList<Integer>();
        gatherSeats(known, plan.asked(), hasNoSlack, tardy::add, granted -> {
            Membership next = plan.with(granted, known.membership());
            if (next == null) {
                read(
                        known,
                        newest ->
                                end.accept(newest != null && newest.generation() > known.generation() ? newest : null));
                return;
            }
            drive(new Route(known), new Action.Reseat(next), after -> {
                if (after == null) {
                    tardy.forEach(node -> missed(node, startNs));
                } else if (granted.size() == plan.asked().size()) {
                    budget.window().swapTook(rpc.scheduler().nowNs() - startNs, anyHasAQueue(plan.nodes()));
                }
                end.accept(after);
            });
        });
    }

    /** False for a node that has missed offers lately, and has as many as it may be given, or that is left to rest. */
    boolean mayAsk(int node) {
        return responsiveness.hasRoom(node) && !rests.resting(node);
    }

    boolean hasRoom(int node) {
        return rpc.shortages().hasRoom(node);
    }

    /** Whether the node would still take a cell that has no slack. */
    boolean hasReserve(int node) {
        return rpc.shortages().of(node) != Pressure.EXHAUSTED;
    }

    boolean isDoubtful(int node) {
        return responsiveness.isDoubtful(node) || rests.shuns(node);
    }

    void nodesChanged(Fitness before, Fitness after) {
        after.returnedSince(before).forEach(responsiveness::returned);
    }

    private void missed(int node, long sentNs) {
        responsiveness.missed(node);
        rests.missed(node, sentNs);
    }

    private boolean anyHasAQueue(List<Integer> nodes) {
        return nodes.stream().anyMatch(node -> rpc.congestion().delayNs(node, Priority.BACKGROUND) >= QUEUE_NS);
    }

    /** Gives the seats of the nodes that granted one in time. */
    private void gatherSeats(
            CellState known,
            List<Integer> nodes,
            boolean hasNoSlack,
            IntConsumer onTardy,
            Consumer<Map<Integer, Seat>> done) {
        long startNs = rpc.scheduler().nowNs();
        var granted = new HashMap<Integer, Seat>();
        var awaited = new HashSet<>(nodes);
        if (nodes.isEmpty()) {
            done.accept(granted);
        }
        var offer = new Offer(List.of(), List.of(known));
        for (int node : nodes) {
            Priority priority = hasNoSlack && !hasRoom(node) ? Priority.CLIENT : Priority.BACKGROUND;
            rpc.ask(List.of(node), Consensus.OFFER, priority, offer, ASK_NS, reply -> {
                if (reply != null && reply.seats().size() == 1) {
                    responsiveness.answered(node);
                    rests.answered(node);
                    if (rpc.scheduler().nowNs() - startNs >= TARDY_NS) {
                        onTardy.accept(node);
                    }
                    reply.seats().get(0).ifPresent(seat -> granted.put(node, seat));
                } else {
                    missed(node, startNs);
                }
                awaited.remove(node);
                if (awaited.isEmpty()) {
                    done.accept(granted);
                }
            });
        }
    }

    /** Hands the state to the nodes. {@code done} hears true as soon as a majority of its members has synced it. */
    void install(CellState state, Collection<Integer> nodes, Witness witness, Consumer<Boolean> done) {
        var install = new Install(List.of(state));
        var progress = new Progress(nodes.size());
        for (int node : nodes) {
            rpc.ask(List.of(node), Consensus.INSTALL, Priority.BACKGROUND, install, ASK_NS, report -> {
                Holding holding = report == null || report.holdings().size() != 1
                        ? null
                        : report.holdings().get(0);
                witness.reported(node, holding);
                boolean synced = holding == Holding.SEATED || holding == Holding.AHEAD;
                progress.count(synced && state.membership().seatOf(node) != null, done);
            });
        }
    }

    private void drive(Route route, Action action, Consumer<@Nullable CellState> done) {
        driver.submit(route, new Request(action, Priority.BACKGROUND, DRIVE_NS), outcome -> {
            if (outcome.effort().hints() > 0) {
                budget.window().refused();
            }
            if (outcome instanceof Outcome.Answered answered) {
                replicas.catchUp(route.cell(), answered.state());
                done.accept(answered.state());
            } else {
                done.accept(null);
            }
        });
    }

    private static final class Progress {
        private int unheard;
        private int synced;

        Progress(int nodes) {
            unheard = nodes;
        }

        void count(boolean isSynced, Consumer<Boolean> done) {
            unheard--;
            if (isSynced && ++synced == Seat.MAJORITY) {
                done.accept(true);
            } else if (unheard == 0 && synced < Seat.MAJORITY) {
                done.accept(false);
            }
        }
    }
}
