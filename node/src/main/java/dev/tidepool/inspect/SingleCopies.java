package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.Repair;
import dev.tidepool.rpc.Nothing;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's share of the volumes that have no secondary. It looks only when it is asked, so that a promote pays
 * nothing. A record holds no time, so an age counts from the first look that found that epoch.
 */
final class SingleCopies {
    private static final int SLICE_ROWS = 64;

    /** A member that missed an attach would count the volume for hours, so it asks the others once it has for this long. */
    private static final long DOUBT_AFTER_NS = 60 * Scheduler.SECOND;

    private final Replicas replicas;
    private final Repair repair;
    private final Scheduler scheduler;
    private final SharedWork<Nothing, Nothing> looks = new SharedWork<>(1, this::look);
    private Map<Long, Found> found = Map.of();
    private long oldestNs;
    private long lookedNs;
    private boolean looking;

    private record Found(long epoch, long sinceNs) {}

    SingleCopies(Replicas replicas, Repair repair, Scheduler scheduler) {
        this.replicas = replicas;
        this.repair = repair;
        this.scheduler = scheduler;
        lookedNs = scheduler.nowNs();
        oldestNs = lookedNs;
    }

    long count() {
        return found.size();
    }

    long oldestSeconds() {
        return (lookedNs - oldestNs) / Scheduler.SECOND;
    }

    @Nullable
    Long lagSeconds() {
        return looking ? (scheduler.nowNs() - lookedNs) / Scheduler.SECOND : null;
    }

    void refresh(long waitNs, Runnable done) {
        boolean[] ran = {false};
        Runnable once = () -> {
            if (!ran[0]) {
                ran[0] = true;
                done.run();
            }
        };
        scheduler.after(repair.pacer().isAtCrest() ? 0 : waitNs, once);
        looks.ask(Nothing.NOTHING, nothing -> once.run());
    }

    private void look(Nothing nothing, Consumer<Nothing> done) {
        looking = true;
        var next = new HashMap<Long, Found>();
        long nowNs = scheduler.nowNs();
        replicas.pass(
                PassPace.steady(scheduler, SLICE_ROWS, Scheduler.MS).unless(repair.pacer()::isAtCrest),
                (cell, row) -> visit(ReplicaRow.of(row, replicas.node()), nowNs, next),
                () -> {
                    looking = false;
                    found = next;
                    lookedNs = nowNs;
                    oldestNs = next.values().stream()
                            .mapToLong(Found::sinceNs)
                            .min()
                            .orElse(nowNs);
                    done.accept(nothing);
                });
    }

    private void visit(@Nullable ReplicaRow row, long nowNs, Map<Long, Found> next) {
        if (row == null || row.seat() == null || row.isSystem()) {
            return;
        }
        CellState head = Objects.requireNonNull(row.headOnly().state());
        if (!repair.counts(head)) {
            return;
        }
        boolean voted = replicas.pledge(row.cell(), row.slot() + 1).vote() != null;
        CellState state = voted ? Scanner.asVotedFor(replicas, row.state()) : head;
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
