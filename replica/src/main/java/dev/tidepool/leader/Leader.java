package dev.tidepool.leader;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Decision;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Home;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Shortcut;
import dev.tidepool.env.Claims;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Signer;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.lead.Reply;
import dev.tidepool.lead.Report;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Replicas;
import dev.tidepool.retry.DroppedReceipts;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes callers' requests for all of a node's cells, and keeps each from being run twice at once. */
public final class Leader {
    final Rpc rpc;
    final Driver driver;
    final Replicas replicas;
    final DroppedReceipts receipts;
    final Surroundings surroundings;

    private final Shortcut shortcut;

    private final Dispatcher dispatcher;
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
        var ferry = new Ferry(replicas, rpc, dispatcher, surroundings.signer(), desks);
        rpc.offer(ferry);
        driver = new Driver(rpc, new OwnNode(replicas, acceptor, shortcut, ferry, surroundings));
        dispatcher.serveSequels(Lead.CARRY, replicas.unlessFaulty(ferry::onParcel));
        dispatcher.serveQuestions(Lead.QUESTION, this::onAsk);
        dispatcher.serveTries(Lead.TRY, this::onAsk);
        dispatcher.serveAtOnce(Lead.PING, this::onPing);
    }

    private void onPing(Ping ping, Responder<Ping.Pong> caller) {
        CellState head = ping.cell() == Ping.ANY_CELL || !replicas.canVote() ? null : replicas.head(ping.cell());
        caller.answer(
                head != null && mayLead(head) && Claims.reach(caller.claims(), head.name())
                        ? new Ping.Pong(
                                true,
                                dispatcher.isBusy()
                                        || shortcut.isAtWork(
                                                head.membership().anchor().node()),
                                silentAmong(head.membership().nodes()))
                        : new Ping.Pong(false, dispatcher.isBusy(), List.of()));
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

    Report report(List<Reply> replies, @Nullable CellState state, Route route) {
        List<Integer> members = route.location().nodes();
        int queueMs = (int) (rpc.congestion().delayNs(members, Seat.MAJORITY) / Scheduler.MS);
        return new Report(replies, state, queueMs, silentAmong(members), List.of());
    }

    private List<Integer> silentAmong(List<Integer> members) {
        List<Integer> silent = List.of();
        for (int i = 0; i < members.size(); i++) {
            if (surroundings.isSilent(members.get(i)) || shortcut.isLate(members.get(i))) {
                silent = new ArrayList<>(silent);
                silent.add(members.get(i));
            }
        }
        return silent;
    }

    private record OwnNode(
            Replicas replicas, Acceptor acceptor, Shortcut shortcut, Ferry ferry, Surroundings surroundings)
            implements Home {
        @Override
        public boolean anchorsCells() {
            return surroundings.anchorsCells();
        }

        @Override
        public long ferryTripNs(List<Integer> members) {
            return ferry.tripNs(members);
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
