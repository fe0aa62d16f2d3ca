package dev.tidepool.member;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.RecordNote;
import dev.tidepool.cell.RecordNote.Kind;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Asker;
import dev.tidepool.env.Origin;
import dev.tidepool.env.Scheduler;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest changes of volumes' records that this member has voted for or learned since its start, by number. The
 * history's files and the fleet's feed both read them. A note is a few bytes in a ring, so a wave leaves the collector nothing.
 * Only a vote shows when a change was asked for and by whom, and only a decided state shows that it was made.
 */
public final class ChangeNotes implements Replicas.Listener {

    private static final long LEAST_BYTES = 2 << 20;

    /** A vote and a decision of a promote and of an attach, at some 60 bytes each. */
    private static final long BYTES_PER_REPLICA = 256;

    private final NoteRing ring = new NoteRing();
    private final WireWriter entry = new WireWriter();
    private final LongSupplier room;
    private long mostBytes = LEAST_BYTES;
    private LongSupplier clockMs = () -> 0;
    private @Nullable Origin installer;

    /** Returns whether to go on. The asker is null for a decided state, unless that is news of a creation. */
    public interface Visitor {
        boolean visit(RecordNote note, @Nullable Asker asker);
    }

    ChangeNotes(Store store) {
        room = () -> Math.min(mostBytes, LEAST_BYTES + BYTES_PER_REPLICA * store.size(Table.REPLICAS));
    }

    public void timeWith(Scheduler scheduler) {
        long startNs = scheduler.nowNs();
        clockMs = () -> (scheduler.nowNs() - startNs) / Scheduler.MS;
    }

    public void keepAtMost(long bytes) {
        mostBytes = bytes;
    }

    /** What a note of this moment would have for its time. */
    public long nowMs() {
        return clockMs.getAsLong();
    }

    /** The number of the oldest note that is kept. */
    public long first() {
        return ring.first();
    }

    /** The number that the next note will get. */
    public long end() {
        return ring.end();
    }

    /** Visits the notes from this number on, or from the oldest. Returns the number of the one at which it stopped. */
    public long visit(long from, Visitor visitor) {
        return ring.visit(from, in -> visitor.visit(RecordNote.read(in), in.optional(Asker::read)));
    }

    /** The number of the first note that is no older than this. */
    public long firstSince(long atMs) {
        long low = first();
        for (long high = end(); low < high; ) {
            long middle = (low + high) >>> 1;
            long[] foundMs = {0};
            ring.visit(middle, in -> {
                foundMs[0] = in.varint();
                return false;
            });
            low = foundMs[0] < atMs ? middle + 1 : low;
            high = foundMs[0] < atMs ? high : middle;
        }
        return low;
    }

    /** A leader names who asked for each command. Otherwise the sender did, or else this node. */
    void voted(ReplicaRow row, Batch value, List<Asker> named, @Nullable Origin sender) {
        // Only a leader may say who asked. A server could put its own change down to another.
        boolean believesNames = sender == null || sender.claims() == null;
        for (int i = 0; i < value.commands().size(); i++) {
            Action action = value.commands().get(i).action();
            if (action instanceof Amend amend) {
                amend.amendments().forEach(this::votedInShard);
            } else if (begin(row, action)) {
                end(believesNames && i < named.size() ? named.get(i) : sender == null ? null : Asker.of(sender));
            }
        }
    }

    private void votedInShard(Amendment amendment) {
        if (amendment instanceof Amendment.Claim claim) {
            entry.clear().varint(nowMs()).text(claim.name()).value(new VolumeRecord(claim.firstEpoch(), "", null));
            RecordNote.writeChange(entry, claim.location().cell(), 0, Kind.CLAIM, false)
                    .bool(false);
            end(null);
        }
    }

    /** An operator has given the cell up, so no vote will tell of its end. */
    void erased(CellState last) {
        begin(last, last.record(), Long.MAX_VALUE, Kind.DELETE, false).bool(false);
        end(null);
    }

    /** Whoever sends the states that are installed from now on, or null once they are. */
    void installedBy(@Nullable Origin sender) {
        installer = sender;
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        VolumeRecord record = state.record();
        // Repair and refills hand out first states too, but not by an install.
        boolean changed = old == null
                ? state.slot() == 0 && installer != null
                : old.record().epoch() != record.epoch() || old.deleted() != state.deleted();
        // No quorum has decided what a sealed state says.
        if (changed && !state.isSystem() && !state.membership().isSealed()) {
            Kind kind = old == null
                    ? Kind.CREATE
                    : state.deleted()
                            ? Kind.DELETE
                            : Kind.between(old.record(), record, state.slot() == old.slot() + 1);
            begin(state, old == null ? record : old.record(), state.slot(), kind, true)
                    .optional(record);
            end(old == null && installer != null ? Asker.of(installer) : null);
        }
    }

    /** Returns whether the action changes the record. */
    private boolean begin(ReplicaRow row, Action action) {
        if (action instanceof Action.Takeover) {
            begin(row, Kind.PROMOTE, row.epoch(), Objects.toString(row.secondary(), ""), null);
        } else if (action instanceof Action.Promote promote) {
            begin(row, Kind.PROMOTE, promote.epoch(), promote.server(), null);
        } else if (action instanceof Action.Attach attach) {
            begin(row, Kind.ATTACH, attach.epoch(), attach.server(), attach.secondary());
        } else if (action instanceof Action.Delete) {
            begin(row, Kind.DELETE).bool(false);
        } else {
            return false;
        }
        return true;
    }

    private void begin(ReplicaRow row, Kind kind, long endedEpoch, String primary, @Nullable String secondary) {
        begin(row, kind).bool(true).varint(endedEpoch + 1).text(primary).optional(secondary, WireWriter::text);
    }

    private WireWriter begin(ReplicaRow row, Kind kind) {
        row.writeNameAndRecord(entry.clear().varint(nowMs()));
        return RecordNote.writeChange(entry, row.cell(), row.slot() + 1, kind, false);
    }

    private WireWriter begin(CellState state, VolumeRecord was, long slot, Kind kind, boolean decided) {
        entry.clear().varint(nowMs()).text(state.name()).value(was);
        return RecordNote.writeChange(entry, state.cell(), slot, kind, decided);
    }

    private void end(@Nullable Asker asker) {
        ring.add(entry.optional(asker), room);
    }
}
