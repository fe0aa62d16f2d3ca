package dev.tidepool.repair;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import java.util.function.Consumer;

/** A node's part in keeping cells whole and in place. */
public final class Repair {
    /** How long a member sees no cell mended before it resolves to take on those of the driver ahead of it. */
    private static final long STEP_IN_NS = 1_500 * Scheduler.MS;

    private static final long STEP_IN_CHECK_NS = Scheduler.SECOND / 2;

    private static final long SETTLED_CHECK_NS = Scheduler.SECOND / 4;

    private final Parts parts;
    private final RepairSettings settings;
    private final Scheduler scheduler;
    private final Outlook outlook;
    private final Agenda agenda;
    private final Budget budget;
    private final Rests rests;
    private final Triage triage;
    private final Stocktake stocktake;
    private final Departure departure;
    private final Mender mender;
    private final Janitor janitor;
    private final Strays strays;
    private final Scrub scrub;
    private final CatchUp catchUp;
    private final Worker worker;
    private Scheduler.Timer rebalanceTimer = () -> {};
    private Scheduler.Timer stepInTimer = () -> {};

    public Repair(Parts parts, RepairSettings settings) {
        this.parts = parts;
        this.settings = settings;
        scheduler = parts.rpc().scheduler();
        Replicas replicas = parts.replicas();
        RosterView view = parts.roster().view();
        outlook = new Outlook(parts.roster(), parts.health(), replicas.trust(), scheduler);
        agenda = new Agenda(scheduler, settings);
        budget = new Budget(scheduler, this::seats, () -> agenda.count(Chore::urgent), parts.health()::restNs);
        var planner = new Planner(view);
        rests = new Rests(parts.rpc(), budget::crowd);
        var steps = new Steps(parts.rpc(), parts.driver(), replicas, budget, rests);
        triage = new Triage(replicas.node(), scheduler, outlook, planner, agenda);
        stocktake = new Stocktake(replicas.node(), parts.store(), scheduler, outlook, budget, triage);
        var strain = new Strain(parts.rpc(), parts.health());
        var handover = new Handover(parts, outlook, budget, rests);
        var herald = new Herald(parts, outlook);
        departure = new Departure(parts, outlook, herald, stocktake);
        mender = new Mender(outlook, planner, steps, agenda, parts.catalog(), herald, handover, strain, rests);
        janitor = new Janitor(replicas, steps, mender, agenda, parts.catalog().client());
        strays = new Strays(parts);
        scrub = new Scrub(parts, steps, mender, outlook, agenda);
        catchUp = new CatchUp(
                parts, outlook, () -> budget.storm() || budget.restNs() > 0 || agenda.count(Chore::endangered) > 0);
        worker = new Worker(scheduler, parts.rpc().random(), agenda, budget, view::repairStopped, this::start);

        replicas.listen(stocktake);
        replicas.listen(herald);
        outlook.onChange(this::nodesChanged);
        outlook.onChange(steps::nodesChanged);
        outlook.onChange(worker::nodesChanged);
        agenda.onRoomAgain(chore -> stocktake.request(chore == Chore.FOLLOW || chore == Chore.REBALANCE));
        view.listen(new RosterListener() {
            @Override
            public void settingChanged(String name) {
                worker.resume();
            }
        });
        parts.dispatcher().delayBackgroundBy(strain::ownDelayNs);
        parts.dispatcher().onFailover(budget::sawFailover);
        replicas.onPromote(server -> budget.sawPromote(view.server(server)));
        parts.dispatcher().serve(Census.METHOD, (nothing, responder) -> responder.answer(census()));
        scrub.start(settings.scrubNs());
    }

    /** The listener is told, in words for a log, of two members that hold different states for one slot. */
    public void onDivergence(Consumer<String> listener) {
        scrub.onDivergence(listener);
    }

    /** Visits the cell soon, which finishes a slot that was left open. */
    public void scrub(long cell) {
        agenda.add(Chore.SCRUB, cell);
    }

    /** This node's cells that need a swap and could get one, whichever member is to drive it. */
    public long cellsInNeed() {
        return stocktake.counts().inNeed();
    }

    /** Runs the task once none of this node's cells waits for a swap, or after {@code mostNs} at the latest. */
    public void whenSettled(long mostNs, Runnable task) {
        if (mostNs <= 0 || (stocktake.upToDate() && cellsInNeed() == 0)) {
            task.run();
        } else {
            scheduler.after(SETTLED_CHECK_NS, () -> whenSettled(mostNs - SETTLED_CHECK_NS, task));
        }
    }

    /** Whether this node sees a storm of failovers, which other background work should wait out too. */
    public boolean inStorm() {
        return budget.storm();
    }

    public Census census() {
        RowCounts counts = stocktake.counts();
        return new Census(
                counts.seats() + departure.looseEnds(),
                counts.cellsByHealthyMembers(),
                !stocktake.upToDate() || (catchUp.behind() && !outlook.now().cutOff()),
                agenda.count(Chore::changesSeats) + worker.open(),
                mender.swapped(),
                scrub.divergent(),
                counts.awaitedNodes());
    }

    private long seats() {
        return stocktake.counts().seats();
    }

    private void nodesChanged(Fitness before, Fitness after) {
        rests.nodesChanged(before, after, parts.health()::isFlapping);
        triage.standBack();
        stocktake.request(false);
        stepInTimer.cancel();
        stepInTimer = scheduler.after(STEP_IN_CHECK_NS, this::stepInIfStalled);
        if (!after.sameUsableAs(before)) {
            budget.shareWith(after.usableCount());
            rebalanceTimer.cancel();
            rebalanceTimer = scheduler.after(settings.rebalanceNs(), () -> stocktake.request(true));
        }
    }

    /** A first driver may be up, and yet unable to reach the others, or behind, or without its row. */
    private void stepInIfStalled() {
        if (stocktake.upToDate() && stocktake.counts().inNeed() == 0) {
            triage.standBack();
            return;
        }
        boolean free = stocktake.upToDate()
                && !budget.waitsOutStorm()
                && !parts.roster().view().repairStopped()
                && agenda.count(chore -> chore.lane() == Chore.Lane.MENDING) == 0;
        if (free && triage.stepInAfter(STEP_IN_NS)) {
            stocktake.request(false);
        }
        if (triage.mayStepInFurther()) {
            stepInTimer = scheduler.after(STEP_IN_CHECK_NS, this::stepInIfStalled);
        }
    }

    private boolean start(Chore chore, long cell, Consumer<Pauses.Sign> done) {
        Replica replica = parts.replicas().get(cell);
        CellState state = replica == null ? null : replica.state();
        if (replica == null || state == null) {
            if (replica != null && chore == Chore.RETIRE) {
                strays.add(cell);
            }
            return false;
        }
        if (chore == Chore.FOLLOW_UP && state.membership().nodes().stream().anyMatch(rests::shuns)) {
            agenda.add(chore, cell);
            return false;
        }
        boolean seated = replica.seat(parts.replicas().node()) != null;
        Runnable tidied = () -> done.accept(Pauses.Sign.CALM);
        return switch (chore) {
            case MEND_NO_SLACK,
                    MEND_NO_SLACK_AGAIN,
                    MEND_TWO,
                    MEND_TWO_AGAIN,
                    MEND_ONE,
                    MEND_ONE_AGAIN,
                    MEND_IN_DOUBT,
                    DRAIN -> seated && mender.mend(chore, state, done);
            case FOLLOW, REBALANCE -> seated && !state.deleted() && mender.move(state, done);
            case RENEW -> seated && mender.renew(state, done);
            case FOLLOW_UP -> janitor.followUp(replica, state, tidied);
            case RETIRE -> janitor.retire(state, tidied);

            case SCRUB -> scrub.visit(state, tidied);
        };
    }
}
