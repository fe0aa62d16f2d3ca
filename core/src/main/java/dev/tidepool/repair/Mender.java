package dev.tidepool.repair;

import dev.tidepool.catalog.Catalog;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.repair.Fitness.Condition;
import dev.tidepool.repair.Pauses.Sign;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Swaps seats: offers, commits, installs, and publishes. A swap cut short anywhere leaves a cell that works. */
final class Mender {
    private final Outlook outlook;
    private final Planner planner;
    private final Steps steps;
    private final Agenda agenda;
    private final Catalog catalog;
    private final Herald herald;
    private final Handover handover;
    private final Strain strain;
    private final Rests rests;
    private long swapped;

    Mender(
            Outlook outlook,
            Planner planner,
            Steps steps,
            Agenda agenda,
            Catalog catalog,
            Herald herald,
            Handover handover,
            Strain strain,
            Rests rests) {
        this.rests = rests;
        this.strain = strain;
        this.handover = handover;
        this.outlook = outlook;
        this.planner = planner;
        this.steps = steps;
        this.agenda = agenda;
        this.catalog = catalog;
        this.herald = herald;
    }

    long swapped() {
        return swapped;
    }

    /** A swap that is likely to end in a timeout waits in another lane, so that it holds up none that would succeed. */
    boolean mend(Chore chore, CellState state, Consumer<Sign> done) {
        var checkup = new Checkup(state, outlook.now());
        Chore need = checkup.need();
        Plan plan = planner.mend(state, outlook.now(), node -> true);
        if (need == null || plan == null) {
            return false;
        }
        plan = avoidFullNodes(state, plan, need.endangered());
        // A drain that began again at once would keep every other chore from a cell that can never be drained.
        Runnable again = () -> agenda.add(need.urgent() ? need.again() : Chore.MEND_IN_DOUBT, state.cell());
        if (plan == null) {
            again.run();
            return false;
        }
        if (need.urgent() && plan.asked().stream().anyMatch(steps::isDoubtful)) {
            plan = goRound(state, plan);
        }
        Plan part = plan.askingOnly(steps::mayAsk);
        boolean needsAll = checkup.healthy() < Seat.MAJORITY;
        // With no slack, a member that gets no seat is needed as much as one that does.
        List<Integer> needed = need.endangered() ? checkup.answering() : List.of();
        if (part == null
                || needed.stream().anyMatch(rests::shuns)
                || (needsAll && !part.equals(plan))
                || (need == Chore.MEND_IN_DOUBT && chore != need)) {
            again.run();
            return false;
        }
        needed.forEach(rests::restIfSwamped);
        if (needsAll && need.urgent()) {
            strain.beganCellThatNeedsAll();
        }
        // Only a renewal yields. The few who replace a dead node must not pause as if all nodes did.
        BooleanSupplier strained = need == Chore.DRAIN
                ? () -> holdsMove(state, part)
                : () -> !needsAll && strain.holdsRenewals(checkup.nodes(Condition.STALE));
        return swap(state, part, strained, done, again);
    }

    /** A cell with no slack may use what full nodes keep in reserve. Null if the cell has to wait for room. */
    private @Nullable Plan avoidFullNodes(CellState state, Plan best, boolean hasNoSlack) {
        if (best.asked().stream().allMatch(steps::hasRoom)) {
            return best;
        }
        Plan other = planner.mend(state, outlook.now(), steps::hasRoom);
        if (hasNoSlack && (other == null || other.asked().size() < best.asked().size())) {
            other = planner.mend(state, outlook.now(), steps::hasReserve);
        }
        return other == null || other.asked().isEmpty() ? null : other;
    }

    /** A second-best newcomer now is worth more than the best one later. The cell moves to its place afterwards. */
    private Plan goRound(CellState state, Plan best) {
        Plan other = planner.mend(state, outlook.now(), node -> !steps.isDoubtful(node) && steps.hasRoom(node));
        return other != null && other.asked().size() == best.asked().size() ? other : best;
    }

    boolean move(CellState state, Consumer<Sign> done) {
        Plan plan = planner.move(state, outlook.now(), steps::hasRoom);
        if (plan == null) {
            return false;
        }
        Runnable again = () -> agenda.add(Chore.FOLLOW, state.cell());
        if (plan.asked().stream().anyMatch(rests::shuns)) {
            again.run();
            return false;
        }
        return swap(state, plan, () -> holdsMove(state, plan), done, again);
    }

    private boolean holdsMove(CellState state, Plan plan) {
        return strain.holdsMoves(state.membership().nodes()) || strain.holdsMoves(plan.asked());
    }

    /** Gives every member that answers a new seat, and so also the one that lost its own. The scrub repeats it. */
    boolean renew(CellState state, Consumer<Sign> done) {
        List<Integer> answering = new Checkup(state, outlook.now()).answering();
        return swap(state, Plan.of(state, state.membership().nodes(), answering, true), () -> false, done, () -> {});
    }

    /** Decides the next generation without the seats that were offered for it, which frees them. */
    boolean fence(CellState state, Runnable done) {
        return swap(
                state,
                Plan.sameSeats(state),
                () -> false,
                sign -> done.run(),
                () -> agenda.add(Chore.FOLLOW_UP, state.cell()));
    }

    /** Tells the catalog. The members of a shard tell the roster themselves. */
    void publish(CellState state, Consumer<Boolean> done) {
        if (state.isSystem()) {
            done.accept(true);
        } else {
            catalog.publish(state.name(), state.location(), done);
        }
    }

    private boolean swap(CellState state, Plan plan, BooleanSupplier strained, Consumer<Sign> done, Runnable failed) {
        Chore need = new Checkup(state, outlook.now()).need();
        steps.swap(state, plan, need != null && need.endangered(), next -> {
            if (next == null) {
                failed.run();
                done.accept(Sign.FAILED);
                return;
            }
            // Those that left learn where the cell went, and those that were passed over free their seats.
            var concerned = new LinkedHashSet<>(next.membership().nodes());
            concerned.addAll(new Checkup(state, outlook.now()).answering());
            concerned.addAll(plan.asked());
            List<Integer> voters = new Checkup(next, outlook.now()).nodes(Condition.HEALTHY, Condition.DRAINING);
            concerned.removeIf(node -> rests.shuns(node) && !voters.contains(node));
            state.membership().nodes().stream()
                    .filter(node -> !concerned.contains(node))
                    .forEach(node -> handover.owe(node, next.cell()));
            Steps.Witness oweIfMissed = (node, holding) -> {
                if (holding == null) {
                    handover.owe(node, next.cell());
                }
            };
            steps.install(next, concerned, oweIfMissed, synced -> {
                swapped++;
                if (!synced) {
                    agenda.add(Chore.SCRUB, next.cell());
                } else if (!next.membership().nodes().equals(state.membership().nodes())) {
                    // After a mere renewal the catalog still names the right nodes, and the scrub can tell it.
                    herald.announce(next);
                }
                done.accept(strained.getAsBoolean() ? Sign.STRAINED : Sign.CALM);
            });
        });
        return true;
    }
}
