package dev.tidepool.server.gateway.http;

import dev.tidepool.server.gateway.access.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.flow.FlowControlHandler;
import java.io.ByteArrayOutputStream;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Takes the requests of one HTTP/1.1 connection, one at a time, or the request of one HTTP/2 stream. A request is judged
 * by its head, and the body of one that is turned away is read and dropped, so that its sender gets to see why.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a close.
final class Intake extends SimpleChannelInboundHandler<HttpObject> {
    /** Twice the largest action, which leaves room for base64 and JSON's names. */
    static final int MAX_BODY_BYTES = 256 * 1024;

    /** Without a token there is only the health check, which names a service. */
    private static final int MAX_OPEN_BODY_BYTES = 256;

    /** For a body to arrive, and again for its answer to be made and taken. Then the connection or stream is closed. */
    private static final long RECEIVE_SECONDS = 10;

    private static final long ANSWER_SECONDS = 90;

    /** A server must take a whole URL as a request's target too. */
    private static final Pattern ORIGIN = Pattern.compile("^(?i)https?://[^/]*");

    private static final Set<String> PROMOTE_PATHS = Set.of("/v1/promote", "/v1/promote-all");

    private final Routes routes;
    private final Doorman doorman;
    private final Room room;
    private @Nullable Visit visit;

    /** One request, from its head to its answer. */
    private static final class Visit {
        final HttpRequest head;
        final String path;
        final Room.Lease lease;
        final CompletableFuture<Void> hungUp = new CompletableFuture<>();
        final long startNs = System.nanoTime();
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        Caller caller = Caller.ANYONE;
        Consumer<Exchange> handler = unrouted -> {};
        Future<?> deadline;

        @Nullable
        Problem problem;

        boolean inRoom;
        boolean guest;

        Visit(HttpRequest head, Room.Lease lease, Future<?> deadline) {
            this.lease = lease;
            this.head = head;
            this.path =
                    ORIGIN.matcher(new QueryStringDecoder(head.uri()).rawPath()).replaceFirst("");
            this.deadline = deadline;
        }
    }

    Intake(Routes routes, Doorman doorman, Room room) {
        this.routes = routes;
        this.doorman = doorman;
        this.room = room;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part instanceof HttpRequest head) {
            leave();
            visit = new Visit(head, room.lease(context.channel()), closeAfter(context, RECEIVE_SECONDS));
        }
        Visit current = visit;
        if (current == null) {
            return;
        }
        if (part.decoderResult().isFailure()) {
            current.problem = Problem.badInput(
                    "this is not valid HTTP: " + part.decoderResult().cause().getMessage());
            dispatch(context, current, false);
            return;
        }
        try {
            if (part instanceof HttpRequest) {
                admit(current, context.channel() instanceof Http2StreamChannel);
            }
            if (part instanceof HttpContent content && current.problem == null) {
                append(current, content.content());
            }
        } catch (Problem problem) {
            current.problem = problem;
        }
        if (!current.inRoom && !current.guest) {
            current.guest = current.lease.enterAsGuest();
            if (!current.guest) {
                leave();
                context.close();
                return;
            }
        }
        if (part instanceof LastHttpContent) {
            dispatch(context, current, HttpUtil.isKeepAlive(current.head));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (visit != null) {
            visit.hungUp.complete(null);
        }
        leave();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Protocols.drop(context, cause);
    }

    private void admit(Visit current, boolean stream) {
        Routes.Route route = routes.find(current.head.method(), current.path);
        current.handler = route.handler();
        if (route.roles().contains(Caller.Role.NONE)) {
            return;
        }
        Caller caller = doorman.identify(current.head.headers());
        if (!route.roles().contains(caller.role())) {
            throw new Problem(Code.FORBIDDEN, "a " + caller.role().label() + "'s token does not allow this");
        }
        current.caller = caller;
        current.lease.enter(caller);
        current.inRoom = true;
        if (!stream && !PROMOTE_PATHS.contains(current.path)) {
            current.lease.takeUpConnection();
        }
    }

    private void append(Visit current, ByteBuf bytes) {
        int limit = !current.head.method().equals(HttpMethod.POST)
                ? 0
                : current.inRoom ? MAX_BODY_BYTES : MAX_OPEN_BODY_BYTES;
        int size = current.body.size() + bytes.readableBytes();
        if (size > limit) {
            throw new Problem(
                    Code.BODY_TOO_LARGE, "the body of a " + current.head.method() + " is at most " + limit + " bytes");
        }
        current.lease.growTo(size);
        current.body.writeBytes(ByteBufUtil.getBytes(bytes));
    }

    private void dispatch(ChannelHandlerContext context, Visit current, boolean keepAlive) {
        boolean stream = context.channel() instanceof Http2StreamChannel;
        // Answers must leave in the order of their requests, so the next one waits in the socket.
        context.channel().config().setAutoRead(stream);
        current.deadline.cancel(false);
        current.deadline = closeAfter(context, ANSWER_SECONDS);
        current.lease.beginWork();
        boolean grpc = stream && Grpc.isCall(current.head.headers());
        var outlet = new Outlet(context, current, grpc, keepAlive);
        var exchange = new Exchange(
                current.head,
                grpc,
                current.caller,
                doorman,
                current.body.toByteArray(),
                context.executor(),
                () -> listenForHangUp(context, current),
                outlet::send,
                outlet::stream);
        current.body = new ByteArrayOutputStream(0);
        Problem problem = current.problem;
        if (problem == null) {
            exchange.guard(() -> current.handler.accept(exchange));
            exchange.dropBody();
            return;
        }
        FullHttpResponse refusal = exchange.responseTo(problem);
        if (problem.code() == Code.WRONG_METHOD) {
            refusal.headers().set(HttpHeaderNames.ALLOW, String.join(", ", routes.methodsOf(current.path)));
        }
        exchange.send(problem.code(), refusal);
    }

    /** Writes one request's response, and then takes the next request or closes. */
    private final class Outlet {
        private final ChannelHandlerContext context;
        private final Visit current;
        private final boolean grpc;
        private boolean keepAlive;

        Outlet(ChannelHandlerContext context, Visit current, boolean grpc, boolean keepAlive) {
            this.context = context;
            this.current = current;
            this.grpc = grpc;
            this.keepAlive = keepAlive;
        }

        void send(Code code, FullHttpResponse response) {
            count(code);
            sayWhetherKeptAlive(response);
            if (current.head.method().equals(HttpMethod.HEAD)) {
                response.content().skipBytes(response.content().readableBytes());
            }
            end(response);
        }

        AnswerStream stream(int answers) {
            FullHttpResponse empty =
                    grpc ? Grpc.success() : Exchange.response(Code.OK, Json.LINES_TYPE, new byte[0], 0);
            var head = new DefaultHttpResponse(empty.protocolVersion(), empty.status(), empty.headers());
            // HTTP/1.0 has no chunks, so there the close ends the body.
            boolean chunked = !current.head.protocolVersion().equals(HttpVersion.HTTP_1_0);
            keepAlive &= chunked;
            head.headers().remove(HttpHeaderNames.CONTENT_LENGTH);
            HttpUtil.setTransferEncodingChunked(head, chunked);
            sayWhetherKeptAlive(head);
            context.write(head);
            var last = new DefaultLastHttpContent(empty.content(), empty.trailingHeaders());
            return new AnswerStream(
                    context,
                    current.lease,
                    answers,
                    this::count,
                    this::extendDeadline,
                    Intake.this::leave,
                    trailers -> {
                        if (grpc) {
                            last.trailingHeaders().setAll(trailers);
                        }
                        end(last);
                    });
        }

        private void extendDeadline() {
            if (current.deadline.cancel(false)) {
                current.deadline = closeAfter(context, ANSWER_SECONDS);
            }
        }

        private void sayWhetherKeptAlive(HttpResponse response) {
            if (!(context.channel() instanceof Http2StreamChannel)) {
                HttpUtil.setKeepAlive(response.headers(), current.head.protocolVersion(), keepAlive);
                if (!keepAlive) {
                    HttpUtil.setKeepAlive(response, false);
                }
            }
        }

        private void end(LastHttpContent last) {
            current.lease.beginAnswer(last.content().readableBytes());
            context.writeAndFlush(last).addListener(sent -> {
                leave();
                if (sent.isSuccess() && keepAlive) {
                    context.channel().config().setAutoRead(true);
                } else {
                    context.close();
                }
            });
        }

        private void count(Code code) {
            boolean awaited = context.channel().isActive();
            routes.metrics().record(current.path, grpc, awaited ? code : null, System.nanoTime() - current.startNs);
        }
    }

    /** Only a read shows that a connection is closed. What else it brings waits in the flow control, behind this request. */
    private static CompletionStage<?> listenForHangUp(ChannelHandlerContext context, Visit current) {
        ChannelHandlerContext flowControl = context.pipeline().context(FlowControlHandler.class);
        if (flowControl != null) {
            flowControl.read();
        }
        return current.hungUp;
    }

    private void leave() {
        Visit ended = visit;
        visit = null;
        if (ended != null) {
            ended.deadline.cancel(false);
            ended.lease.leave();
        }
    }

    private static Future<?> closeAfter(ChannelHandlerContext context, long seconds) {
        return context.executor().schedule(() -> context.close(), seconds, TimeUnit.SECONDS);
    }
}
