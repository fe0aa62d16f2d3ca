package dev.tidepool.feed;

import dev.tidepool.cell.RecordNote;
import dev.tidepool.cell.RecordNote.Kind;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What the notes of all members say about one cell's records. Only a decided state proves a record, and votes date it. */
final class CellPast {

    private static final long NEVER = Long.MAX_VALUE;

    final String volume;
    private final long cell;
    private final UnaryOperator<VolumeRecord> shared;
    private final List<Step> steps = new ArrayList<>(3);
    private long lastVotedSlot = -1;
    private long lastDecidedSlot = -1;

    /** A creation that lost its name has a cell too, but no request ever finds that. */
    private boolean named;

    /** One record that was voted for or decided. With none, it is the deletion. */
    private static final class Step {
        final @Nullable VolumeRecord record;
        long votedMs = NEVER;
        long votedSlot;
        long provenMs = NEVER;
        boolean proven;
        boolean first;

        Step(@Nullable VolumeRecord record) {
            this.record = record;
        }
    }

    CellPast(String volume, long cell, UnaryOperator<VolumeRecord> shared) {
        this.volume = volume;
        this.cell = cell;
        this.shared = shared;
    }

    void add(RecordNote note, long timeMs) {
        prove(note.was(), timeMs);
        named |= note.kind() != Kind.CREATE;
        VolumeRecord record = note.kind() == Kind.DELETE ? null : note.record();
        if (!note.decided() || note.kind() == Kind.CREATE) {
            Step step = stepOf(record);
            step.first |= note.kind() == Kind.CREATE;
            step.votedMs = Math.min(step.votedMs, timeMs);
            step.votedSlot = Math.max(step.votedSlot, note.slot());
            lastVotedSlot = Math.max(lastVotedSlot, note.slot());
        }
        if (note.decided()) {
            prove(record, timeMs);
        }
        lastDecidedSlot = Math.max(lastDecidedSlot, note.decided() ? note.slot() : note.slot() - 1);
    }

    boolean needsRead() {
        return !named || lastVotedSlot > lastDecidedSlot;
    }

    /** Returns whether the read has told anything. */
    boolean take(Outcome read) {
        if (read instanceof Outcome.Answered answered && answered.state().cell() == cell) {
            named = true;
            prove(answered.result().record(), NEVER);
            return true;
        }
        boolean ended = read instanceof Outcome.Answered || read.reason() == Outcome.Reason.GONE;
        if (ended && stepOf(null).votedMs != NEVER) {
            prove(null, NEVER);
        }
        return ended;
    }

    void addChangesTo(List<FleetHistory.Change> changes) {
        List<Step> proven = steps.stream()
                .filter(step -> named && step.proven)
                .sorted(Comparator.comparingLong(step -> step.record == null ? NEVER : step.record.epoch()))
                .toList();
        for (int i = 0; i < proven.size(); i++) {
            Step step = proven.get(i);
            VolumeRecord was = i == 0 ? null : proven.get(i - 1).record;
            long timeMs = Math.min(step.votedMs, step.provenMs);
            // One that only the read has shown came after the pull.
            if ((was != null || step.first) && timeMs != NEVER) {
                Kind kind = was == null ? Kind.CREATE : step.record == null ? Kind.DELETE : kindOf(was, step.record);
                VolumeRecord latest = proven.get(proven.size() - 1).record;
                changes.add(
                        new FleetHistory.Change(timeMs, step.votedMs != NEVER, volume, kind, was, step.record, latest));
            }
        }
    }

    /** A switchover is a promote and an attach in one slot. */
    private Kind kindOf(VolumeRecord was, VolumeRecord record) {
        Step half = stepOf(new VolumeRecord(record.epoch() - 1, record.primary(), null));
        return Kind.between(was, record, half.votedMs == NEVER || half.votedSlot == stepOf(record).votedSlot);
    }

    private void prove(@Nullable VolumeRecord record, long byMs) {
        Step step = stepOf(record);
        step.proven = true;
        step.provenMs = Math.min(step.provenMs, byMs);
    }

    private Step stepOf(@Nullable VolumeRecord record) {
        for (int i = 0; i < steps.size(); i++) {
            if (Objects.equals(steps.get(i).record, record)) {
                return steps.get(i);
            }
        }
        steps.add(new Step(record == null ? null : shared.apply(record)));
        return steps.get(steps.size() - 1);
    }
}
