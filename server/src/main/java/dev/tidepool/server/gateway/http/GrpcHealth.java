package dev.tidepool.server.gateway.http;

import com.google.protobuf.Int32Value;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.StringValue;
import dev.tidepool.env.Timeouts;
import dev.tidepool.server.gateway.access.Caller;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The service {@code grpc.health.v1.Health}. Its messages have one field each, and are encoded as the well-known wrappers are. */
@SuppressWarnings("FutureReturnValueIgnored") // A watch ends with its stream, whatever fails.
public final class GrpcHealth {
    private static final Set<String> SERVICES = Set.of("", "tidepool.v1.Tidepool");
    private static final int NOTHING_YET = 0;
    private static final int SERVING = 1;
    private static final int NOT_SERVING = 2;
    private static final int SERVICE_UNKNOWN = 3;

    /** A client watches once on each connection, so no other caller can use up its room. */
    private static final AttributeKey<Semaphore> OWN_WATCH = AttributeKey.valueOf("health-watch");

    /** For the further watches of a connection, such as a proxy's. */
    private final Semaphore sharedWatches = new Semaphore(Room.MAX_CONNECTIONS);

    private final Executor loop;
    private final Consumer<Consumer<Boolean>> serving;

    /** {@code serving} is asked on the loop. */
    public GrpcHealth(Executor loop, Consumer<Consumer<Boolean>> serving) {
        this.loop = loop;
        this.serving = serving;
    }

    public void addTo(Routes routes) {
        routes.post("/grpc.health.v1.Health/Check", Caller.Role.NONE, this::check);
        routes.post("/grpc.health.v1.Health/Watch", Caller.Role.NONE, this::watch);
    }

    private void check(Exchange exchange) {
        String service = serviceOf(exchange);
        if (!SERVICES.contains(service)) {
            throw new Problem(Code.NO_SUCH_SERVICE, "there is no service " + service);
        }
        statusOf(service)
                .thenAccept(status ->
                        exchange.send(Grpc.success(Int32Value.of(status).toByteArray())));
    }

    private void watch(Exchange exchange) {
        String service = serviceOf(exchange);
        AnswerStream answers = exchange.stream(AnswerStream.ENDLESS);
        Attribute<Semaphore> ofConnection = answers.socket().attr(OWN_WATCH);
        ofConnection.setIfAbsent(new Semaphore(1));
        Semaphore own = ofConnection.get();
        Semaphore room = own.tryAcquire() ? own : sharedWatches.tryAcquire() ? sharedWatches : null;
        if (room == null) {
            // Clients take UNIMPLEMENTED for healthy. After any other error they ask again.
            statusOf(service)
                    .thenAccept(status -> exchange.resume(() -> answers.fail(
                            Code.OVERLOADED,
                            "overloaded",
                            "this connection has too many health watches",
                            frameOf(status))));
            return;
        }
        Channel stream = answers.detach();
        stream.closeFuture().addListener(closed -> room.release());
        follow(stream, service, NOTHING_YET);
    }

    /** A caller that does not read is told the latest status when it does. */
    private void follow(Channel stream, String service, int told) {
        Consumer<Integer> tell = status -> {
            boolean tells = status != told && stream.isWritable();
            if (tells) {
                stream.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(frameOf(status))));
            }
            stream.eventLoop().schedule(() -> follow(stream, service, tells ? status : told), 1, TimeUnit.SECONDS);
        };
        if (stream.isActive()) {
            statusOf(service).thenAcceptAsync(tell, stream.eventLoop());
        }
    }

    private static byte[] frameOf(int status) {
        return Grpc.frame(Int32Value.of(status).toByteArray());
    }

    private CompletableFuture<Integer> statusOf(String service) {
        if (!SERVICES.contains(service)) {
            return CompletableFuture.completedFuture(SERVICE_UNKNOWN);
        }
        var status = new CompletableFuture<Integer>();
        try {
            loop.execute(() -> serving.accept(yes -> status.complete(yes ? SERVING : NOT_SERVING)));
        } catch (RejectedExecutionException stopping) {
            status.complete(NOT_SERVING);
        }
        // A loop that runs nothing for this long is stuck.
        return status.completeOnTimeout(NOT_SERVING, Timeouts.SLOW_NS, TimeUnit.NANOSECONDS);
    }

    private static String serviceOf(Exchange exchange) {
        try {
            return StringValue.parseFrom(Grpc.message(exchange)).getValue();
        } catch (InvalidProtocolBufferException e) {
            throw Problem.badInput("the message is not a HealthCheckRequest");
        }
    }
}
