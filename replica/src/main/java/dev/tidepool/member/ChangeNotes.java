package dev.tidepool.member;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Asker;
import dev.tidepool.env.Origin;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Responder;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes of volumes' records that this member has lately voted for or learned, until its process writes them down.
 * Only a vote shows when a change was asked for and by whom, and only a decided state shows that it was made.
 */
public final class ChangeNotes implements Replicas.Listener {
    private Deque<Note> notes = new ArrayDeque<>();
    private LongSupplier clock = () -> 0;

    /** A node that nobody takes notes from still makes a few, so that a drill compiles the code of a real one. */
    private int capacity = 16;

    private long dropped;

    /** What a change was. It is unknown to a member that skipped a slot, or if one slot held several. */
    public enum Kind {
        CREATE,
        PROMOTE,
        ATTACH,
        SWITCHOVER,
        DELETE,
        UNKNOWN
    }

    /**
     * One change.
     *
     * @param record after it; null in a vote for a deletion
     * @param asker of a vote or a creation; null for any other decided state
     */
    public record Note(
            long atNs,
            String volume,
            long cell,
            long slot,
            Kind kind,
            @Nullable VolumeRecord record,
            @Nullable Asker asker) {
        /** Nobody votes on a creation. */
        public boolean decided() {
            return asker == null || kind == Kind.CREATE;
        }
    }

    /** Past {@code most} notes, the oldest are dropped. */
    public void keep(int most, Scheduler scheduler) {
        capacity = most;
        clock = scheduler::nowNs;
    }

    public Collection<Note> take() {
        Collection<Note> taken = notes;
        notes = new ArrayDeque<>();
        return taken;
    }

    public boolean isHalfFull() {
        return notes.size() >= capacity / 2;
    }

    /** Since the start. */
    public long dropped() {
        return dropped;
    }

    /** A leader names who asked for each command. Otherwise the sender did, and with neither there is no note. */
    void voted(ReplicaRow row, Batch value, List<Asker> named, @Nullable Origin sender) {
        // Only a leader may say who asked. A server could put its own change down to another.
        boolean believesNames = sender == null || sender.claims() == null;
        for (int i = 0; i < value.commands().size(); i++) {
            Action action = value.commands().get(i).action();
            if (action instanceof Transaction) {
                continue;
            }
            if (believesNames && i < named.size()) {
                voted(row, action, named.get(i));
            } else if (sender != null) {
                voted(row, action, Asker.of(sender));
            }
        }
    }

    private void voted(ReplicaRow row, Action action, Asker asker) {
        if (action instanceof Action.Takeover) {
            String secondary = Objects.toString(row.secondary(), "");
            voted(row, Kind.PROMOTE, new VolumeRecord(row.epoch() + 1, secondary, null), asker);
        } else if (action instanceof Action.Promote promote) {
            voted(row, Kind.PROMOTE, new VolumeRecord(promote.epoch() + 1, promote.server(), null), asker);
        } else if (action instanceof Action.Attach attach) {
            voted(row, Kind.ATTACH, new VolumeRecord(attach.epoch() + 1, attach.server(), attach.secondary()), asker);
        } else if (action instanceof Action.Delete) {
            voted(row, Kind.DELETE, null, asker);
        }
    }

    private void voted(ReplicaRow row, Kind kind, @Nullable VolumeRecord record, Asker asker) {
        add(new Note(clock.getAsLong(), row.name(), row.cell(), row.slot() + 1, kind, record, asker));
    }

    /** Names the creator, if the install that has just been made was news of a creation. */
    void installedBy(long cell, Responder<?> asker) {
        Note last = notes.peekLast();
        if (last != null && last.cell() == cell && last.kind() == Kind.CREATE && last.asker() == null) {
            notes.removeLast();
            add(new Note(last.atNs(), last.volume(), cell, last.slot(), Kind.CREATE, last.record(), Asker.of(asker)));
        }
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        boolean changed = old == null
                ? state.slot() == 0
                : old.record().epoch() != state.record().epoch() || old.deleted() != state.deleted();
        // No quorum has decided what a sealed state says.
        if (changed && !state.isSystem() && !state.membership().isSealed()) {
            Kind kind = old == null ? Kind.CREATE : state.deleted() ? Kind.DELETE : kindOf(old, state);
            add(new Note(clock.getAsLong(), state.name(), state.cell(), state.slot(), kind, state.record(), null));
        }
    }

    private static Kind kindOf(CellState old, CellState state) {
        VolumeRecord was = old.record();
        VolumeRecord now = state.record();
        if (now.secondary() == null) {
            return Kind.PROMOTE;
        }
        if (now.epoch() == was.epoch() + 1) {
            return Kind.ATTACH;
        }
        boolean swapped =
                was.isSecondary(now.primary(), now.epoch() - 2) && was.primary().equals(now.secondary());
        return swapped && state.slot() == old.slot() + 1 ? Kind.SWITCHOVER : Kind.UNKNOWN;
    }

    private void add(Note note) {
        if (notes.size() == capacity) {
            notes.remove();
            dropped++;
        }
        notes.add(note);
    }
}
