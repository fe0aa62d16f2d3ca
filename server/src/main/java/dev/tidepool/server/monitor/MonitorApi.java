package dev.tidepool.server.monitor;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inspect.Explanation;
import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.node.Node;
import dev.tidepool.node.TokenCheck;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.api.TokenGate;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Exchange;
import dev.tidepool.server.gateway.http.GrpcHealth;
import dev.tidepool.server.gateway.http.Json;
import dev.tidepool.server.gateway.http.Problem;
import dev.tidepool.server.gateway.http.RequestMetrics;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.server.gateway.http.TokenDoorman;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The routes for operators and their tools. Its own state belongs to the server's thread. */
public final class MonitorApi {

    /** Longer than a survey in which every step times out. */
    private static final Duration PATIENCE = Duration.ofSeconds(19);

    /** All who ask within this long of a survey's start, or before its end, get the same bytes. */
    private static final Duration STATUS_SHARED = Duration.ofSeconds(1);

    /** The same for the picture of a storm, for which every node goes through its notes. */
    private static final Duration STORM_SHARED = Duration.ofSeconds(20);

    /** Scrapes and look-ups under way. Further ones get a retry hint. */
    private static final int MAX_OPEN = 32;

    /** Tokens that other nodes are being asked about, each for 0.8 s at most. Further calls get a retry hint. */
    private static final int MAX_CHECKING = 256;

    private static final long WRITER_IDLE_SECONDS = 90;

    private final NodeProcess process;

    /** Its queue is bounded by {@link #MAX_OPEN}. */
    private final Executor writer = new ThreadPoolExecutor(
            0,
            1,
            WRITER_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("monitor", true));

    private @Nullable CompletableFuture<Status> status;
    private long statusAskedNs;
    private @Nullable CompletableFuture<byte[]> storm;
    private long stormAskedNs;
    private int open;
    private int checking;

    private record Seen(String by, Roll roll, Sighting sighting, List<String> obstacles, long atMs) {}

    @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
    private record Status(byte[] json, long surveyedAtMs) {}

    private record Target(List<String> targets, Map<String, String> labels) {
        static Target of(NodeInfo node, String address) {
            return new Target(
                    List.of(address),
                    Map.of(
                            "__meta_tidepool_node", node.name(),
                            "__meta_tidepool_machine", node.machine(),
                            "__meta_tidepool_rack", node.site().rack(),
                            "__meta_tidepool_zone", node.site().zone()));
        }
    }

    public MonitorApi(NodeProcess process) {
        this.process = process;
    }

    public void addTo(Routes routes) {
        routes.get("/healthz", Caller.Role.NONE, exchange -> probe(exchange, done -> done.accept(null)));
        routes.get(
                "/servingz",
                Caller.Role.NONE,
                exchange -> probe(exchange, done -> done.accept(Reading.whyNotServing(process))));
        routes.get("/readyz", Caller.Role.NONE, exchange -> probe(exchange, this::whyNextMustWait));
        new GrpcHealth(process.loop(), done -> done.accept(Reading.whyNotServing(process) == null)).addTo(routes);
        routes.get("/metrics", Caller.Role.MONITOR, guarded(exchange -> metrics(exchange, routes.metrics())));
        routes.get("/v1/status", Caller.Role.MONITOR, guarded(this::status));
        routes.get("/v1/targets", Caller.Role.MONITOR, guarded(this::targets));
        routes.get("/v1/explain", Caller.Role.MONITOR, guarded(this::explain));
        routes.get("/v1/storm", Caller.Role.MONITOR, guarded(exchange -> reply(exchange, Json.TYPE, sharedStorm())));
        StatusPage.addTo(routes);
    }

    /** This node's clocks may have stood still, so it asks others. If they are silent, it still shows its status. */
    private Consumer<Exchange> guarded(Consumer<Exchange> page) {
        return exchange -> {
            if (!process.node().access().knowsWhatAllHaveSaved()) {
                throw new Problem(Code.UNAVAILABLE, TokenDoorman.NOT_CAUGHT_UP);
            }
            if (checking == MAX_CHECKING) {
                throw new Problem(Code.OVERLOADED, "too many calls for monitoring pages at once");
            }
            TokenCheck.Token token = TokenGate.tokenOf(exchange);
            CompletableFuture<Optional<String>> refusal = onLoop(PATIENCE, done -> askOthersAbout(token, done));
            checking++;
            whenDone(exchange, refusal.whenComplete((why, failure) -> exchange.resume(() -> checking--)), why -> {
                if (why.isPresent()) {
                    throw new Problem(Code.UNAUTHENTICATED, why.get());
                }
                page.accept(exchange);
            });
        };
    }

    private void askOthersAbout(TokenCheck.Token token, Consumer<Optional<String>> refusal) {
        Consumer<Outcome.@Nullable NotApplied> done =
                objection -> refusal.accept(Optional.ofNullable(objection).map(why -> TokenGate.refusalOf(token, why)));
        new TokenCheck(process.node(), token, null, Priority.CLIENT, Timeouts.SILENT_NS, done)
                .onlyForExpiry()
                .start();
    }

    private void whyNextMustWait(Consumer<@Nullable String> done) {
        String notServing = Reading.whyNotServing(process);
        if (notServing != null) {
            done.accept(notServing);
        } else {
            process.node().comeback().check(done);
        }
    }

    private void probe(Exchange exchange, Consumer<Consumer<@Nullable String>> objection) {
        // A loop that runs nothing for this long is stuck: the longest pauses of a healthy one are milliseconds.
        CompletableFuture<Optional<String>> found = onLoop(
                Duration.ofNanos(Timeouts.SLOW_NS),
                done -> objection.accept(why -> done.accept(Optional.ofNullable(why))));
        whenDone(exchange, found, why -> {
            if (why.isPresent()) {
                throw new Problem(Code.UNAVAILABLE, why.get());
            }
            exchange.json(Code.OK, Map.of("outcome", "ok"));
        });
    }

    private void metrics(Exchange exchange, RequestMetrics api) {
        this.<Reading>serve(
                exchange,
                Exposition.CONTENT_TYPE,
                done -> Reading.take(process, done),
                reading -> Metrics.text(reading, process.transport().traffic(), api));
    }

    /** For Prometheus's HTTP discovery. It keeps its last list after an error, but would believe an empty one. */
    private void targets(Exchange exchange) {
        CompletableFuture<Map<NodeInfo, String>> nodes = onLoop(Duration.ofNanos(Timeouts.SLOW_NS), done -> {
            Roster roster = process.node().roster();
            done.accept(roster.ready() ? roster.view().apiAddresses() : Map.of());
        });
        whenDone(exchange, nodes, all -> {
            if (all.isEmpty()) {
                throw new Problem(Code.UNAVAILABLE, "this node has no roster yet");
            }
            reply(
                    exchange,
                    Json.TYPE,
                    CompletableFuture.supplyAsync(
                            () -> Json.write(all.entrySet().stream()
                                    .map(each -> Target.of(each.getKey(), each.getValue()))
                                    .toList()),
                            writer));
        });
    }

    private void explain(Exchange exchange) {
        String volume = exchange.query().getOrDefault("volume", "");
        try {
            Names.check("volume", volume);
        } catch (IllegalArgumentException e) {
            throw Problem.badInput(String.valueOf(e.getMessage()));
        }
        this.<Explanation>serve(
                exchange,
                Json.TYPE,
                done -> process.node().inspection().inspector().explain(volume, done),
                Json::write);
    }

    /** The header gives the survey's age, as a browser's clock may differ from this machine's. */
    private void status(Exchange exchange) {
        whenDone(exchange, sharedStatus(), shared -> {
            FullHttpResponse response = Exchange.response(Code.OK, Json.TYPE, shared.json, 0);
            long ageMs = Math.max(0, System.currentTimeMillis() - shared.surveyedAtMs);
            response.headers().set(HttpHeaderNames.AGE, TimeUnit.MILLISECONDS.toSeconds(ageMs));
            exchange.send(response);
        });
    }

    private CompletableFuture<Status> sharedStatus() {
        if (status == null || (status.isDone() && System.nanoTime() - statusAskedNs > STATUS_SHARED.toNanos())) {
            statusAskedNs = System.nanoTime();
            Node node = process.node();
            CompletableFuture<Seen> seen = onLoop(
                    PATIENCE,
                    done -> node.inspection()
                            .survey(sighting -> done.accept(new Seen(
                                    node.roster().self().name(),
                                    Roll.of(node.roster().view()),
                                    sighting,
                                    process.transport().obstacles(),
                                    System.currentTimeMillis()))));
            status = seen.thenApplyAsync(
                    all -> {
                        StatusReport report =
                                StatusReport.of(all.by(), all.roll(), all.sighting(), all.obstacles(), all.atMs());
                        return new Status(Json.write(report), report.surveyedAtMs());
                    },
                    writer);
        }
        return status;
    }

    private CompletableFuture<byte[]> sharedStorm() {
        if (storm == null || (storm.isDone() && System.nanoTime() - stormAskedNs > STORM_SHARED.toNanos())) {
            stormAskedNs = System.nanoTime();
            RosterView view = process.node().roster().view();
            storm = this.<Storm>onLoop(
                            PATIENCE,
                            done -> Storm.find(
                                    new Inventory(
                                            process.node().rpc(),
                                            new ShardMap(view, null),
                                            view::nodes,
                                            view.nodeIds(),
                                            known -> {}),
                                    done))
                    .thenApplyAsync(Json::write, writer);
        }
        return storm;
    }

    private <T> void serve(
            Exchange exchange, String contentType, Consumer<Consumer<T>> work, Function<T, byte[]> format) {
        if (open == MAX_OPEN) {
            throw new Problem(Code.OVERLOADED, "too many scrapes and look-ups at once");
        }
        CompletableFuture<byte[]> body = onLoop(PATIENCE, work).thenApplyAsync(format, writer);
        open++;
        reply(exchange, contentType, body.whenComplete((bytes, failure) -> exchange.resume(() -> open--)));
    }

    private <T> CompletableFuture<T> onLoop(Duration patience, Consumer<Consumer<T>> work) {
        var result = new CompletableFuture<T>();
        try {
            process.loop().execute(() -> work.accept(result::complete));
        } catch (RejectedExecutionException e) {
            throw new Problem(Code.UNAVAILABLE, "this node is stopping, or its loop is stuck");
        }
        return result.orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static void reply(Exchange exchange, String contentType, CompletableFuture<byte[]> body) {
        whenDone(exchange, body, bytes -> exchange.reply(Code.OK, contentType, bytes));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The exchange hears of every end.
    private static <T> void whenDone(Exchange exchange, CompletableFuture<T> result, Consumer<T> answer) {
        result.whenComplete((value, failure) -> exchange.resume(() -> {
            if (failure != null) {
                throw new Problem(
                        Code.UNAVAILABLE,
                        failure instanceof TimeoutException || failure.getCause() instanceof TimeoutException
                                ? "this node, or those that it asked, did not answer in time"
                                : "this node could not answer: " + failure);
            }
            answer.accept(value);
        }));
    }
}
