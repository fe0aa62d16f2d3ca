package dev.tidepool.server.gateway.api;

import com.google.protobuf.Message;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.clock.ClusterClock;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Exchange;
import dev.tidepool.server.gateway.http.Grpc;
import dev.tidepool.server.gateway.http.Json;
import dev.tidepool.server.gateway.http.Problem;
import dev.tidepool.server.gateway.http.RequestMetrics;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.v1.Reply;
import dev.tidepool.wire.Bytes;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The routes of the volume and key operations, and the one path that all their requests take. */
public final class VolumeApi {
    private static final String TIMEOUT_HEADER = "Tidepool-Timeout-Ms";
    private static final Pattern TIMEOUT_MS = Pattern.compile("[1-9]\\d{0,8}");
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(60);

    /** A tenth of a gRPC deadline is kept for the way back, so that the caller hears why there was no answer. */
    private static final int WAY_BACK_ONE_IN = 10;

    private static final int WARM_CALLS = 5;
    private static final int WARM_ITEMS = 100;

    private final Backend backend;
    private final EventLoop loop;
    private final Desk desk;
    private final TokenGate gate;
    private final ClusterClock clock;
    private final Quota quota;

    public VolumeApi(Backend backend, Quota quota) {
        this.backend = backend;
        this.quota = quota;
        clock = backend.clock();
        loop = backend.loop();
        desk = new Desk(backend);
        gate = new TokenGate(backend);

        rehearse();
    }

    /** Initializes protobuf, and no other library. */
    public static void loadMessages() {
        for (Message message : List.of(
                Endpoint.PROMOTE.empty(),
                Reply.getDefaultInstance(),
                dev.tidepool.v1.VolumeRecord.getDefaultInstance())) {
            var unused = message.getAllFields();
        }
    }

    /** Decodes and encodes a promote that goes nowhere, so that the first real one does not wait for this code to load. */
    private static void rehearse() {
        byte[] json = Json.write(Map.of("volume", "v", "server", "s", "epoch", 1));
        var order = (Order.Act) Endpoint.PROMOTE.order(request -> JsonForm.read(Json.parse(json), request));
        RequestKeys.of("1000000000.000-id", Caller.ANYONE, order);
        var refused = new Result(Verdict.REFUSED, new VolumeRecord(1, "s", null), List.of(Bytes.EMPTY));
        JsonForm.response(Answer.of(refused)).release();
        GrpcForm.response(Endpoint.PROMOTE, Answer.of(refused)).release();
    }

    /** Has the JVM compile what each item of a {@code promote-all} runs on the server's thread. Returns how the items ended. */
    public RequestMetrics warmUp() {
        for (int i = 0; i < WARM_CALLS * WARM_ITEMS; i++) {
            rehearse();
        }
        return Many.promotes(this, quota).rehearse(WARM_CALLS, WARM_ITEMS);
    }

    /** The words with which the API explains a reason to people. */
    public static String messageFor(Outcome.Reason reason) {
        return Answer.notApplied(reason).reply().getMessage();
    }

    public void addTo(Routes routes) {
        for (Endpoint<?> endpoint : Endpoint.ALL) {
            routes.metrics().name(endpoint.operation(), endpoint.httpPath(), endpoint.grpcPath());
            routes.post(
                    endpoint.httpPath(), Caller.Role.READER, handler(endpoint, JsonForm::readBody, JsonForm::response));
            routes.post(
                    endpoint.grpcPath(),
                    Caller.Role.READER,
                    handler(endpoint, GrpcForm::read, answer -> GrpcForm.response(endpoint, answer)));
        }
        for (Endpoint<?> endpoint : Endpoint.READS) {
            routes.get(
                    endpoint.httpPath(),
                    Caller.Role.READER,
                    handler(endpoint, JsonForm::readQuery, JsonForm::response));
        }
        Many.all(this, quota).forEach(many -> many.addTo(routes));
        new Follow(loop, desk, gate, quota).addTo(routes);
        routes.getWithAnyToken("/v1/whoami", this::whoami)
                .resource("/openapi.json", Json.TYPE, "/openapi.json")
                .resource("/tidepool.proto", "text/plain; charset=utf-8", "/tidepool.proto");
    }

    private Consumer<Exchange> handler(
            Endpoint<?> endpoint,
            BiConsumer<Exchange, Message.Builder> decode,
            Function<Answer, FullHttpResponse> encode) {
        return exchange -> checkingInput(() -> run(
                exchange,
                endpoint.order(request -> decode.accept(exchange, request)),
                answer -> exchange.send(answer.code(), encode.apply(answer))));
    }

    static void checkingInput(Runnable step) {
        try {
            step.run();
        } catch (IllegalArgumentException e) {
            throw Problem.badInput(String.valueOf(e.getMessage()));
        }
    }

    /** Either throws, or replies once, later, on the server's thread. */
    void run(Exchange exchange, Order order, Consumer<Answer> reply) {
        Caller caller = exchange.caller();
        order.admit(caller);
        OperatorAction action = caller.provisions() ? OperatorAction.of(order) : null;
        start(
                exchange,
                order,
                action == null ? reply : action.logged(backend, caller.role().label() + " " + caller.name(), reply));
    }

    private void start(Exchange exchange, Order order, Consumer<Answer> reply) {
        Caller caller = exchange.caller();
        long timeoutNs = timeoutOf(exchange).toNanos();
        if (order instanceof Order.Act act) {
            Request request = requestOf(exchange, act, timeoutNs);
            boolean urgent = request.priority() == Priority.FAILOVER;
            TokenGate.Work work = (leftNs, done) -> desk.submit(act.volume(), request.within(leftNs), done);
            var guarded =
                    gate.guard(exchange, act.volume(), request.priority(), timeoutNs, request.key() != null, work);
            onLoop(urgent, exchange, quota.take(caller, urgent, request.checkedSizeBytes()), guarded, reply);
        } else if (order instanceof Order.Create create) {
            String header = exchange.header(RequestKeys.HEADER);
            Request.Key key = header == null ? null : RequestKeys.of(header, caller, create);
            TokenGate.Work work = (leftNs, done) -> desk.create(create.volume(), key, leftNs, done);
            var guarded = gate.guard(exchange, null, Priority.CLIENT, timeoutNs, key != null, work);
            onLoop(false, exchange, quota.take(caller, false, exchange.body().length), guarded, reply);
        } else if (order instanceof Order.ListKeys list) {
            TokenGate.Work work = (leftNs, done) -> desk.listKeys(list, leftNs, done);
            var guarded = gate.guard(exchange, list.volume(), Priority.CLIENT, timeoutNs, false, work);
            onLoop(false, exchange, quota.take(caller, false, 0), guarded, reply);
        } else if (order instanceof Order.Watch watch) {
            Runnable leave = quota.takeWatch(caller);
            CompletionStage<?> hungUp = exchange.hungUp();
            TokenGate.Work work = (leftNs, done) -> desk.watch(watch, leftNs, hungUp, done);
            onLoop(
                    false,
                    exchange,
                    leave,
                    gate.guardWait(exchange, watch.volume(), timeoutNs, work),
                    afterAWait(exchange, reply));
        } else if (order instanceof InventoryOrder.Changes changes) {
            TokenGate.Work work = (leftNs, done) -> changes.run(desk, leftNs, done);
            onLoop(
                    false,
                    exchange,
                    changes.takeRoom(quota, caller),
                    gate.guardWait(exchange, null, timeoutNs, work),
                    afterAWait(exchange, reply));
        } else if (order instanceof InventoryOrder inventory) {
            TokenGate.Work work = (leftNs, done) -> inventory.run(desk, leftNs, done);
            var guarded = gate.guard(exchange, null, Priority.CLIENT, timeoutNs, false, work);
            onLoop(
                    false,
                    exchange,
                    inventory.takeRoom(quota, caller),
                    guarded,
                    answer -> reply.accept(inventory.asAsked(answer)));
        }
    }

    private static Consumer<Answer> afterAWait(Exchange exchange, Consumer<Answer> reply) {
        return answer -> {
            exchange.identifyAgain();
            reply.accept(answer);
        };
    }

    private void onLoop(
            boolean urgent,
            Exchange exchange,
            Runnable leave,
            Consumer<Consumer<Answer>> work,
            Consumer<Answer> reply) {
        Executor queue = urgent ? loop::executeFirst : loop;
        try {
            queue.execute(() -> work.accept(desk.explaining(answer -> exchange.resume(() -> {
                leave.run();
                reply.accept(answer);
            }))));
        } catch (RejectedExecutionException e) {
            leave.run();
            throw new Problem(Code.UNAVAILABLE, "this node is stopping");
        }
    }

    /** A request that ends an epoch needs no key, and so no clock, since an epoch ends only once. */
    private static Request requestOf(Exchange exchange, Order.Act order, long timeoutNs) {
        Action action = order.action();
        Request plain = Request.of(action, timeoutNs);
        if (exchange.caller().role() == Caller.Role.SERVER) {
            plain = plain.forServer(exchange.caller().name());
        }
        String key = exchange.header(RequestKeys.HEADER);
        if (action.readOnly() || (key == null && action.endsEpoch())) {
            return plain;
        }
        return plain.withKey(RequestKeys.of(key, exchange.caller(), order));
    }

    static Duration timeoutOf(Exchange exchange) {
        Duration timeout = Duration.ofNanos(Timeouts.PATIENT_NS);
        Duration left = Grpc.timeLeft(exchange);
        String header = exchange.header(TIMEOUT_HEADER);
        if (left != null) {
            timeout = left.minus(left.dividedBy(WAY_BACK_ONE_IN));
        } else if (header != null) {
            if (!TIMEOUT_MS.matcher(header).matches()) {
                throw Problem.badInput(TIMEOUT_HEADER + " must be a whole number above 0");
            }
            timeout = Duration.ofMillis(Long.parseLong(header));
        }
        return timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT;
    }

    private void whoami(Exchange exchange) {
        Caller caller = exchange.caller();
        var answer = new TreeMap<String, Object>(Map.of("role", caller.role().label(), "name", caller.name()));
        if (!caller.prefix().isEmpty()) {
            answer.put("prefix", caller.prefix());
        }
        Tokens.expiryIn(String.valueOf(exchange.header("authorization")))
                .ifPresent(expiry -> answer.put(
                        "expires_in_s", expiry.getEpochSecond() - TimeUnit.MICROSECONDS.toSeconds(clock.nowUs())));
        if (!caller.role().hasCredentials()) {
            exchange.json(Code.OK, answer);
            return;
        }
        // It tells nothing of any volume, so it goes by this node's word if no other answers.
        exchange.askLater(loop, gate.check(exchange, Scheduler.SECOND), checked -> {
            if (checked.code() == Code.UNAUTHENTICATED) {
                throw new Problem(Code.UNAUTHENTICATED, checked.reply().getMessage());
            }
            exchange.json(Code.OK, answer);
        });
    }
}
