package dev.tidepool.cell;

import dev.tidepool.env.Invariant;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The value that one slot decides. */
public record Batch(List<Command> commands) implements Writable {
    public static final Batch EMPTY = new Batch(List.of());

    /** The only value that ballot 0 ever carries. */
    public static final Batch TAKEOVER = new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Takeover())));

    /** It changes nothing and leaves no receipt, and every release reads it and passes it on. */
    private static final Command OVERRIDE = new Command(Command.ANONYMOUS, 0, Transaction.REFUSAL);

    /** A value that only fills its slot. */
    public static final Batch NOTHING = new Batch(List.of(OVERRIDE));

    private static final Command ANCHOR = new Command(Command.ANONYMOUS, 0, new Action.Anchor());

    /**
     * These commands as the value for the slot after this state. A switchover becomes the secondary's promote and its
     * attach, or else a refusal. That is exact, since a value is applied to no state but this one.
     */
    public static Batch proposing(CellState before, List<Command> commands) {
        var spelled = new ArrayList<Command>(commands.size());
        for (Command command : commands) {
            if (!(command.action() instanceof Action.Switchover switchover)) {
                spelled.add(command);
                continue;
            }
            CellState soFar = new Batch(spelled).applyTo(before);
            Result result = switchover.applyTo(soFar).result();
            Action last = Transaction.REFUSAL;
            if (result.verdict() == Verdict.OK
                    && isNew(command, before.receipts(), soFar.receipts().recent())) {
                String secondary = result.record().primary();
                spelled.add(new Command(Command.ANONYMOUS, 0, new Action.Promote(secondary, switchover.epoch())));
                last = new Action.Attach(
                        /* server= */ secondary, switchover.epoch() + 1, /* secondary= */ switchover.server());
            }
            spelled.add(new Command(command.id(), command.stamp(), last));
        }
        return new Batch(spelled);
    }

    public static Batch read(WireReader in) {
        return new Batch(in.list(Command::read));
    }

    /** Those whose bars decide whether a member may vote for the value. */
    public List<String> servers() {
        var servers = new LinkedHashSet<String>();
        for (Command command : commands) {
            if (command.action() instanceof Action.Attach attach) {
                servers.addAll(List.of(attach.server(), attach.secondary()));
            } else if (command.action() instanceof Action.Promote promote) {
                servers.add(promote.server());
            }
        }
        return List.copyOf(servers);
    }

    @Override
    public void write(WireWriter out) {
        int count = commands.size();
        out.varint(count);
        for (int i = 0; i < count; i++) {
            commands.get(i).write(out);
        }
    }

    /** The same value, which also anchors the cell. */
    public Batch anchoring() {
        var more = new ArrayList<>(commands);
        more.add(0, ANCHOR);
        return new Batch(more);
    }

    /** A value with the same effect, which no bar stops. It is for one that may have been decided already. */
    public Batch overridingVeto() {
        var marked = new ArrayList<>(withoutOverride().commands);
        marked.add(OVERRIDE);
        return new Batch(marked);
    }

    /** The value that this one was made of, if it overrides a veto. */
    public Batch withoutOverride() {
        return overridesVeto() ? new Batch(commands.subList(0, commands.size() - 1)) : this;
    }

    public boolean overridesVeto() {
        return !commands.isEmpty() && commands.get(commands.size() - 1).equals(OVERRIDE);
    }

    /** The seats that it gives a cell of this generation, or null if it is no swap. */
    public @Nullable Membership seatsAfter(long generation) {
        Action.Reseat swap = swapAfter(generation);
        return swap == null ? null : swap.next();
    }

    /** The action that ends this generation, if any. */
    public Action.@Nullable Reseat swapAfter(long generation) {
        for (int i = 0; i < commands.size(); i++) {
            if (commands.get(i).action() instanceof Action.Reseat reseat
                    && reseat.next().generation() == generation + 1) {
                return reseat;
            }
        }
        return null;
    }

    /** Whether the two differ at most in the lives that their swaps name. */
    public boolean isSameAs(Batch other) {
        return withoutLives().equals(other.withoutLives());
    }

    private Batch withoutLives() {
        for (Command command : commands) {
            if (command.action() instanceof Action.Reseat swap) {
                return replacing(swap, new Action.Reseat(swap.next()));
            }
        }
        return this;
    }

    /** The same value with another form of its swap. */
    public Batch replacing(Action.Reseat swap, Action.Reseat by) {
        var changed = new ArrayList<>(commands);
        changed.replaceAll(each -> each.action().equals(swap) ? new Command(each.id(), each.stamp(), by) : each);
        return new Batch(changed);
    }

    /** The state of the next slot. Commands that were, or may have been, applied before are skipped. */
    public CellState applyTo(CellState before) {
        CellState state = before;
        var added = new ArrayList<Receipts.Receipt>(commands.size());
        for (Command command : commands) {
            if (command.id() == Command.ANONYMOUS) {
                state = command.action().applyTo(state).state();
            } else if (isNew(command, before.receipts(), added)) {
                Effect effect = command.action().applyTo(state);
                state = effect.state();
                added.add(new Receipts.Receipt(command.id(), command.stamp(), effect.result()));
            }
        }
        if (state.isAnchored() && !before.isAnchored()) {
            // A swap in this slot was decided by the old rules, wherever it stands among the commands.
            state = state.anchoredSince(state.generation());
        }
        CellState after = state.inNextSlot(before.receipts().with(added));
        Invariant.check(after.slot() == before.slot() + 1, "a decided slot is not the next one");
        Invariant.check(
                after.canFollow(before), "a decision took back an epoch, a generation, a deletion or the anchoring");
        Invariant.check(
                after.record().epoch() != before.record().epoch() || Objects.equals(after.record(), before.record()),
                "an epoch has two records");
        Invariant.check(
                after.generation() != before.generation() || Objects.equals(after.membership(), before.membership()),
                "a generation has two sets of seats");
        Invariant.check(
                after.receipts().horizon() >= before.receipts().horizon(), "a dropped request could be applied again");
        Invariant.check(!before.deleted() || after.keys().equals(before.keys()), "a deleted volume is written");
        return after;
    }

    private static boolean isNew(Command command, Receipts earlier, List<Receipts.Receipt> inThisSlot) {
        for (int i = 0; i < inThisSlot.size(); i++) {
            if (inThisSlot.get(i).id() == command.id()) {
                return false;
            }
        }
        return !earlier.mayHaveDropped(command.stamp()) && earlier.find(command.id()) == null;
    }
}
