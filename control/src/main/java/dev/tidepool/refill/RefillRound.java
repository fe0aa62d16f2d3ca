package dev.tidepool.refill;

import dev.tidepool.antientropy.FillNews;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Fills;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.rpc.AnswerTimes;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.RequestWindow;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.wire.Writable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try at all of a wiped node's lost seats. Each partner is asked one request at a time, and each cell goes on as
 * soon as a quorum of its partners has answered, so a silent node holds up only the cells that need it. A round outlasts
 * short cuts, since the next would begin with a whole survey.
 */
final class RefillRound {
    /** In one request, which is then about five datagrams. */
    static final int MAX_CELLS = 256;

    private static final int PARTNERS_AT_ONCE = 64;
    private static final int PARTNERS_PER_LOOK = 16;

    private final Store store;
    private final Replicas replicas;
    private final Seating seating;
    private final Rpc rpc;
    private final AnswerTimes times;
    private final RequestWindow window;
    private final SlotCloser closer;
    private final Runnable onAnswer;
    private final int incarnation;
    private final boolean isFirst;
    private final LongMap<Vacancy> vacancies = new LongMap<>();
    private final LongMap<Partner> partners = new LongMap<>();

    /** Those that the reply in hand has given work. They start after it, so that their requests are full. */
    private final List<Partner> woken = new ArrayList<>();

    /** Those that wait for rebooted partners. Each seat counts when it has caught up, and its node tells only of the last. */
    private final Set<Vacancy> awaitingTrust = new LinkedHashSet<>(0);

    private Runnable done = () -> {};
    private Scheduler.Timer nextLook = () -> {};
    private int requests;
    private int looks;
    private boolean over;
    private boolean insists;
    private int open;
    private int refilled;
    private final long beganNs;
    private long surveyedNs;

    /** When it last found a cell or gained a seat. */
    private long progressNs;

    /** When the latest request that has been answered was sent. */
    private long newestAnsweredNs;

    RefillRound(
            Store store,
            Replicas replicas,
            Seating seating,
            Rpc rpc,
            SlotCloser closer,
            Runnable onAnswer,
            boolean isFirst) {
        this.isFirst = isFirst;
        this.onAnswer = onAnswer;
        this.store = store;
        this.replicas = replicas;
        this.seating = seating;
        this.rpc = rpc;
        this.closer = closer;
        window = new RequestWindow(rpc.scheduler(), PARTNERS_AT_ONCE);
        times = rpc.answerTimes();
        incarnation = replicas.trust().incarnation();
        beganNs = surveyedNs = newestAnsweredNs = progressNs = rpc.scheduler().nowNs();
    }

    /** After a round that has gained nothing it does not insist, since the cells that are left may wait for an operator. */
    void start(List<Integer> nodes, boolean insisting, Runnable whenDone) {
        insists = insisting;
        done = whenDone;
        nodes.forEach(node -> wake(node).surveying = true);
        lookLater();
        goOn();
    }

    /** It ends when it has no request under way, unless it still has {@linkplain #hasHope hope}. */
    private void lookLater() {
        nextLook = rpc.scheduler().after(Pauses.BACKGROUND_POLL_NS, () -> {
            if (requests > 0 || hasHope()) {
                lookLater();
                surveyAllAgainIfDue();
                askDoubtedAgain();
                partners.values().forEach(Partner::look);
                goOn();
            } else {
                end();
            }
        });
    }

    /** It costs each partner a request, so a large cluster waits for the news of whole nodes. */
    private void askDoubtedAgain() {
        int left = ++looks % (1 + partners.size() / PARTNERS_PER_LOOK) == 0 ? MAX_CELLS : 0;
        for (var each = awaitingTrust.iterator(); each.hasNext() && left > 0; each.remove()) {
            Vacancy vacancy = each.next();
            left -= ask(vacancy.askDoubtedAgain(), vacancy) ? 1 : 0;
        }
    }

    private void noteIfAwaitsTrust(Vacancy vacancy) {
        if (insists && vacancy.awaitsTrust()) {
            awaitingTrust.add(vacancy);
        }
    }

    /** A partner lists more once it has refilled, or has learned of a swap. Each such survey costs it a pass, so they thin out. */
    private void surveyAllAgainIfDue() {
        long nowNs = rpc.scheduler().nowNs();
        if (open > 0 && !isGaining() && nowNs - surveyedNs > times.patienceNs(Timeouts.USUAL_NS)) {
            surveyedNs = nowNs + (nowNs - beganNs) / 4;
            partners.values().forEach(partner -> partner.outdated |= insists);
            int left = 4 * MAX_CELLS; // More are no stragglers, but signs of a cut.
            for (var each = vacancies.values().iterator(); each.hasNext() && left > 0; ) {
                Vacancy vacancy = each.next();
                left -= vacancy.mayHaveMembersBehind() && ask(vacancy.tryUnlessBegun(), vacancy) ? 1 : 0;
            }
        }
    }

    private boolean hasHope() {
        return open > 0 && rpc.scheduler().nowNs() - progressNs < times.patienceNs(Timeouts.BUSY_NS);
    }

    /** A partner that is short of cores waits for one at each request, and then no failover notices a longer turn. */
    private int mostCells() {
        return times.overdueNs() > AnswerTimes.LEAST_OVERDUE_NS ? 4 * MAX_CELLS : MAX_CELLS;
    }

    private boolean isGaining() {
        return hasHope() && rpc.scheduler().nowNs() - progressNs < times.patienceNs(Pauses.BACKGROUND_POLL_NS);
    }

    private void end() {
        over = true;
        nextLook.cancel();
        done.run();
        vacancies.values().forEach(Vacancy::close);
    }

    /** The node may vote in cells that it did not list, or count for more than it did. */
    void surveyAgain(int node) {
        Partner partner = partners.get(node);
        if (partner != null && open > 0) {
            wake(node).outdated = true;
            rpc.scheduler().soon(this::goOn);
        }
    }

    /** A swap ends all claims, and may still name the lost seat. If it has lost, its voters count again. */
    void lookAt(CellState state) {
        Vacancy vacancy = vacancies.get(state.cell());
        if (vacancy != null && vacancy.generation > state.generation()) {
            return;
        }
        if (replicas.fills().lacksSeatIn(state) && !state.deleted()) {
            if (vacancy == null || !vacancy.isOpen() || vacancy.generation < state.generation()) {
                vacancy = begin(new Vacancy(state.cell(), state.generation(), replicas.node(), incarnation));
            }
            progressNs = rpc.scheduler().nowNs();
            ask(vacancy.askAll(state), vacancy);
        } else if (vacancy != null) {
            close(vacancy);
        }
        rpc.scheduler().soon(this::goOn);
    }

    private List<Partner> partnersIn(CellState state) {
        var others = new ArrayList<Partner>(Seat.PER_CELL);
        for (Seat seat : state.membership().seats()) {
            if (seat.node() != replicas.node()) {
                others.add(wake(seat.node()));
            }
        }
        return others;
    }

    int refilled() {
        return refilled;
    }

    boolean hasLeftSome() {
        return open > 0;
    }

    /** Whether it has gained nothing, as nobody answers or though some cell had the partners for it. A swap may then do better. */
    boolean hasFailed() {
        return refilled == 0
                && (partners.values().stream().allMatch(each -> each.missed)
                        || vacancies.values().stream()
                                .anyMatch(each -> !each.fill().isNone()));
    }

    boolean gaveUpOn(int node) {
        Partner partner = partners.get(node);
        return partner != null && partner.missed;
    }

    private Partner wake(int node) {
        Partner partner = partners.get(node);
        if (partner == null) {
            partner = new Partner(node);
            partners.put(node, partner);
        }
        if (!partner.awake) {
            partner.awake = true;
            woken.add(partner);
        }
        return partner;
    }

    private void goOn() {
        if (over) {
            return;
        }
        for (Partner partner : woken) {
            partner.awake = false;
            if (!partner.busy && partner.isDue()) {
                requests++;
                partner.busy = true;
                window.add(!partner.missed, Timeouts.SHORT_NS, partner::askNext);
            }
        }
        woken.clear();
        if (requests == 0 && open == 0) {
            end();
        }
    }

    /** Returns whether there was anybody to ask. */
    private boolean ask(List<Integer> nodes, Vacancy vacancy) {
        for (int i = 0; i < nodes.size(); i++) {
            wake(nodes.get(i)).unclaimed.get(0).add(vacancy);
        }
        return !nodes.isEmpty();
    }

    private Vacancy begin(Vacancy vacancy) {
        Vacancy earlier = vacancies.get(vacancy.cell);
        if (earlier != null) {
            close(earlier);
        }
        vacancies.put(vacancy.cell, vacancy);
        open++;
        progressNs = rpc.scheduler().nowNs();
        return vacancy;
    }

    private void close(Vacancy vacancy) {
        if (vacancy.isOpen() && --open == 0) {
            partners.values().forEach(partner -> wake(partner.node));
        }
        vacancy.close();
    }

    private void listed(Partner partner, Survey.Listed listed) {
        long cell = listed.cell();
        Vacancy vacancy = vacancies.get(cell);
        if (vacancy == null || vacancy.generation < listed.generation()) {
            if (replicas.fills().holdsSeat(cell, listed.generation(), listed.grantedBy())) {
                Fills fills = replicas.fills().in(cell, listed.generation());
                if (listed.fills() > 0 || fills.of(replicas.node()).seated()) {
                    // One of the two has missed a fill. If it is this node, the reply ends its hold.
                    partner.untold.add(new FillNews.OfCell(cell, fills));
                }
                return;
            }
            vacancy = begin(new Vacancy(cell, listed.generation(), replicas.node(), incarnation));
            if (replicas.generation(cell) > vacancy.generation) {
                close(vacancy);
            }
        }
        ask(vacancy.listedBy(partner.node, listed), vacancy);
        noteIfAwaitsTrust(vacancy);
    }

    private void answered(Integer partner, Vacancy vacancy, AcceptorState answer) {
        CellState shown = answer.state();
        if (vacancy.isOpen() && shown != null && shown.generation() > vacancy.generation) {
            lookAt(shown);
        }
        CellState state = vacancy.answeredBy(partner, answer);
        if (state != null && vacancy.isTrial()) {
            Vacancy claim = begin(vacancy.inEarnest());
            ask(claim.awaited(), claim);
        } else if (state == null || !getsPastSwaps(vacancy, state)) {
            ask(vacancy.othersIfStalled(node -> true), vacancy);
            noteIfAwaitsTrust(vacancy);
            CellState missed = vacancy.takeMissedState();
            if (missed != null) {
                closer.handOver(missed);
            }
        } else {
            if (seating.refill(state, vacancy.fill(), vacancy.answers())) {
                refilled++;
                progressNs = rpc.scheduler().nowNs();
                var news = new FillNews.OfCell(state.cell(), replicas.fills().in(state));
                for (Partner each : partnersIn(state)) {
                    each.untold.add(news);
                }
            }
            close(vacancy);
        }
    }

    /**
     * Fills that took a swap's vote along would pile up behind it, until its decision ended them all at once. In an anchored
     * cell no swap's voter counts: the fill outlasts the swap, which may have been chosen with another disk's fill in it.
     */
    private boolean getsPastSwaps(Vacancy vacancy, CellState state) {
        Ballot promised = vacancy.leaveOutVotersForSwaps(
                swapped -> state.isAnchored() || replicas.fills().lacksSeatIn(swapped));
        if (promised == null) {
            return true;
        }
        closer.closeSlotAfter(state, promised, vacancy::isOpen);
        return vacancy.hasQuorum();
    }

    private boolean willAnswer(int node) {
        Partner partner = partners.get(node);
        return partner != null && !partner.isOverdue();
    }

    private final class Partner {
        private final Integer node;

        /** By the slack that their cells seemed to have. All partners get one order, so their answers make quorums early. */
        private final List<ArrayDeque<Vacancy>> unclaimed =
                List.of(new ArrayDeque<>(0), new ArrayDeque<>(0), new ArrayDeque<>(0));

        /** Those of the request under way, or that the last had no answer for. */
        private final List<Vacancy> claiming = new ArrayList<>(0);

        private final ArrayDeque<FillNews.OfCell> untold = new ArrayDeque<>(0);
        private boolean surveying;
        private boolean outdated;
        private long sentNs;
        private long cursor;
        private boolean awake;
        private boolean busy;

        /** It has not answered since {@link #sentNs}. */
        private boolean asked;

        /** Its last request ran out of time. */
        private boolean missed;

        /** A reply has room for few large states, and the claims past them are sent in vain. */
        private int mostClaims = mostCells();

        Partner(int node) {
            this.node = node;
        }

        void look() {
            if (isOverdue()) {
                List.copyOf(claiming).forEach(this::goRound);
                unclaimed.forEach(line -> List.copyOf(line).forEach(this::goRound));
            }
            wake(node);
        }

        private void goRound(Vacancy vacancy) {
            RefillRound.this.ask(vacancy.othersIfStalled(RefillRound.this::willAnswer), vacancy);
        }

        /** Requests that were sent well after its own have been answered, or it has had time enough in any case. */
        boolean isOverdue() {
            return asked
                    && (missed
                            || newestAnsweredNs - sentNs > times.patienceNs(Pauses.BACKGROUND_POLL_NS)
                            || rpc.scheduler().nowNs() - sentNs >= times.patienceNs(3 * Pauses.BACKGROUND_POLL_NS));
        }

        boolean isDue() {
            return (!missed || hasHope())
                    && (surveying
                            || (outdated && open > 0)
                            || hasNews()
                            || !claiming.isEmpty()
                            || unclaimed.stream().anyMatch(line -> !line.isEmpty()));
        }

        /** No vote needs the news, so it waits while the partners' time can gain seats. */
        private boolean hasNews() {
            return !untold.isEmpty() && !isGaining();
        }

        void askNext(Runnable ended) {
            if (surveying) {
                survey(ended);
            } else if (takeClaims()) {
                claim(ended);
            } else if (hasNews()) {
                tell(ended);
            } else if (outdated) {
                outdated = false;
                survey(ended);
            } else {
                rest(ended);
            }
        }

        /** A cell is claimed as soon as a quorum has listed it, so its slack shows only later. */
        private boolean takeClaims() {
            claiming.removeIf(vacancy -> !vacancy.isOpen());
            for (int slack = 0; slack < unclaimed.size(); slack++) {
                ArrayDeque<Vacancy> line = unclaimed.get(slack);
                while (claiming.size() < mostClaims && !line.isEmpty()) {
                    Vacancy vacancy = line.remove();
                    int shown = Math.min(vacancy.voters() - Seat.MAJORITY, unclaimed.size() - 1);
                    if (vacancy.isOpen()) {
                        (shown > slack ? unclaimed.get(shown) : claiming).add(vacancy);
                    }
                }
            }
            return !claiming.isEmpty();
        }

        private void survey(Runnable ended) {
            surveying = true;
            var survey = new Survey(
                    replicas.node(),
                    incarnation,
                    cursor,
                    Long.hashCode(rpc.scheduler().nowNs()),
                    isFirst);
            ask(Survey.METHOD, survey, ended, page -> {
                cursor = page.next();
                surveying = cursor != 0;
                page.cells().forEach(each -> listed(this, each));
            });
        }

        private void claim(Runnable ended) {
            var claims = new ArrayList<Claim.InCell>(claiming.size());
            for (Vacancy vacancy : claiming.subList(0, Math.min(claiming.size(), mostClaims))) {
                claims.add(vacancy.claimFor(node));
            }
            ask(Claim.METHOD, new Claim(claims), ended, answers -> {
                replicas.lives().runs().learn(answers.runs());
                mostClaims = Math.min(mostCells(), 2 * answers.each().size() + 1);
                int count = Math.min(claims.size(), answers.each().size());
                for (int i = 0; i < count; i++) {
                    answered(node, claiming.get(i), answers.each().get(i));
                }
                claiming.subList(0, count).clear();
            });
        }

        private void tell(Runnable ended) {
            var news = new FillNews(untold.stream().limit(mostCells()).toList());
            // Partners must not count on a row that a crash could still take.
            store.whenDurable(() -> ask(FillNews.METHOD, news, ended, more -> {
                news.cells().forEach(told -> untold.remove());
                more.tell(replicas);
            }));
        }

        private <Q extends Writable, R extends Writable> void ask(
                Method<Q, R> method, Q request, Runnable ended, Consumer<R> then) {
            sentNs = rpc.scheduler().nowNs();
            asked = true;
            long timeoutNs = times.patienceNs(Timeouts.USUAL_NS);
            Consumer<@Nullable R> heard = reply -> {
                missed = reply == null;
                if (reply != null) {
                    asked = false;
                    newestAnsweredNs += Math.max(0, sentNs - newestAnsweredNs);
                    then.accept(reply);
                    onAnswer.run();
                }
                // It keeps its place. On a busy machine its own loop makes answers late, and a pause would not help.
                if (!missed && isDue()) {
                    goOn();
                    askNext(ended);
                } else {
                    rest(ended);
                }
            };
            rpc.askSparingly(node, method, Priority.CLIENT, request, 2 * times.lateByNs(), timeoutNs, heard);
        }

        private void rest(Runnable ended) {
            busy = false;
            ended.run();
            requests--;
            goOn();
        }
    }
}
