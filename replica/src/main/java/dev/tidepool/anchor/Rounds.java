package dev.tidepool.anchor;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.DriverTimes;
import dev.tidepool.driver.Shortcut;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import dev.tidepool.limits.Pressure;
import dev.tidepool.limits.Shortages;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Answer;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.RpcTimes;
import dev.tidepool.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a node's lean rounds, one at a time in each cell: it asks three members, and the spares only in place of late ones. */
final class Rounds {
    private static final int ALL_PLACES = (1 << Seat.PER_CELL) - 1;

    /** A member that answers other questions is only behind a queue, and gets this many times the patience. */
    private static final int PATIENCE_WITH_A_QUEUE = 4;

    final RoundCounts counts = new RoundCounts();

    private final Replicas replicas;
    private final Acceptor acceptor;
    private final Scheduler scheduler;
    private final Shortages shortages;
    private final Dispatcher dispatcher;
    private final Peers peers;
    private final Voter voter;
    private final Untold untold;
    private final Preference preference;
    private final Patience forVotes = new Patience();
    private final Patience forReads = new Patience();
    private final LongMap<Open> byCell = new LongMap<>();
    private final WireWriter scratch = new WireWriter();
    private final Runnable look = this::lookForLateAnswers;
    private final Runnable lookAfterThisTurn;

    /** The ends of a list of the open rounds, in the order in which they were last looked at. */
    private @Nullable Open first;

    private @Nullable Open last;
    private Scheduler.@Nullable Timer nextLook;

    /** It starts at random, so that an answer to an earlier run's round fits none of this one's. */
    private long lastRound;

    Rounds(
            Replicas replicas,
            Acceptor acceptor,
            Rpc rpc,
            Dispatcher dispatcher,
            Peers peers,
            Voter voter,
            Untold untold,
            Preference preference) {
        this.replicas = replicas;
        this.acceptor = acceptor;
        this.scheduler = rpc.scheduler();
        this.shortages = rpc.shortages();
        this.dispatcher = dispatcher;
        this.peers = peers;
        this.voter = voter;
        this.untold = untold;
        this.preference = preference;
        lastRound = rpc.random().nextLong(1L << 62);
        // Answers that wait in the socket count first.
        lookAfterThisTurn = () -> scheduler.soon(look);
    }

    /** One round under way. Sets of places are bits of an int. */
    private final class Open implements Runnable {
        final LeanRound round;
        final Item.Ask ask;
        final byte[] encodedAsk;
        final CellState before;
        final CellState after;
        final Priority priority;
        final Shortcut.Listener listener;
        final Peer[] members;
        final int own;
        final long startNs = scheduler.nowNs();
        long askedNs = startNs;
        long lookedNs = startNs;
        int doubted;
        int asked;

        /** Those whose answer is neither here nor late. */
        int awaited;

        /** Those that were asked at the start, and have yet to answer. Late ones are timed too, or patience could never grow. */
        int timed;

        int answered;
        int updated;
        boolean ended;

        /** Of another member. */
        @Nullable
        Long firstAnswerNs;

        /** When it first had no member left to ask, and began to ask whether they are there. */
        @Nullable
        Long stuckSinceNs;

        @Nullable
        AcceptorState ownAnswer;

        @Nullable
        Open previous;

        @Nullable
        Open next;

        Open(CellState before, Item.Ask ask, boolean needsLevel, Priority priority, Shortcut.Listener listener) {
            this.round = new LeanRound(before, ask.vote(), needsLevel);
            this.ask = ask;
            this.encodedAsk = scratch.encode(ask);
            this.before = before;
            this.after = ask.vote() == null ? before : ask.vote().value().applyTo(before);
            this.priority = priority;
            this.listener = listener;
            List<Seat> seats = before.membership().seats();
            members = new Peer[seats.size()];
            for (int place = 0; place < members.length; place++) {
                members[place] = peers.of(seats.get(place).node());
            }
            own = placeOf(replicas.node());
        }

        int placeOf(int node) {
            int place = members.length - 1;
            while (place >= 0 && members[place].node != node) {
                place--;
            }
            return place;
        }

        /** As in two phases, an answer counts for a second from when it is read. One may also have waited out a pause of this node. */
        boolean isStaleAt(long nowNs) {
            return nowNs - lookedNs > DriverTimes.FIRST_REPLY_LIFE_NS
                    || (firstAnswerNs != null && nowNs - firstAnswerNs > DriverTimes.FIRST_REPLY_LIFE_NS)
                    || nowNs - startNs > AnchorTimes.LONGEST_ROUND_NS;
        }

        Patience patience() {
            return votes() ? forVotes : forReads;
        }

        long patienceNs() {
            return Math.max(
                    dispatcher.waves().isAtCrest() ? AnchorTimes.LEAST_PATIENCE_IN_WAVE_NS : 0,
                    patience().ns(dispatcher.mendsOnFullCores() ? RpcTimes.SILENCE_IF_BUSY_NS : RpcTimes.SILENCE_NS));
        }

        boolean votes() {
            return ask.vote() != null;
        }

        /** The node's own answer may be shown now. */
        @Override
        public void run() {
            if (votes()) {
                members[own].noteLag(true, forVotes.isOutlier(scheduler.nowNs() - startNs));
            }
            if (!ended) {
                take(this, own, ownAnswer);
            }
        }
    }

    /** Returns false if nothing was logged or sent. */
    boolean begin(
            CellState before,
            @Nullable Vote vote,
            boolean needsLevel,
            List<Asker> askers,
            Priority priority,
            Shortcut.Listener listener) {
        long cell = before.cell();
        if (byCell.get(cell) != null) {
            return false;
        }
        var ask = new Item.Ask(cell, ++lastRound, before.slot() + 1, priority == Priority.FAILOVER, askers, vote, null);
        var open = new Open(before, ask, needsLevel, priority, listener);
        if (!mayReachQuorum(open)) {
            return false;
        }
        open.doubted = preference.doubted(before, open.after, open.members, open.own);
        Answer own = voter.answer(ask);
        if (own == null || open.round.judge(open.own, own.fields()) != LeanRound.Finding.AGREES) {
            Invariant.check(vote == null || replicas.pledge(before).isBlank(), "a vote that was refused is logged");
            return false;
        }
        Invariant.check(vote == null || own.when() == Answer.When.AFTER_SYNC, "the anchor's own vote is not a new one");
        byCell.put(cell, open);
        enlist(open);
        open.ownAnswer = own.fields();
        open.asked = 1 << open.own;
        open.awaited = open.members[open.own].lags(open.votes()) ? 0 : open.asked;
        askMore(open, Seat.MAJORITY - Integer.bitCount(open.awaited));
        open.timed = open.asked;
        if (!dispatcher.mendsOnFullCores()) {
            tryLaggards(open);
        }
        if (own.when() == Answer.When.AFTER_SYNC) {
            acceptor.afterSync(open);
        } else {
            open.run();
        }
        return true;
    }

    private void tryLaggards(Open open) {
        for (int place = 0; place < Seat.PER_CELL; place++) {
            Peer member = open.members[place];
            if (member.lags(open.votes())
                    && (open.asked >> place & 1) == 0
                    && member.takeProbe(open.startNs, AnchorTimes.PROBE_EVERY_NS)) {
                member.trial = new Peer.Trial(open.ask.round(), open.votes(), open.startNs);
                open.asked |= 1 << place;
                ask(open, place, open.encodedAsk);
            }
        }
    }

    /** In a cut between nodes, each round would otherwise wait out the silence before its proposer could start a ferry. */
    private boolean mayReachQuorum(Open open) {
        int silent = 0;
        for (Peer member : open.members) {
            if (member.isSuspect() && member.takeProbe(open.startNs, AnchorTimes.PROBE_EVERY_NS)) {
                peers.send(member, scratch.encode(Item.Ask.PROBE), Priority.CLIENT);
            }
            silent += member.isSuspect() && member.isSuspectFor(dispatcher.silenceNs(), open.startNs) ? 1 : 0;
        }
        return Seat.PER_CELL - silent >= Seat.MAJORITY;
    }

    private int askMore(Open open, int wanted) {
        int sent = 0;
        for (; sent < wanted && open.asked != ALL_PLACES; sent++) {
            int place = preference.best(~open.asked, open.doubted, open.members, open.ask.cell(), open.votes());
            open.asked |= 1 << place;
            open.awaited |= 1 << place;
            ask(open, place, open.encodedAsk);
        }
        return sent;
    }

    private void ask(Open open, int place, byte[] encodedAsk) {
        if (open.round.needsLevel) {
            untold.tell(open.ask.cell(), open.members[place]);
        }
        peers.send(open.members[place], encodedAsk, open.priority);
    }

    void heard(Item.Ack ack, Peer from) {
        long nowNs = scheduler.nowNs();
        from.answered(nowNs);
        Peer.Trial trial = from.trial;
        if (trial != null && trial.round() == ack.round()) {
            from.noteLag(trial.ofVote(), (trial.ofVote() ? forVotes : forReads).isOutlier(nowNs - trial.startNs()));
        }
        Open open = byCell.get(ack.cell());
        int place = open == null || open.ask.round() != ack.round() ? -1 : open.placeOf(from.node);
        if (open != null && place >= 0 && place != open.own) {
            if ((open.timed >> place & 1) == 1) {
                open.timed &= ~(1 << place);
                from.noteLag(open.votes(), open.patience().isOutlier(nowNs - open.startNs));
                open.patience().answerTook(nowNs - open.startNs);
            }
            open.firstAnswerNs = open.firstAnswerNs != null ? open.firstAnswerNs : Long.valueOf(nowNs);
            take(open, place, ack.answer());
        }
    }

    private void take(Open open, int place, @Nullable AcceptorState answer) {
        int bit = 1 << place;
        LeanRound.Finding finding = open.round.count(place, answer);
        if (finding == LeanRound.Finding.RIVAL || open.isStaleAt(scheduler.nowNs())) {
            giveUp(open);
        } else if (finding == LeanRound.Finding.QUORUM) {
            finish(open);
        } else if (finding == LeanRound.Finding.BEHIND && (open.updated & bit) == 0 && !canStayBehind(open, place)) {
            open.updated |= bit;
            ask(open, place, scratch.encode(open.ask.carrying(open.before)));
        } else {
            open.answered |= bit;
            open.awaited &= ~bit;
            askSpares(open);
            if (Integer.bitCount(~open.answered & ALL_PLACES) < open.round.lacking()) {
                giveUp(open);
            }
        }
    }

    /** A member with no room would take the state all the same, so it gets one only if two phases need it. */
    private boolean canStayBehind(Open open, int place) {
        return open.priority != Priority.FAILOVER && shortages.of(open.members[place].node) == Pressure.EXHAUSTED;
    }

    /** Returns whether enough answers are then awaited. */
    private boolean askSpares(Open open) {
        int wanted = open.round.lacking() - Integer.bitCount(open.awaited);
        int sent = wanted > 0 ? askMore(open, wanted) : 0;
        if (sent > 0) {
            counts.sparesAsked += sent;
            open.askedNs = scheduler.nowNs();
        }
        return sent >= wanted;
    }

    private void lookForLateAnswers() {
        nextLook = null;
        long nowNs = scheduler.nowNs();
        long gapNs = Math.min(forVotes.ns(RpcTimes.SILENCE_NS), forReads.ns(RpcTimes.SILENCE_NS)) / 2;
        for (Open open = first; open != null && nowNs - open.lookedNs >= gapNs; open = first) {
            if (open.isStaleAt(nowNs)) {
                giveUp(open);
                continue;
            }
            unlist(open);
            open.lookedNs = nowNs;
            enlist(open);
            if (nowNs - open.askedNs >= open.patienceNs()) {
                chase(open, nowNs);
            }
        }
        lookLater();
    }

    /** A late answer still counts if it comes. */
    private void chase(Open open, long nowNs) {
        long patienceNs = open.patienceNs();
        boolean overdue = nowNs - open.askedNs >= PATIENCE_WITH_A_QUEUE * patienceNs;
        for (int place = 0; place < Seat.PER_CELL; place++) {
            Peer member = open.members[place];
            boolean silent = place != open.own && !member.hasAnsweredSince(nowNs - patienceNs);
            if ((open.awaited >> place & 1) == 1 && (silent || overdue)) {
                open.awaited &= ~(1 << place);
                member.noteLag(open.votes(), true);
                if (place != open.own) {
                    member.wasLate(open.askedNs);
                }
            }
        }
        if (!askSpares(open)) {
            repeatOrGiveUp(open, nowNs);
        }
    }

    /** Every member has been asked, and too many are late. The question or its answer may have been lost. */
    private void repeatOrGiveUp(Open open, long nowNs) {
        int hopeful = 0;
        open.stuckSinceNs = open.stuckSinceNs != null ? open.stuckSinceNs : Long.valueOf(nowNs);
        boolean isEarly =
                nowNs - open.startNs < dispatcher.silenceNs() || nowNs - open.stuckSinceNs < RpcTimes.SILENCE_NS / 2;
        for (int place = 0; place < Seat.PER_CELL; place++) {
            boolean isMissing = (open.answered >> place & 1) == 0;
            boolean isHeard = place == open.own || open.members[place].hasAnsweredSince(nowNs - dispatcher.silenceNs());
            // A member whose disk is slow answers this at once, and two phases would only wait for that disk twice.
            long gapNs = Math.max(RpcTimes.SILENCE_NS / 4, dispatcher.mendsOnFullCores() ? nowNs - open.startNs : 0);
            if (isMissing && place != open.own && open.members[place].takeProbe(nowNs, gapNs)) {
                peers.send(open.members[place], scratch.encode(Item.Ask.PROBE), open.priority);
            }
            hopeful += isMissing && (isHeard || isEarly) ? 1 : 0;
        }
        if (hopeful < open.round.lacking()) {
            giveUp(open);
        } else if (nowNs - open.askedNs >= Math.max(open.patienceNs(), open.askedNs - open.startNs)) {
            open.askedNs = nowNs;
            open.updated = 0;
            for (int place = 0; place < Seat.PER_CELL; place++) {
                if (place != open.own && ((open.answered | open.awaited) >> place & 1) == 0) {
                    ask(open, place, open.encodedAsk);
                }
            }
        }
    }

    private void finish(Open open) {
        end(open);
        Vote vote = open.ask.vote();
        if (vote == null) {
            counts.reads++;
        } else {
            counts.writes++;
            long cell = open.ask.cell();
            int others = ALL_PLACES & ~(1 << open.own);
            boolean learnsLater = open.ask.forFailover() && untold.isAtCrest();
            if (!learnsLater) {
                replicas.advance(open.before, open.after);
            }
            byte[] decided = scratch.encode(new Item.Decided(cell, open.ask.slot(), vote.value()));
            untold.add(
                    cell,
                    decided,
                    open.members,
                    learnsLater ? ALL_PLACES : others,
                    open.after.record().epoch() != open.before.record().epoch());
        }
        open.listener.decided(open.after);
    }

    private void giveUp(Open open) {
        end(open);
        counts.givenUp++;
        open.listener.useTwoPhases();
    }

    private void end(Open open) {
        Invariant.check(!open.ended, "a lean round ends twice");
        open.ended = true;
        byCell.remove(open.ask.cell());
        unlist(open);
        // On a calm node the timer would be a wake-up of its own.
        if (first == null && nextLook != null) {
            nextLook.cancel();
            nextLook = null;
        }
    }

    private void enlist(Open open) {
        open.previous = last;
        if (last == null) {
            first = open;
        } else {
            last.next = open;
        }
        last = open;
        lookLater();
    }

    private void unlist(Open open) {
        if (open.previous == null) {
            first = open.next;
        } else {
            open.previous.next = open.next;
        }
        if (open.next == null) {
            last = open.previous;
        } else {
            open.next.previous = open.previous;
        }
        open.previous = open.next = null;
    }

    private void lookLater() {
        if (first != null && nextLook == null) {
            nextLook = scheduler.after(
                    Math.min(forVotes.ns(RpcTimes.SILENCE_NS), forReads.ns(RpcTimes.SILENCE_NS)) / 2,
                    lookAfterThisTurn);
        }
    }
}
