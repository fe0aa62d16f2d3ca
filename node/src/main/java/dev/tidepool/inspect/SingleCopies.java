package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.Repair;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * This node's share of the volumes that have no secondary. A record holds no time, so an age counts from the first look
 * that found that epoch.
 */
final class SingleCopies {
    /** A member that missed an attach would count the volume for hours, so it asks the others once it has for this long. */
    private static final long DOUBT_AFTER_NS = 60 * Scheduler.SECOND;

    private final Replicas replicas;
    private final Repair repair;
    private Map<Long, Found> found = Map.of();
    private long oldestNs;
    private long lookedNs;

    private record Found(long epoch, long sinceNs) {}

    SingleCopies(Replicas replicas, Repair repair, long nowNs) {
        this.replicas = replicas;
        this.repair = repair;
        lookedNs = nowNs;
        oldestNs = lookedNs;
    }

    long count() {
        return found.size();
    }

    long oldestSeconds() {
        return (lookedNs - oldestNs) / Scheduler.SECOND;
    }

    long lookedNs() {
        return lookedNs;
    }

    /** Takes the rows of one pass. */
    final class Look implements Consumer<ReplicaRow> {
        private final Map<Long, Found> next = new HashMap<>();
        private final long nowNs;

        Look(long nowNs) {
            this.nowNs = nowNs;
        }

        void end() {
            found = next;
            lookedNs = nowNs;
            oldestNs = next.values().stream().mapToLong(Found::sinceNs).min().orElse(nowNs);
        }

        @Override
        public void accept(ReplicaRow row) {
            if (row.isSystem()) {
                return;
            }
            boolean voted = replicas.pledge(row.cell(), row.slot() + 1).vote() != null;
            CellState head = Objects.requireNonNull(row.headOnly().state());
            if (!repair.counts(head)) {
                return;
            }
            CellState state = voted ? RowCensus.asVotedFor(replicas, row.state()) : head;
            if (state.deleted() || state.record().secondary() != null) {
                return;
            }
            Found before = found.get(state.cell());
            long epoch = state.record().epoch();
            long sinceNs = before != null && before.epoch() == epoch ? before.sinceNs() : nowNs;
            next.put(state.cell(), new Found(epoch, sinceNs));
            if (lookedNs - sinceNs < DOUBT_AFTER_NS && nowNs - sinceNs >= DOUBT_AFTER_NS) {
                repair.scrub(state.cell());
            }
        }
    }
}
