package dev.tidepool.repair.batch;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps that wait for one node. One batch is under way at a time, so the slower the node, the fuller its batches. */
final class Link {
    /** A few groups of cells. */
    private static final int ROOMY_STEPS = 256;

    /** Steps past this are refused. Those that nobody needs any more count until the next batch. */
    private static final int MAX_STEPS = 4 * ROOMY_STEPS;

    /** After a miss a batch is one datagram, since it is lost with any of its parts. */
    private static final int LEAST_BYTES = 1_000;

    /**
     * In a large cluster a link has too few batches to learn that its node is late, so it also waits one part in this many
     * of what the node's observers would.
     */
    private static final int HEARTBEAT_PATIENCE_PARTS = 12;

    /** On busy cores an answer is more often late than lost, and a repeat would add to the queue that delays it. */
    private static final long BUSY_PATIENCE_NS = 700 * Scheduler.MS;

    /** A node that was given up is tried until nobody has asked after it for this long. */
    private static final long FORGET_NS = 30 * Scheduler.SECOND;

    private static final long CREST_LOOK_NS = 50 * Scheduler.MS;

    private final int node;
    private final Links links;
    private final Scheduler scheduler;
    private final ArrayDeque<Entry> urgent = new ArrayDeque<>(0);
    private final ArrayDeque<Entry> waiting = new ArrayDeque<>(0);
    private final HintedHandoff hints = new HintedHandoff();
    private Backoff backoff = new Backoff();

    /** Set while a batch is awaited, or the node is left alone. */
    private Scheduler.@Nullable Timer timer;

    private @Nullable Flight awaited;
    private int mostBytes = StepBatch.MAX_BYTES;
    private long wantedAtNs;
    private boolean someStepTakesNoRest;

    /** A miss is otherwise forgotten once its steps are given up, and their next try would pick the same node. */
    private long avoidedUntilNs;

    /** The third node that brought the last answer, if it did not come directly. */
    private @Nullable Integer relay;

    /** One node's part in a call. */
    private static final class Entry {
        final StepCall call;
        final boolean isBrief;
        boolean settled;

        Entry(StepCall call, boolean isBrief) {
            this.call = call;
            this.isBrief = isBrief;
        }
    }

    Link(int node, Links links) {
        this.node = node;
        this.links = links;
        scheduler = links.rpc.scheduler();
        avoidedUntilNs = scheduler.nowNs();
    }

    boolean hasRoom(boolean forUrgent) {
        wantedAtNs = scheduler.nowNs();
        sendWhenFree();
        return takesSteps() && isUnder(ROOMY_STEPS, forUrgent ? urgent : waiting);
    }

    private boolean isUnder(int steps, ArrayDeque<Entry> line) {
        return line.size() < steps || line.size() < steps * links.groupScale();
    }

    boolean isSlow() {
        return avoidedUntilNs - scheduler.nowNs() > 0
                || (links.health.pacer().isPressed() ? backoff.hasMissed() : backoff.isSlow());
    }

    /** A dead or slow member holds up no cell whose quorum has answered. */
    boolean holdsUpACell(boolean onlyUrgent) {
        return awaited != null
                && awaited.entries.stream()
                        .anyMatch(entry -> entry.call.isAwaited() && (entry.call.urgent || !onlyUrgent));
    }

    boolean hasUrgentSteps() {
        return !urgent.isEmpty();
    }

    boolean isLate() {
        return backoff.lastTookNs >= Timeouts.PROMPT_NS
                || (awaited != null && scheduler.nowNs() - awaited.sentNs >= Timeouts.PROMPT_NS);
    }

    boolean hasGivenUp() {
        return backoff.hasGivenUp();
    }

    /** Returns false if the node is not worth asking. The call then hears nothing from it. */
    boolean add(StepCall call) {
        wantedAtNs = scheduler.nowNs();
        boolean taken = takesSteps() && isUnder(MAX_STEPS, lineOf(call));
        if (taken) {
            someStepTakesNoRest |= call.takesNoRest;
            lineOf(call).add(new Entry(call, call.hasBriefForm()));
        } else {
            remember(call);
        }
        if (taken && awaited == null && mustHurry()) {
            pause(0);
        }
        sendWhenFree();
        return taken;
    }

    /** For a node that has started anew, of which the past says nothing. */
    void reset() {
        avoidedUntilNs = scheduler.nowNs();
        backoff = new Backoff();
        if (awaited == null) {
            pause(0);
        }
    }

    /** All drivers hear of a return at once, and the node may have been silent because they swamped it. */
    void healthChanged() {
        if (awaited != null && !links.isUp(node)) {
            awaited.missed(); // Its cells can turn to another newcomer now.
        } else if (timer == null && backoff.hasGivenUp() && links.isUp(node)) {
            pause(links.rpc.random().nextLong(backoff.patienceNs(links.rpc.random())));
        }
    }

    /** Returns whether it sent a batch whose answer can be expected soon. */
    boolean send() {
        if (timer != null) {
            return false;
        }
        if (!links.isUp(node)) {
            giveUp();
            // From behind a cut every node looks absent, and none of them will compare.
            if (!links.health.cutOff()) {
                hints.nodeIsAbsent(scheduler.nowNs());
            }
            pause(hints.isEmpty() ? 0 : RetryPauses.LONGEST_NS);
            return false;
        }
        // The swaps that are under way when a wave begins would take a tenth of its cores.
        if (urgent.isEmpty() && links.health.pacer().isAtCrest()) {
            pause(CREST_LOOK_NS);
            return false;
        }
        List<Entry> entries = nextBatch();
        if (entries.isEmpty() && scheduler.nowNs() - wantedAtNs >= FORGET_NS) {
            backoff.forgetMisses();
        }
        if (entries.isEmpty() && !backoff.hasGivenUp()) {
            backoff.forgetMisses();
            return false;
        }
        var flight = new Flight(entries);
        awaited = flight;
        long patienceNs = backoff.patienceNs(links.rpc.random())
                + links.health.extraPatienceNs(node) / HEARTBEAT_PATIENCE_PARTS
                + 2 * links.health.load().lateNs();
        timer = scheduler.after(patienceNs, links.health.load().lacksCores() ? flight::late : flight::missed);
        return !isSlow();
    }

    /** A cut must keep a node neither from a quorum that needs it, nor from the news of a swap. */
    private @Nullable Integer thirdNode() {
        if (!links.mayRelay() || !links.isCalm(node)) {
            return null;
        }
        return relay == null && backoff.hasGivenUp() ? links.thirdNodeFor(node) : relay;
    }

    private ArrayDeque<Entry> lineOf(StepCall call) {
        return call.urgent ? urgent : waiting;
    }

    /**
     * An answer is also late if the node is far, was paused or has a slow disk. A rest helps only one that is swamped, and
     * can outlast a cell whose members are dying.
     */
    private boolean mustHurry() {
        return links.health.pacer().isPressed()
                || (someStepTakesNoRest && !links.health.pacer().isInStorm())
                || (!urgent.isEmpty() && !links.rpc.congestion().isSwamped(node));
    }

    private boolean takesSteps() {
        return !backoff.hasGivenUp() && links.isUp(node);
    }

    private List<Entry> nextBatch() {
        var entries = new ArrayList<Entry>();
        for (int bytes = 0; bytes < mostBytes && entries.size() < StepBatch.MAX_STEPS; ) {
            Entry entry = !urgent.isEmpty() ? urgent.remove() : !waiting.isEmpty() ? waiting.remove() : nextHint();
            if (entry == null) {
                break;
            }
            if (!entry.settled && entry.call.isWanted()) {
                entries.add(entry);
                bytes += entry.call.bytes(entry.isBrief);
            }
        }
        someStepTakesNoRest &= !waiting.isEmpty();
        return entries;
    }

    private @Nullable Entry nextHint() {
        while (!hints.isEmpty()) {
            CellState state = links.replicas.state(hints.take());
            if (state != null) {
                return new Entry(new StepCall(new Step.InstallState(state), false, (by, answer) -> {}), false);
            }
        }
        return null;
    }

    private void remember(StepCall call) {
        if (call.step(false) instanceof Step.InstallState install) {
            hints.add(install.state().cell(), scheduler.nowNs());
        }
    }

    private List<Entry> bothLines() {
        var entries = new ArrayList<>(urgent);
        entries.addAll(waiting);
        return entries;
    }

    private void giveUp() {
        List<Entry> entries = bothLines();
        urgent.clear();
        waiting.clear();
        entries.forEach(entry -> settle(entry, null));
    }

    private void settle(Entry entry, Step.@Nullable Answer answer) {
        if (!entry.settled) {
            entry.settled = true;
            if (entry.isBrief && Step.Answer.REFUSED.equals(answer)) {
                lineOf(entry.call).add(new Entry(entry.call, false));
                return;
            }
            if (answer == null) {
                remember(entry.call);
            }
            entry.call.heard(node, answer);
        }
    }

    private void pause(long pauseNs) {
        if (timer != null) {
            timer.cancel();
        }
        timer = pauseNs == 0 ? null : scheduler.after(pauseNs, () -> pause(0));
        sendWhenFree();
    }

    private void sendWhenFree() {
        boolean hasSteps = !urgent.isEmpty() || !waiting.isEmpty() || !hints.isEmpty();
        if (timer == null && (hasSteps || (backoff.hasGivenUp() && links.isUp(node)))) {
            links.ready(this);
        }
    }

    /** One batch, sent once, so that its answer tells how long the node takes. */
    private final class Flight implements Rpc.Listener<StepBatch.Answers> {
        private final List<Entry> entries;
        private final long sentNs = scheduler.nowNs();
        private final Rpc.Exchange<StepBatch, StepBatch.Answers> exchange;
        private final boolean leftSteps = !urgent.isEmpty() || !waiting.isEmpty();
        private Runnable closeDetour = () -> {};

        Flight(List<Entry> entries) {
            this.entries = entries;
            var steps = new ArrayList<Step>(entries.size());
            entries.forEach(entry -> steps.add(entry.call.step(entry.isBrief)));
            exchange = links.rpc.open(StepBatch.METHOD, links.health.pacer().priority(), this);
            var batch = new StepBatch(steps);
            if (node == links.self()) {
                scheduler.soon(() -> links.own.takeOwn(batch, reply -> answered(node, reply)));
            } else {
                exchange.send(List.of(node), batch);
            }
            Integer third = thirdNode();
            if (third != null) {
                var detour = links.rpc.open(Relay.STEPS, Priority.BACKGROUND, this);
                detour.send(List.of(third), new Relay.Parcel<>(node, batch));
                closeDetour = detour::close;
                scheduler.after(Relay.LONGEST_NS, closeDetour);
            }
        }

        @Override
        public void busy(int from, long retryAfterNs) {
            links.waves.heardOfStorm(retryAfterNs);
        }

        @Override
        public void answered(int from, StepBatch.Answers reply) {
            List<Step.Answer> answers = reply.answers();
            exchange.close();
            closeDetour.run();
            relay = from == node ? null : from;
            avoidedUntilNs = scheduler.nowNs();

            links.health.pacer().answeredAfter(scheduler.nowNs() - sentNs);
            long pauseNs = backoff.answered(scheduler.nowNs() - sentNs, links.rpc.random());
            mostBytes = Math.min(2 * mostBytes, StepBatch.MAX_BYTES);
            for (int i = 0; i < Math.min(answers.size(), entries.size()); i++) {
                settle(entries.get(i), answers.get(i));
            }
            if (awaited == this) {
                putBack();
                end(mustHurry() ? 0 : pauseNs);
            } else {
                sendWhenFree();
            }
        }

        /** Its cells turn to their other members, but the batch is not yet sent again. */
        private void late() {
            timer = scheduler.after(BUSY_PATIENCE_NS, this::missed);
            entries.forEach(entry -> entry.call.overdue());
            bothLines().forEach(entry -> entry.call.overdue());
        }

        private void missed() {
            scheduler.after(Backoff.LONGEST_NS, exchange::close); // A late answer is as good as any.

            avoidedUntilNs = scheduler.nowNs() + RetryPauses.LONGEST_NS;

            backoff.missed(scheduler.nowNs() - sentNs);
            mostBytes = links.health.load().lacksCores() ? mostBytes : LEAST_BYTES;
            relay = null;
            putBack();
            if (backoff.hasGivenUp()) {
                giveUp();
            }
            bothLines().stream().filter(entry -> !entry.settled).forEach(entry -> entry.call.overdue());
            end(0);
        }

        private void putBack() {
            for (int i = entries.size() - 1; i >= 0; i--) {
                if (!entries.get(i).settled) {
                    lineOf(entries.get(i).call).addFirst(entries.get(i));
                }
            }
        }

        private void end(long pauseNs) {
            awaited = null;
            pause(pauseNs);
            links.ended(Link.this, leftSteps && !backoff.hasMissed());
        }
    }
}
