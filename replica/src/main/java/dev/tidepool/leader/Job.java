package dev.tidepool.leader;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.consensus.ServerLimits;
import dev.tidepool.driver.Errand;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Reply;
import dev.tidepool.lead.Report;
import dev.tidepool.retry.KeyedWrite;
import dev.tidepool.roster.ServerSearch;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.RpcTimes;
import dev.tidepool.volumes.AttachGuard;
import dev.tidepool.volumes.CredentialGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One caller's request for one cell, from its arrival to its last report. */
final class Job {
    /** About what an item and its round take, beside its action. */
    private static final int ITEM_BYTES = 1_024;

    final long startNs;
    final long callerId;
    final int heapBytes;
    final boolean hasTries;

    private final Leader leader;
    private final Route route;
    private final Ask ask;
    private final Asker asker;
    private final Reply[] replies;
    private final List<Errand> errands = new ArrayList<>(2);

    /** That of the latest repeat. */
    private Responder<Report> caller;

    private long heardNs;
    private int roundTripMs;
    private int pending;

    /** The newest state that any reply rests on. */
    private @Nullable CellState shown;

    private boolean displaced;

    /** No other request of its cell was under way when it came. */
    private boolean isFirst;

    /** One that ends before this is set has needed no round. */
    private boolean isStarted;

    private @Nullable Errand lastWrite;

    Job(Leader leader, Route route, Ask ask, Responder<Report> caller) {
        this.leader = leader;
        this.route = route;
        this.ask = ask;
        this.caller = caller;
        asker = Asker.of(caller);
        startNs = leader.rpc.scheduler().nowNs();
        heardNs = startNs;
        roundTripMs = ask.roundTripMs();
        pending = ask.items().size();
        replies = new Reply[pending];
        Arrays.fill(replies, Reply.PENDING);
        callerId = caller.callerId();
        int bytes = 0;
        boolean tries = false;
        for (int i = 0; i < pending; i++) {
            bytes += ITEM_BYTES + ask.items().get(i).request().action().sizeBytes();
            tries |= ask.items().get(i).kind() != Item.Kind.QUESTION;
        }
        heapBytes = bytes;
        hasTries = tries;
    }

    boolean isRepeatedBy(Ask other, Responder<Report> sender) {
        return other.serial() == ask.serial()
                && sender.callerId() == callerId
                && Objects.equals(sender.claims(), caller.claims());
    }

    boolean isReplacedBy(Job later) {
        return later.callerId == callerId && later.ask.serial() > ask.serial() && later.asker.equals(asker);
    }

    int size() {
        return replies.length;
    }

    /** Marks all that it has given the driver, and returns whether that is news. */
    boolean displace() {
        boolean first = !displaced;
        displaced = true;
        errands.forEach(Errand::displace);
        return first;
    }

    private Errand newErrand(Errand.Kind kind, @Nullable Errand earlier) {
        var errand = new Errand(kind, asker, ask.generation(), ask.waitedMs() * Scheduler.MS, earlier);
        errands.add(errand);
        return errand;
    }

    void repeat(Ask again, Responder<Report> sender) {
        caller = sender;
        roundTripMs = again.roundTripMs();
        heardNs = leader.rpc.scheduler().nowNs();
        report();
    }

    /** When the caller last sent it. */
    long heardNs() {
        return heardNs;
    }

    long roundTripNs() {
        return roundTripMs * Scheduler.MS;
    }

    boolean isOfReader() {
        return asker.claims() != null && asker.claims().role() != Role.SERVER;
    }

    void carry(Parcel parcel, int copies) {
        for (int i = 0; i < copies && !caller.denyIfEnded(); i++) {
            caller.answer(new Report(allPending(), null, lacksQuorum(), List.of(), List.of(parcel)));
        }
    }

    private List<Reply> allPending() {
        return Collections.nCopies(replies.length, Reply.PENDING);
    }

    /** {@code own} is the node's state. */
    void start(CellState own) {
        isFirst = Objects.requireNonNull(leader.desks.find(ask.cell())).jobs.size() == 1;
        startFrom(0, own, false);
        isStarted = true;
    }

    /** Takes up the items in order, and stops at an attach whose secondary has to be sought. */
    private void startFrom(int first, CellState own, boolean foundSecondary) {
        List<Integer> questions = List.of();
        for (int i = first; i < replies.length; i++) {
            Item item = ask.items().get(i);
            Action action = item.request().action();
            if (!isAllowed(item.request())) {
                leave(i, Reply.unsettled(Outcome.Reason.FORBIDDEN, 0, false));
            } else if (action instanceof Action.Attach attach
                    && !(foundSecondary && i == first)
                    && !leader.surroundings.contacts().hasServer(attach.secondary())) {
                if (!hasPromoteAfter(i)) {
                    seek(i, attach.secondary(), own);
                    break;
                }
                leave(i, Reply.AGAIN);
            } else if (item.kind() != Item.Kind.QUESTION) {
                write(i, own);
            } else if (action.readOnly()) {
                int index = i;
                Errand errand = newErrand(Errand.Kind.PLAIN, null);
                leader.driver.queue(route, requestOf(i), errand, outcome -> end(index, errand, outcome));
            } else {
                questions = questions.isEmpty() ? new ArrayList<>(2) : questions;
                questions.add(i);
            }
        }
        if (!questions.isEmpty()) {
            question(questions, own);
        }
        leader.driver.lead(ask.cell());
    }

    /** What the credential could do to any volume. The driver checks that its server has a copy. */
    private boolean isAllowed(Request request) {
        Request.Key key = request.key();
        return asker.claims() == null
                || (!CredentialGuard.forbids(asker.claims(), request.action())
                        && (key == null || key.stamp() <= ServerLimits.ceiling(leader.surroundings.nowSeconds())));
    }

    private boolean hasPromoteAfter(int index) {
        return ask.items().stream().skip(index).anyMatch(each -> each.request().action() instanceof Action.Promote);
    }

    /** A mistyped secondary would drop the real one. The members refuse one that is barred or removed. */
    private void seek(int index, String secondary, CellState own) {
        Contacts contacts = leader.surroundings.contacts();
        Consumer<ServerSearch.Finding> goOn = finding -> {
            if (finding.entry() == null) {
                leave(index, Reply.unsettled(AttachGuard.reasonFor(finding), finding.retryAfterNs(), false));
            }
            startFrom(finding.entry() == null ? index + 1 : index, own, finding.entry() != null);
        };
        leader.rpc.about(
                ask.cell(),
                () -> new ServerSearch(
                                leader.rpc,
                                secondary,
                                route.location()::nodes,
                                contacts::knownNodes,
                                contacts::met,
                                goOn)
                        .start(requestOf(index).timeoutNs()));
    }

    private void write(int index, CellState own) {
        Errand.Kind kind = switch (ask.items().get(index).kind()) {
            case TRY -> Errand.Kind.TRY;
            case CANCEL -> Errand.Kind.CANCEL;
            default -> Errand.Kind.PLAIN;
        };
        Errand errand = newErrand(kind, lastWrite);
        lastWrite = errand;
        Request request =
                kind == Errand.Kind.CANCEL ? requestOf(index) : leader.receipts.tracked(requestOf(index), own);
        leader.driver.queue(route, request, errand, outcome -> {
            if (outcome.reason() == Outcome.Reason.FORGOTTEN) {
                inquire(index, errand, outcome);
            } else {
                end(index, errand, kind == Errand.Kind.PLAIN ? KeyedWrite.screened(request, outcome) : outcome);
            }
        });
    }

    /** Other members may remember what the state and this node have forgotten. */
    private void inquire(int index, Errand errand, Outcome forgotten) {
        BiConsumer<Request, Consumer<Outcome>> submit = (request, done) -> {
            leader.driver.queue(route, request, errand, done);
            leader.driver.lead(ask.cell());
        };
        var target = new KeyedWrite.Target(submit, route::state);
        new KeyedWrite(leader.rpc, target, requestOf(index), outcome -> end(index, errand, outcome))
                .startAfter(forgotten);
    }

    private void question(List<Integer> indexes, CellState own) {
        Errand errand = newErrand(Errand.Kind.PLAIN, null);
        Request first = requestOf(indexes.get(0));
        var questions = new Questions(leader, errand, followsAWrite(indexes.get(0)));
        if (own.generation() == ask.generation() && questions.needNoRead(first, own)) {
            show(own);
            indexes.forEach(index -> end(index, Reply.GO_AHEAD));
            return;
        }
        var read = new Request(Transaction.READ, first.priority(), first.timeoutNs());
        leader.driver.queue(route, read, errand, outcome -> {
            if (outcome instanceof Outcome.Answered fresh) {
                questions.afterWordOfRoom(first, fresh.state(), () -> {
                    show(fresh.state());
                    indexes.forEach(index -> end(index, questions.replyTo(requestOf(index), fresh.state())));
                });
            } else {
                indexes.forEach(index -> end(index, errand, outcome));
            }
        });
    }

    /** That write may be about to make the question's condition hold. */
    private boolean followsAWrite(int index) {
        for (int i = 0; i < index; i++) {
            Item item = ask.items().get(i);
            if (item.kind() != Item.Kind.CANCEL && !item.request().action().readOnly()) {
                return true;
            }
        }
        return false;
    }

    private Request requestOf(int index) {
        Request request = ask.items().get(index).request();
        long spentNs = leader.rpc.scheduler().nowNs() - startNs;
        return spentNs < Scheduler.MS ? request : request.within(request.timeoutNs() - spentNs);
    }

    /** Ends an item that the driver never gets. */
    private void leave(int index, Reply reply) {
        if (!ask.items().get(index).request().action().readOnly()) {
            lastWrite = newErrand(Errand.Kind.PLAIN, null);
            lastWrite.leave();
        }
        end(index, reply);
    }

    private void end(int index, Errand errand, Outcome outcome) {
        if (outcome instanceof Outcome.Answered answered) {
            show(answered.state());
            end(index, Reply.answered(answered.result(), answered.current(), answered.proposed()));
        } else {
            end(index, unanswered(errand, outcome));
        }
    }

    private static Reply unanswered(Errand errand, Outcome outcome) {
        if (errand.wasDisplaced()) {
            return Reply.AGAIN;
        }
        Denial denial = errand.denial();
        Outcome.Reason reason = denial != null && outcome.reason() == Outcome.Reason.NO_MAJORITY
                ? CredentialGuard.reasonFor(denial)
                : Objects.requireNonNull(outcome.reason());
        return outcome instanceof Outcome.Unknown unknown
                ? Reply.unsettled(reason, unknown.retryAfterNs(), !unknown.onlyOtherTries())
                : Reply.unsettled(reason, ((Outcome.NotApplied) outcome).retryAfterNs(), false);
    }

    private void end(int index, Reply reply) {
        Invariant.check(replies[index].kind() == Reply.Kind.PENDING, "an item ended twice");
        boolean isAnswer = reply.kind() == Reply.Kind.ANSWERED;
        replies[index] = reply.crampedIf(
                isAnswer && Questions.isCramped(leader, route.location().nodes()));
        if (--pending == 0 || ask.items().get(index).request().action() instanceof Action.Promote) {
            report();
        }
    }

    private void show(CellState state) {
        shown = shown == null || state.slot() > shown.slot() ? state : shown;
    }

    private boolean lacksQuorum() {
        long ageNs = leader.rpc.scheduler().nowNs() - startNs;
        return pending > 0
                && !leader.ferry.hasHeardQuorum(route.location().nodes(), Math.max(ageNs, RpcTimes.SILENCE_NS));
    }

    private void report() {
        CellState state = shown == null || ask.wholeState() || shown.deleted() ? shown : shown.outline();
        caller.answer(new Report(
                Arrays.asList(replies),
                state,
                lacksQuorum(),
                leader.lookout.toAvoidAmong(route.location().nodes()),
                List.of()));
        if (pending == 0) {
            leader.desks.remove(ask.cell(), this);
            if (isFirst && isStarted && shown != null) {
                leader.intake.answered(startNs, caller.priority() == Priority.FAILOVER, leader.desks.cells());
            }
        }
    }
}
