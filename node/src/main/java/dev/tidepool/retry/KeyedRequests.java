package dev.tidepool.retry;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.clock.ClusterClock;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import dev.tidepool.volumes.Volumes;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests that have a key. Other tries may be under way anywhere, so a refusal is given only once it binds them
 * too: by a receipt in the volume's cell, or by the horizon of a name that has no cell. See journal/keyed-refusals.md.
 */
public final class KeyedRequests {
    private final Means means;

    /** What a party has for this. */
    public interface Means {
        ClusterClock clock();

        Rpc rpc();

        Volumes volumes();

        /** Runs a caller's request, as {@link Volumes#submit} does. */
        void submit(String volume, Request request, Consumer<Outcome> done);

        void create(NewVolume volume, Request.@Nullable Key key, long timeoutNs, Consumer<Creation> done);
    }

    public KeyedRequests(Means means) {
        this.means = means;
    }

    /** For any write but a promote, which no horizon may stop. */
    public void write(String name, Request request, Consumer<Outcome> done) {
        new FirstAnswer(means, name, request, (next, then) -> writeOrFence(name, next, then), done).start();
    }

    /** Whether the key may reach a cell under its own stamp. */
    public boolean isDue(Request.Key key) {
        return means.clock().isKnown() && key.stamp() <= means.clock().nowUs() + KeyedWrite.MAX_AHEAD_US;
    }

    /** No clock may stop a promote, so one whose key is not due gets another stamp. */
    public void promote(String name, Request request, Consumer<Outcome> done) {
        new FirstAnswer(means, name, request, (next, then) -> promoteOnce(name, next, then), done).start();
    }

    private void promoteOnce(String name, Request request, Consumer<Outcome> done) {
        Request.Key key = Objects.requireNonNull(request.key());
        ClusterClock clock = means.clock();
        new KeyedPromote(
                        means.rpc(),
                        (next, then) -> means.submit(name, next, then),
                        () -> means.volumes().route(name),
                        request)
                .start(isDue(key) ? key.stamp() : clock.isKnown() ? clock.nowUs() : 1, done);
    }

    private void writeOrFence(String name, Request request, Consumer<Outcome> done) {
        long deadlineNs = nowNs() + request.timeoutNs();
        Runnable again = () ->
                writeOrFence(name, request.within(deadlineNs - nowNs()), outcome -> done.accept(unhinted(outcome)));
        submit(name, request, outcome -> {
            if (outcome.reason() != Outcome.Reason.GONE) {
                done.accept(outcome);
            } else if (outcome instanceof Outcome.Unknown) {
                new NameFence(means, name, request, deadlineNs, again, done).start();
            } else if (NameFence.isOpenTo(means, request)) {
                // No later volume could apply it. The fence only keeps one from giving a retry another answer.
                new NameFence(means, name, request, deadlineNs, again, fenced -> done.accept(outcome)).start();
            } else {
                done.accept(outcome);
            }
        });
    }

    /**
     * If the name is taken, its cell has the receipt of this key's creation, or else is given one that refuses it. That
     * comes before the input is blamed, as a server may have been barred or removed since the first try.
     */
    public void create(NewVolume volume, Request.Key key, long timeoutNs, Consumer<Creation> done) {
        long deadlineNs = nowNs() + timeoutNs;
        means.create(volume, key, timeoutNs, creation -> {
            boolean mayExist = creation.status() == Creation.Status.BAD_INPUT && isName(volume.name());
            if (creation.status() != Creation.Status.EXISTS && !mayExist) {
                done.accept(creation);
                return;
            }
            var refusal = new Request(Transaction.REFUSAL, Priority.CLIENT, Math.max(0, deadlineNs - nowNs()), key);
            submit(volume.name(), refusal, outcome -> done.accept(byReceipt(creation, outcome)));
        });
    }

    private static boolean isName(String name) {
        try {
            Names.check("volume", name);
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    private static Creation byReceipt(Creation notMade, Outcome outcome) {
        if (outcome instanceof Outcome.Answered answered) {
            CellState state = answered.state();
            var route =
                    new Route(state.name(), state.location(), answered.result().record());
            return answered.result().verdict() == Verdict.OK
                    ? new Creation(Creation.Status.CREATED, route, "")
                    : notMade;
        }
        if (notMade.status() == Creation.Status.BAD_INPUT && outcome.reason() == Outcome.Reason.GONE) {
            return notMade;
        }
        if (outcome instanceof Outcome.Unknown unknown && unknown.reason() == Outcome.Reason.FORGOTTEN) {
            return Creation.FORGOTTEN;
        }
        return new Creation(
                Creation.Status.UNKNOWN,
                null,
                "this try created nothing, and too few nodes answered to tell whether an earlier try did");
    }

    private void submit(String name, Request request, Consumer<Outcome> done) {
        var target = new KeyedWrite.Target((next, then) -> means.submit(name, next, then), () -> {
            Route route = means.volumes().route(name);
            return route == null ? null : route.state();
        });
        new KeyedWrite(
                        means.rpc(),
                        means.clock()::askAfresh,
                        target,
                        request,
                        Objects.requireNonNull(request.key()),
                        done)
                .start();
    }

    /** A hint would say that this try had no effect, but it may have asked an earlier cell for votes. */
    private static Outcome unhinted(Outcome outcome) {
        return outcome instanceof Outcome.Unknown unknown
                ? new Outcome.Unknown(unknown.reason(), unknown.effort())
                : outcome;
    }

    private long nowNs() {
        return means.rpc().scheduler().nowNs();
    }
}
