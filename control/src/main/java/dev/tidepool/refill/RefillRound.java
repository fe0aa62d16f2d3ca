package dev.tidepool.refill;

import dev.tidepool.antientropy.RequestWindow;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Fills;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.rpc.AnswerTimes;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.wire.Writable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One try at all of a wiped node's lost seats. Each partner is asked one request at a time, and each cell goes on as
 * soon as a quorum of its partners has answered, so a silent node holds up only the cells that need it.
 */
final class RefillRound {
    private static final int PARTNERS_AT_ONCE = 64;

    /** In one request, which is then about five datagrams. */
    static final int MAX_CELLS = 256;

    /** The cells with the least slack go first. All partners get one order, so that their answers make quorums early. */
    private static final Comparator<Vacancy> ORDER = (one, other) ->
            one.voters() != other.voters() ? one.voters() - other.voters() : Long.compare(one.cell, other.cell);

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
    private final Map<Long, Vacancy> vacancies = new HashMap<>();
    private final Map<Integer, Partner> partners = new HashMap<>();

    /** Those that the reply in hand has given work. They start after it, so that their requests are full. */
    private final List<Partner> woken = new ArrayList<>();

    private Runnable idle = () -> {};
    private Runnable done = () -> {};
    private int requests;
    private boolean overtaken;
    private int refilled;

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
        window = new RequestWindow(rpc.scheduler(), PARTNERS_AT_ONCE);
        this.closer = closer;
        times = rpc.answerTimes();
        incarnation = replicas.trust().incarnation();
        newestAnsweredNs = rpc.scheduler().nowNs();
    }

    /** {@code whenIdle} runs whenever it finds itself waiting only for nodes that have not answered. */
    void start(List<Integer> nodes, Runnable whenIdle, Runnable whenDone) {
        idle = whenIdle;
        done = whenDone;
        nodes.forEach(node -> wake(node).surveying = true);
        goOn();
        lookLater(Timeouts.USUAL_NS);
    }

    /** It gives up once no seat has been gained for a while, or it could keep the round alive for ever. */
    private void lookLater(long leftNs) {
        int before = refilled;
        rpc.scheduler().after(Pauses.BACKGROUND_POLL_NS, () -> {
            if (requests > 0 && leftNs > 0) {
                if (!vacancies.isEmpty() && partners.values().stream().allMatch(each -> each.free || !each.answers)) {
                    idle.run();
                }
                surveyAgainIfStuck();
                vacancies
                        .values()
                        .forEach(vacancy -> vacancy.othersIfStalled(node -> willAnswer(node, vacancy))
                                .forEach(node -> wake(node).add(vacancy)));
                lookLater(
                        refilled > before || woken.isEmpty() ? Timeouts.USUAL_NS : leftNs - Pauses.BACKGROUND_POLL_NS);
                goOn();
            }
        });
    }

    /** A partner that was refilling too lists more by now, and the next round would first wait for any that has died. */
    private void surveyAgainIfStuck() {
        if (refilled > 0
                && partners.values().stream().allMatch(each -> each.free || each.isOverdue())
                && vacancies.values().stream()
                        .anyMatch(each -> each.isOpen() && each.fill().isNone())) {
            partners.values().forEach(each -> wake(each.node).outdated = !each.surveyedAgain);
        }
    }

    /** A swap ends all fills and claims, and may still name the lost seat. Its members are asked again, once a round. */
    void surveyAgain(CellState swapped) {
        if (replicas.fills().lacksSeatIn(swapped)) {
            overtaken = true;
            partnersIn(swapped).forEach(partner -> partner.outdated = !partner.surveyedAgain);
        }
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
        return overtaken || vacancies.values().stream().anyMatch(Vacancy::isOpen);
    }

    boolean gaveUpOn(int node) {
        Partner partner = partners.get(node);
        return partner != null && !partner.free;
    }

    private boolean willAnswer(int node, Vacancy vacancy) {
        Partner partner = partners.get(node);
        return partner != null && !partner.isOverdue() && partner.unclaimed.contains(vacancy);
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
        List<Partner> due = woken.stream().filter(Partner::isDue).toList();
        woken.forEach(partner -> partner.awake = false);
        woken.clear();
        requests += due.size();
        for (Partner partner : due) {
            partner.free = false;
            window.add(false, Timeouts.SHORT_NS, partner::askNext);
        }
        if (requests == 0) {
            done.run();
        }
    }

    private void listed(Integer partner, Survey.Listed listed, Survey asked) {
        long cell = listed.cell();
        Fills fills = replicas.fills().in(cell, listed.generation());
        Vacancy vacancy = vacancies.get(cell);
        if (replicas.fills().holdsSeat(cell, listed.generation(), listed.grantedBy())) {
            if (vacancy == null
                    && (listed.fills() > 0 || fills.of(replicas.node()).seated())) {
                // One of the two has missed a fill. If it is this node, the reply ends its hold.
                wake(partner).untold.add(new FillNews.OfCell(cell, fills));
            }
            return;
        }
        if (vacancy == null || vacancy.generation < listed.generation()) {
            vacancy = new Vacancy(cell, listed.generation());
            vacancies.put(cell, vacancy);
        }
        if (replicas.generation(cell) > vacancy.generation) {
            vacancy.close();
        }
        for (int node : vacancy.listedBy(partner, listed, asked)) {
            wake(node).add(vacancy);
        }
    }

    private void answered(Integer partner, Vacancy vacancy, AcceptorState answer) {
        CellState shown = answer.state();
        if (vacancy.isOpen() && shown != null && shown.generation() > vacancy.generation) {
            vacancy.close();
            surveyAgain(shown);
        }
        CellState state = vacancy.answeredBy(partner, answer);
        if (state == null) {
            return;
        }
        if (vacancy.isTrial()) {
            Vacancy claim = vacancy.inEarnest();
            vacancies.put(claim.cell, claim);
            claim.partners().forEach(node -> wake(node).add(claim));
        } else if (!getsPastSwaps(vacancy, state)) {
            return;
        } else if (seating.refill(state, vacancy.fill(), vacancy.answers())) {
            refilled++;
            var news = new FillNews.OfCell(state.cell(), replicas.fills().in(state));
            for (Partner each : partnersIn(state)) {
                each.untold.add(news);
            }
        }
        vacancy.close();
    }

    /**
     * Fills that took a swap's vote along would pile up behind it, until its decision ended them all at once. In an anchored
     * cell no swap's voter counts: the fill outlasts the swap, which may have been chosen with another disk's fill in it.
     */
    private boolean getsPastSwaps(Vacancy vacancy, CellState state) {
        List<Seat> left = vacancy.leaveOutVotersForSwaps(
                swapped -> state.isAnchored() || replicas.fills().lacksSeatIn(swapped));
        if (left == null) {
            return true;
        }
        vacancy.unheard().forEach(node -> wake(node).add(vacancy));
        closer.closeSlotAfter(state, left);
        return vacancy.hasQuorum();
    }

    private final class Partner {
        private final Integer node;
        private final Set<Vacancy> unclaimed = new LinkedHashSet<>(0);
        private final ArrayDeque<FillNews.OfCell> untold = new ArrayDeque<>(0);
        private boolean surveying;
        private boolean outdated;
        private boolean surveyedAgain;
        private boolean answers;
        private long sentNs;
        private long cursor;
        private boolean awake;
        private boolean sorted;
        private boolean asked;

        /** A reply has room for few large states, and the claims past them are sent in vain. */
        private int mostClaims = MAX_CELLS;

        /** False while it has a request, and for good once it is given up. */
        private boolean free = true;

        Partner(int node) {
            this.node = node;
        }

        void add(Vacancy vacancy) {
            unclaimed.add(vacancy);
            sorted = false;
        }

        private boolean hasClaims() {
            for (var each = unclaimed.iterator(); each.hasNext() && !each.next().isOpen(); ) {
                each.remove();
            }
            return !unclaimed.isEmpty();
        }

        /** Requests that were sent well after its own have been answered, or it has had time enough in any case. */
        boolean isOverdue() {
            return asked
                    && (newestAnsweredNs - sentNs > times.patienceNs(Pauses.BACKGROUND_POLL_NS)
                            || rpc.scheduler().nowNs() - sentNs >= times.patienceNs(3 * Pauses.BACKGROUND_POLL_NS));
        }

        boolean isDue() {
            return free && (surveying || outdated || hasClaims() || !untold.isEmpty());
        }

        void askNext(Runnable ended) {
            if (surveying) {
                survey(ended);
            } else if (hasClaims()) {
                claim(ended);
            } else if (!untold.isEmpty() || !outdated) {
                tell(ended);
            } else {
                outdated = false;
                surveyedAgain = true;
                survey(ended);
            }
        }

        private void survey(Runnable ended) {
            var survey = new Survey(
                    replicas.node(),
                    incarnation,
                    cursor,
                    Long.hashCode(rpc.scheduler().nowNs()),
                    isFirst);
            ask(Survey.METHOD, survey, ended, page -> {
                cursor = page.next();
                surveying = cursor != 0;
                page.cells().forEach(each -> listed(node, each, survey));
            });
        }

        private void claim(Runnable ended) {
            if (!sorted) {
                var all = new ArrayList<>(unclaimed);
                all.sort(ORDER);
                unclaimed.clear();
                unclaimed.addAll(all);
                sorted = true;
            }
            var first = new ArrayList<Vacancy>();
            var claims = new ArrayList<Claim.InCell>();
            for (var each = unclaimed.iterator(); each.hasNext() && first.size() < mostClaims; ) {
                Vacancy vacancy = each.next();
                if (vacancy.isOpen()) {
                    first.add(vacancy);
                    claims.add(vacancy.claimFor(node));
                }
            }
            ask(Claim.METHOD, new Claim(claims), ended, answers -> {
                replicas.lives().runs().learn(answers.runs());
                mostClaims = Math.min(MAX_CELLS, 2 * answers.each().size() + 1);
                for (int i = 0; i < Math.min(first.size(), answers.each().size()); i++) {
                    unclaimed.remove(first.get(i));
                    answered(node, first.get(i), answers.each().get(i));
                }
            });
        }

        private void tell(Runnable ended) {
            var cells = new ArrayList<FillNews.OfCell>();
            while (cells.size() < MAX_CELLS && !untold.isEmpty()) {
                cells.add(untold.remove());
            }
            // Partners must not count on a row that a crash could still take.
            store.whenDurable(() -> ask(FillNews.METHOD, new FillNews(cells), ended, more -> more.tell(replicas)));
        }

        private <Q extends Writable, R extends Writable> void ask(
                Method<Q, R> method, Q request, Runnable ended, Consumer<R> then) {
            sentNs = rpc.scheduler().nowNs();
            asked = true;
            long timeoutNs = times.patienceNs(Timeouts.USUAL_NS);
            rpc.askSparingly(node, method, Priority.CLIENT, request, 2 * times.lateByNs(), timeoutNs, reply -> {
                answers = reply != null;
                if (reply == null) {
                    // While others answer it stays in the round, since the next would begin with a whole survey.
                    free = newestAnsweredNs - sentNs > Pauses.BACKGROUND_POLL_NS;

                } else {
                    free = true;
                    asked = false;
                    newestAnsweredNs += Math.max(0, sentNs - newestAnsweredNs);

                    onAnswer.run();
                    then.accept(reply);
                }
                // It keeps its place. On a busy machine its own loop makes answers late, and a pause would not help
                // that.
                if (isDue()) {
                    free = false;
                    askNext(ended);
                } else {
                    ended.run();
                    requests--;
                }
                goOn();
            });
        }
    }
}
