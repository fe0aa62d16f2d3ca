package dev.tidepool.sim.check;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.SwapLives;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Request;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Report;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.batch.Step;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import dev.tidepool.watch.NoticedVote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The one true sequence of each cell's states, to which every decision, replica and answer is held. */
public final class Chronicle {
    private final World world;
    private final Scrutineer scrutineer;
    private final Set<Long> calls = new HashSet<>();
    private final Set<Long> cancelled = new HashSet<>();
    private final Map<Long, Life> cells = new LinkedHashMap<>();
    private final Set<Action> applied = new HashSet<>();
    private final Set<Action> ruledOut = new HashSet<>();
    private final Map<Long, Object> requestsByKey = new HashMap<>();
    private final Map<Integer, Replicas> members = new HashMap<>();
    private final List<Listener> listeners = new ArrayList<>();

    /** Hears of each slot at the moment of its deciding vote. */
    public interface Listener {
        void decided(CellState before, Batch value, CellState after);
    }

    private static final class Life {
        final List<CellState> states = new ArrayList<>();
        final List<Batch> values = new ArrayList<>();
        final Map<Long, Result> firstResults = new HashMap<>();

        /** The lives in each form of a swap that a quorum has chosen. */
        final Map<Long, List<Boots>> namedByGeneration = new HashMap<>();
    }

    public Chronicle(World world) {
        this.world = world;
        scrutineer = new Scrutineer(world, new Members(), this::stepsIn, this::elected);
        world.wires.watch(scrutineer);
        world.wires.watch(this::watchCalls);
        world.wires.onDecision(this::announced);
    }

    public void listen(Listener listener) {
        listeners.add(listener);
    }

    public void watch(Replicas replicas) {
        members.put(replicas.node(), replicas);
        // The index hears of a swap while the member still has its vote for it.
        replicas.index().watch((cell, before, after) -> {
            Vote vote = before == null
                    ? null
                    : replicas.pledge(cell, before.slot() + 1).vote();
            if (vote != null) {
                scrutineer.held(
                        replicas.node(), new Accept(cell, before.slot() + 1, vote, null), replicas.standing(before));
            }
        });
        replicas.listen((before, after) -> {
            witness(after.state(), "node " + replicas.node());
            checkLastingLife(replicas, before.state(), after.state());
        });
    }

    /** The forms of a swap may differ in their lives, but each must name every life that counts on after it. */
    private void checkLastingLife(Replicas replicas, @Nullable CellState old, CellState state) {
        ReplicaRow row = replicas.row(state.cell());
        Seat seat = row == null ? null : row.seat();
        if (old == null
                || seat == null
                || !old.membership().seats().contains(seat)
                || !replicas.standing(row).isProven()) {
            return;
        }
        Boots known = replicas.bootsIn(row);
        if (known.fills().of(seat.node()).isNone()
                && replicas.trust().standing(seat.incarnation()).isProven()) {
            return; // It needs no proof, though it may have drawn a boot before its vouch.
        }
        boolean isVouched = replicas.trust()
                .standing(known.fills().asClaimed(seat).incarnation())
                .isProven();
        Boots lasting = isVouched ? new Boots(List.of(), known.fills()) : known;
        for (long generation = old.generation() + 1; generation <= state.generation(); generation++) {
            world.reach("lives: one outlived a swap");
            for (Boots named : cells.get(state.cell()).namedByGeneration.get(generation)) {
                Violation.unless(
                        !lasting.lifeOf(seat).isAfter(named.lifeOf(seat)),
                        "%s counts on as %s after a swap that names only %s",
                        seat,
                        lasting,
                        named);
            }
        }
    }

    private static Batch withoutLives(Batch value, long generation) {
        Action.Reseat swap = value.swapAfter(generation);
        return swap == null ? value : value.replacing(swap, new Action.Reseat(swap.next()));
    }

    /** Someone takes this state for decided. */
    public void witness(CellState state, String who) {
        Life life = cells.computeIfAbsent(state.cell(), cell -> new Life());
        if (life.states.isEmpty() && state.slot() == 0) {
            life.states.add(state);
        }
        if (state.slot() > 0 && state.slot() == life.states.size()) {
            CellState before = life.states.get(life.states.size() - 1);
            scrutineer.countOwnVotes(state.cell(), state.slot(), value -> isShownBy(value.applyTo(before), state));
        }
        Violation.unless(state.slot() < life.states.size(), "%s has a state that nobody decided: %s", who, state);
        CellState truth = life.states.get((int) state.slot());
        if (state.isOutline()) {
            world.reach("an answer from an outline");
        }
        Violation.unless(
                state.isOutline() ? truth.outline().isSameAs(state.outline()) : truth.isSameAs(state),
                "two states for one slot: %s has %s, not %s",
                who,
                state,
                truth);
    }

    private static boolean isShownBy(CellState after, CellState shown) {
        return shown.isOutline() ? after.outline().isSameAs(shown) : after.isSameAs(shown);
    }

    /** Every state of the cell so far, by slot. */
    public List<CellState> states(long cell) {
        return cells.get(cell).states;
    }

    /** With each swap spelled out from the true state before it. */
    public List<Step> stepsIn(Wires.Packet packet) {
        return packet.steps().stream()
                .map(step -> step instanceof Step.AskChange ask ? spellOut(ask) : step)
                .toList();
    }

    private Step spellOut(Step.AskChange ask) {
        List<CellState> states = states(ask.change().cell());
        long slot = ask.change().slot();
        Accept accept = slot <= states.size() ? ask.rebuild(states.get((int) slot - 1)) : null;
        Violation.unless(accept != null, "a swap follows from no decided state: %s", ask);
        return new Step.AskVote(accept);
    }

    public CellState newest(long cell) {
        List<CellState> states = states(cell);
        return states.get(states.size() - 1);
    }

    public List<CellState> newestOfAll() {
        return cells.keySet().stream().map(this::newest).toList();
    }

    /** A client was told that this action, which no other request shares, took effect. */
    void confirm(Action action) {
        Violation.unless(applied.contains(action), "acknowledged but never applied: %s", action);
    }

    /** A client was told that this action, which no other request shares, has no effect and never will. */
    void ruleOut(Action action) {
        Violation.unless(!applied.contains(action), "applied, but said not to be: %s", action);
        ruledOut.add(action);
    }

    /** A try that met a veto is proposed as a refusal, which shows neither what was asked nor that it had a key. */
    public void noteKey(Request.Key key, Object request) {
        key.spellings().forEach(id -> requestsByKey.put(id, request));
    }

    private final class Members implements Scrutineer.Standings {
        @Override
        public Standing of(int node, long cell) {
            ReplicaRow row = rowOf(node, cell);
            return row == null ? Standing.VOID : members.get(node).standing(row);
        }

        @Override
        public Poll.@Nullable Lives livesIn(int node, NoticedVote vote) {
            ReplicaRow row = rowOf(node, vote.cell());
            if (row == null || row.seat() == null) {
                return null;
            }
            Boots known = members.get(node).bootsIn(row);
            return row.isAnchored() && known.digestOf(row.seats()) == vote.lives()
                    ? new Poll.Lives(row.seat(), known)
                    : null;
        }

        private @Nullable ReplicaRow rowOf(int node, long cell) {
            return members.containsKey(node) ? members.get(node).row(cell) : null;
        }
    }

    void elected(Decision decision) {
        Life life = cells.get(decision.cell());
        if (life != null && decision.slot() < life.states.size()) {
            world.reach("slot: decided again by another driver");
        }
        decided(decision);
    }

    private void watchCalls(Wires.Packet packet) {
        if (packet.asks(Lead.TRY) || packet.asks(Lead.QUESTION)) {
            calls.add(packet.exchange());
        } else if (!packet.isRequest() && calls.contains(packet.exchange())) {
            packet.answerBody()
                    .map(Lead.TRY.reply())
                    .map(Report::state)
                    .ifPresent(state -> witness(state, "leader " + packet.from()));
        }
        if (packet.asks(Lead.TRY)) {
            Lead.TRY.request().apply(packet.requestBody()).items().stream()
                    .filter(item -> item.kind() == Item.Kind.CANCEL)
                    .forEach(item -> cancelled.add(item.request().key().id()));
        }
    }

    private void announced(Decision decision) {
        if (decision.slot() == states(decision.cell()).size()) {
            scrutineer.countOwnVotes(decision.cell(), decision.slot(), decision.value()::equals);
        }
        Violation.unless(
                decision.slot() < states(decision.cell()).size(), "announced without a quorum of votes: %s", decision);
        decided(decision);
    }

    private void decided(Decision decision) {
        Life life = cells.get(decision.cell());
        int slot = (int) decision.slot();
        Violation.unless(life != null && slot <= life.states.size(), "a slot was skipped: %s", decision);
        long generation = life.states.get(slot - 1).generation();
        if (decision.value().swapAfter(generation) != null) {
            Boots named = SwapLives.namedBy(decision.value().applyTo(life.states.get(slot - 1)));
            life.namedByGeneration
                    .computeIfAbsent(generation + 1, first -> new ArrayList<>())
                    .add(named);
        }
        if (slot < life.states.size()) {
            Batch first = life.values.get(slot - 1);
            Violation.unless(
                    marked(withoutLives(first, generation)).equals(marked(withoutLives(decision.value(), generation))),
                    "two values for one slot: %s, then %s",
                    first,
                    decision);
            return;
        }
        CellState before = life.states.get(slot - 1);
        CellState after = decision.value().applyTo(before);
        world.trace.note("DECIDED %s", decision);
        life.values.add(decision.value());
        life.states.add(after);
        world.reach(decision.value().equals(Batch.TAKEOVER) ? "slot: takeover" : "slot: ordinary");
        if (decision.value().overridesVeto()) {
            world.reach("slot: a veto was overridden");
        }
        if (after.generation() > before.generation()) {
            world.reach("slot: new seats");
        }
        // Two tries of a key can share a slot, one of them as a refusal. The receipts show if both were applied.
        var ids = new HashSet<Long>();
        for (Command command : decision.value().commands()) {
            if (command.id() != Command.ANONYMOUS && ids.add(command.id())) {
                checkOnce(life, command, before, after);
            }
        }
        listeners.forEach(listener -> listener.decided(before, decision.value(), after));
    }

    /** The mark changes no state, which {@link #witness} checks. */
    private static Batch marked(Batch value) {
        return value.overridesVeto() ? value : value.overridingVeto();
    }

    private void checkOnce(Life life, Command command, CellState before, CellState after) {
        long gained = receipts(after, command) - receipts(before, command);
        if (gained <= 0) {
            return;
        }
        Result result = after.receipts().find(command.id());
        Result first = life.firstResults.putIfAbsent(command.id(), result);
        // A promote whose receipt was dropped runs again, and must end as it did.
        boolean promote = requestsByKey.getOrDefault(command.id(), command.action()) instanceof Action.Promote;
        // So does a vetoed change with no key, whose caller has yet to hear of it.
        boolean vetoed = command.action().equals(Transaction.REFUSAL) && !requestsByKey.containsKey(command.id());
        // A cancellation changes nothing, and nobody waits for its result.
        boolean cancels = command.action().equals(Transaction.REFUSAL) && cancelled.contains(command.id());
        boolean once = first == null || cancels || ((promote || vetoed) && endAlike(first, result));
        Violation.unless(gained == 1 && once, "applied twice: %s", command);
        if (result.verdict() == Verdict.OK) {
            Violation.unless(!ruledOut.contains(command.action()), "said not to be applied, then was: %s", command);
            applied.add(command.action());
        }
    }

    /** Whether two tries got the same grant, or were both refused. */
    static boolean endAlike(Result first, Result later) {
        return first.equals(later) || (first.verdict() != Verdict.OK && later.verdict() != Verdict.OK);
    }

    private static long receipts(CellState state, Command command) {
        int count = 0;
        for (Receipts.Receipt receipt : state.receipts().recent()) {
            count += receipt.id() == command.id() ? 1 : 0;
        }
        return count;
    }
}
