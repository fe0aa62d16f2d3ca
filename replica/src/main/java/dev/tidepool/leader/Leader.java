package dev.tidepool.leader;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Decision;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Home;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Shortcut;
import dev.tidepool.env.Claims;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Signer;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.lead.Report;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Replicas;
import dev.tidepool.retry.DroppedReceipts;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.RpcTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes callers' requests for all of a node's cells, and keeps each from being run twice at once. */
public final class Leader {
    /** A request that has only this part of its time left is not begun. */
    private static final int LAST_PART = 4;

    final Rpc rpc;
    final Driver driver;
    final Replicas replicas;
    final DroppedReceipts receipts;
    final Surroundings surroundings;

    private final Shortcut shortcut;

    private final Dispatcher dispatcher;
    final Intake intake;
    final Lookout lookout;
    final Ferry ferry;
    final Desks desks = new Desks();

    /** What the node knows of the cluster. */
    public interface Surroundings {
        /** For finding the secondary of an attach. */
        Contacts contacts();

        /** Seals parcels. */
        Signer signer();

        boolean isSilent(int node);

        /** Whether every node can read an anchored state, and no storage server proposes any more. */
        boolean anchorsCells();

        /** The time of day, or 0 if it is not known. */
        long nowSeconds();
    }

    /** It serves callers from now on. */
    public Leader(
            Replicas replicas,
            Acceptor acceptor,
            Shortcut shortcut,
            DroppedReceipts receipts,
            Rpc rpc,
            Dispatcher dispatcher,
            Surroundings surroundings) {
        this.rpc = rpc;
        this.dispatcher = dispatcher;
        this.replicas = replicas;
        this.shortcut = shortcut;
        this.receipts = receipts;
        this.surroundings = surroundings;
        intake = new Intake(rpc, dispatcher);
        lookout = new Lookout(replicas.node(), rpc, dispatcher, shortcut, surroundings::isSilent);
        ferry = new Ferry(replicas, shortcut, rpc, dispatcher, surroundings.signer(), desks);
        rpc.offer(ferry);
        driver = new Driver(rpc, new OwnNode(replicas, acceptor, shortcut, ferry, intake, surroundings));
        dispatcher.serveSequels(Lead.CARRY, replicas.unlessFaulty(ferry::onParcel));
        dispatcher.serveQuestions(Lead.QUESTION, this::onAsk);
        dispatcher.serveTries(Lead.TRY, this::onAsk);
        dispatcher.serveAtOnce(Lead.PING, this::onPing);
    }

    private void onPing(Ping ping, Responder<Ping.Pong> caller) {
        CellState head = ping.cell() == Ping.ANY_CELL || !replicas.canVote() ? null : replicas.head(ping.cell());
        if (head != null && mayLead(head) && Claims.reach(caller.claims(), head.name())) {
            lookout.answer(ping, caller, head.membership().nodes());
        } else {
            caller.answer(new Ping.Pong(false, !dispatcher.hasTimeToSpare(), false, List.of()));
        }
    }

    private void onAsk(Ask ask, Responder<Report> caller) {
        if (isStrangerTo(ask.cell(), caller.claims())) {
            caller.answer(Report.DECLINED);
            return;
        }
        Desks.Desk busy = desks.find(ask.cell());
        List<Job> others = busy == null ? List.of() : busy.jobs;
        for (int i = 0; i < others.size(); i++) {
            if (others.get(i).isRepeatedBy(ask, caller)) {
                others.get(i).repeat(ask, caller);
                driver.lead(ask.cell());
                return;
            }
        }
        // Behind a long queue, every request would be served just as its caller gives up.
        long timeoutNs = ask.items().get(0).request().timeoutNs();
        if (caller.queuedNs() > Math.max(RpcTimes.NOTICEABLE_QUEUE_NS, timeoutNs - timeoutNs / LAST_PART)) {
            caller.drop();
            return;
        }
        if (!desks.hasRoomFor(caller)) {
            caller.busy(RetryHints.BUSY_MS + rpc.random().nextInt(RetryHints.BUSY_MS));
            return;
        }
        shortcut.learnOwn(ask.cell());
        CellState own = replicas.canVote() ? replicas.state(ask.cell()) : null;
        if (own == null || !mayLead(own)) {
            caller.answer(Report.DECLINED);
            return;
        }
        Desks.Desk desk = desks.open(own);
        var job = new Job(this, desk.route, ask, caller);
        desks.add(desk, job);
        if (desk.makesRoomFor(job)) {
            driver.dropDisplaced(ask.cell());
        }
        job.start(own);
    }

    /** Such a caller never gets a desk, and so no report or parcel. To it the node looks like no member. */
    private boolean isStrangerTo(long cell, @Nullable Claims claims) {
        if (claims == null || !claims.isBound()) {
            return false;
        }
        CellState head = replicas.head(cell);
        return head == null || !Claims.reach(claims, head.name());
    }

    /** A former member leads too. It finds the new seats, and brings them the move if they lack it. */
    private static boolean mayLead(CellState own) {
        return !own.isSystem() && !own.membership().isSealed();
    }

    private record OwnNode(
            Replicas replicas,
            Acceptor acceptor,
            Shortcut shortcut,
            Ferry ferry,
            Intake intake,
            Surroundings surroundings)
            implements Home {
        @Override
        public boolean anchorsCells() {
            return surroundings.anchorsCells();
        }

        @Override
        public long ferryTripNs(Route route) {
            return ferry.tripNs(route.cell(), route.location().nodes());
        }

        @Override
        public boolean mayRepeatTo(List<Integer> members, long silenceNs) {
            return intake.isOverdue(silenceNs, members) && ferry.mayRepeatTo(members);
        }

        @Override
        public int node() {
            return replicas.node();
        }

        @Override
        public @Nullable CellState stateAfter(long cell, long slot) {
            return replicas.canVote() && replicas.slot(cell) > slot ? replicas.state(cell) : null;
        }

        @Override
        public void learn(Decision decision) {
            if (replicas.canVote()) {
                acceptor.learn(decision);
            }
        }
    }
}
