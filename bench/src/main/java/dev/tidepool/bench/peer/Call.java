package dev.tidepool.bench.peer;

import dev.tidepool.bench.plan.Arrival;
import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One promote or read on its way through a peer. One lane sends it; any thread may bring its answer. */
final class Call {
    private static final long RETRY_PAUSE_US = 20_000;

    private final Arrival arrival;
    private final @Nullable Roles wanted;
    private final AtomicReference<@Nullable Answer> answer = new AtomicReference<>();
    private @Nullable Attempt attempt;
    private long startUs;
    private int attempts;

    private record Answer(Roles roles, long atUs) {}

    private record Attempt(Link link, long sentUs, CompletableFuture<?> reply) {}

    private Call(Arrival arrival, @Nullable Roles wanted) {
        this.arrival = arrival;
        this.wanted = wanted;
    }

    static Call promote(Arrival arrival, long epoch) {
        return new Call(arrival, new Roles(epoch + 1, arrival.server(), ""));
    }

    static Call read(Arrival arrival) {
        return new Call(arrival, null);
    }

    Arrival arrival() {
        return arrival;
    }

    void send(Link link) {
        long nowUs = Driver.nowUs();
        if (attempts++ == 0) {
            startUs = nowUs;
        }
        CompletableFuture<Roles> reply =
                wanted == null ? link.read(arrival.volume()) : link.swap(arrival.volume(), wanted);
        attempt = new Attempt(
                link, nowUs, reply.thenAccept(roles -> answer.compareAndSet(null, new Answer(roles, Driver.nowUs()))));
    }

    boolean isAnswered() {
        return answer.get() != null;
    }

    boolean needsSending(long nowUs) {
        return attempt == null
                || attempt.link.isBroken()
                || (attempt.reply.isCompletedExceptionally() && nowUs - attempt.sentUs > RETRY_PAUSE_US);
    }

    /** Only after its lane has ended. A promote that finds the record it asked for was granted, now or in an earlier try. */
    HistoryRow row(Volumes volumes, long originUs) {
        Answer got = answer.get();
        Roles roles = got == null ? new Roles(Operation.NO_EPOCH, "", "") : got.roles;
        long endUs = got == null ? Driver.nowUs() : got.atUs;
        Outcome outcome =
                got == null ? Outcome.UNKNOWN : wanted == null || wanted.equals(roles) ? Outcome.OK : Outcome.REFUSED;
        return new HistoryRow(
                wanted == null ? Op.READ : Op.PROMOTE,
                volumes.name(arrival.volume()),
                arrival.server(),
                wanted == null ? Operation.NO_EPOCH : wanted.epoch() - 1,
                "",
                "",
                "",
                originUs + arrival.dueUs(),
                attempts == 0 ? endUs : startUs,
                endUs,
                outcome,
                roles.epoch(),
                roles.primary(),
                roles.secondary(),
                "",
                attempts,
                0,
                0);
    }
}
