package dev.tidepool.server.gateway.api;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.clock.ClusterClock;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.feed.Feed;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.retry.KeyedRequests;
import dev.tidepool.rpc.Denial;
import dev.tidepool.watch.Follower;
import dev.tidepool.watch.ServerNews;
import dev.tidepool.watch.Watcher;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs orders through the backend's driver. Only on its loop. */
final class Desk {
    private static final Outcome NO_MAJORITY = new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, Effort.NONE);

    /** A recheck may wait for a poll that is under way, and then for its own. */
    private static final long LONGEST_RECHECK_NS = Pauses.POLL_NS + 2 * Timeouts.BRIEF_NS;

    private final Backend backend;
    private final ClusterClock clock;
    private final KeyedRequests keyed;
    private @Nullable Watcher watcher;
    private @Nullable Inventory inventory;
    private @Nullable Feed feed;

    Desk(Backend backend) {
        this.backend = backend;
        this.clock = backend.clock();
        this.keyed = new KeyedRequests(backend);
    }

    /** For work that starts now. Any of its steps may fail for a refused credential, and take that for silence. */
    Consumer<Answer> explaining(Consumer<Answer> done) {
        long startNs = nowNs();
        return answer -> {
            Answer explained = answer.explainedBy(backend.rpc().refusals().since(startNs));
            done.accept(backend.isGateway() ? explained.atGateway() : explained);
        };
    }

    void create(NewVolume volume, Request.@Nullable Key key, long timeoutNs, Consumer<Answer> done) {
        Consumer<Creation> answer = creation -> done.accept(Answer.of(
                creation, creation.route() == null ? null : creation.route().record()));
        // An agent refuses every try alike.
        if (key == null || !backend.isGateway()) {
            backend.create(volume, null, timeoutNs, answer);
            return;
        }
        long deadlineNs = nowNs() + timeoutNs;
        unlessAhead(key, deadlineNs, done, () -> keyed.create(volume, key, Math.max(0, deadlineNs - nowNs()), answer));
    }

    void submit(String volume, Request request, Consumer<Answer> done) {
        Request.Key key = request.key();
        long deadlineNs = nowNs() + request.timeoutNs();
        Consumer<Outcome> answer = outcome -> answer(volume, request.action(), outcome, deadlineNs, done);
        if (key == null) {
            backend.submit(volume, request, answer);
        } else if (request.action() instanceof Action.Promote) {
            keyed.write(volume, request, answer);
        } else {
            unlessAhead(
                    key,
                    deadlineNs,
                    done,
                    () -> keyed.write(volume, request.within(Math.max(0, deadlineNs - nowNs())), answer));
        }
    }

    /** A caller whose refusal is withheld is still shown who holds the volume. That takes a read, as the route may lag. */
    private void answer(String volume, Action action, Outcome outcome, long deadlineNs, Consumer<Answer> done) {
        Answer plain = Answer.of(outcome);
        if (!(outcome instanceof Outcome.Unknown unknown) || !mayHideRefusal(action, unknown.reason())) {
            done.accept(plain);
            return;
        }
        backend.submit(
                volume,
                Request.of(Transaction.READ, Math.max(0, deadlineNs - nowNs())),
                read -> done.accept(
                        read instanceof Outcome.Answered fresh
                                ? plain.showing(fresh.result().record())
                                : plain));
    }

    private static boolean mayHideRefusal(Action action, Outcome.Reason reason) {
        return switch (reason) {
            case FORBIDDEN, BARRED, EARLY -> true;
            case FORGOTTEN -> action.endsEpoch();
            default -> false;
        };
    }

    void listKeys(Order.ListKeys order, long timeoutNs, Consumer<Answer> done) {
        backend.submit(
                order.volume(),
                Request.of(Transaction.READ, timeoutNs).withWholeState(),
                outcome -> done.accept(
                        outcome instanceof Outcome.Answered read
                                ? Answer.ofKeys(read.state(), order.prefix())
                                : Answer.of(outcome)));
    }

    void watch(Order.Watch order, long timeoutNs, CompletionStage<?> hungUp, Consumer<Answer> done) {
        var waiting = new WaitingWatch(watcher(), order, backend, done);
        waiting.start(backend.rpc().scheduler(), timeoutNs);
        hungUp.thenRunAsync(waiting::endWithoutNews, backend.loop());
    }

    Feed feed() {
        feed = feed != null ? feed : new Feed(inventory(), Runtime.getRuntime().maxMemory() / 8 / Feed.MOST_READERS);
        return feed;
    }

    Follower follow(String server, Consumer<ServerNews> listener) {
        return new Follower(
                        backend.rpc(),
                        watcher(),
                        inventory()::nodes,
                        server,
                        listener.andThen(backend.following(server)))
                .listingWith(inventory());
    }

    Watcher watcher() {
        watcher = watcher != null ? watcher : new Watcher(backend.rpc(), backend.volumes());
        return watcher;
    }

    Inventory inventory() {
        inventory = inventory != null ? inventory : backend.newInventory();
        return inventory;
    }

    /** A key is judged by the cluster's time, as this machine's clock may be just as wrong as its caller's. */
    private void unlessAhead(Request.@Nullable Key key, long deadlineNs, Consumer<Answer> refuse, Runnable go) {
        if (key == null || keyed.isDue(key)) {
            go.run();
            return;
        }
        // This may join a poll whose refusals have all come already.
        long pollStartNs = nowNs() - Timeouts.BRIEF_NS;
        clock.recheck(() -> {
            if (keyed.isDue(key)) {
                go.run();
            } else if (clock.isKnown()) {
                refuse.accept(Answer.keyAhead(key.stamp() - clock.nowUs()));
            } else {
                Denial refusal = backend.rpc().refusals().since(pollStartNs);
                if (refusal != null) {
                    refuse.accept(Answer.noMajority().explainedBy(refusal));
                } else if (deadlineNs - nowNs() > LONGEST_RECHECK_NS) {
                    backend.rpc().scheduler().after(Pauses.POLL_NS, () -> unlessAhead(key, deadlineNs, refuse, go));
                } else {
                    refuse.accept(Answer.of(NO_MAJORITY));
                }
            }
        });
    }

    private long nowNs() {
        return backend.rpc().scheduler().nowNs();
    }
}
