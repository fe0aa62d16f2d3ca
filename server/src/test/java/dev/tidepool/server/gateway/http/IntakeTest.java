package dev.tidepool.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.server.gateway.access.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalServerChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a connection's requests may hold, on connections in memory. */
class IntakeTest {
    private static final int CONNECTIONS = 30;
    private static final int CALLS = 20_000;

    private final List<Exchange> waiting = new ArrayList<>();
    private final Routes routes = new Routes()
            .post("/v1/read", Caller.Role.SERVER, waiting::add)
            .post("/v1/promote-all", Caller.Role.SERVER, waiting::add)
            .post("/v1/promote", Caller.Role.SERVER, exchange -> exchange.json(Code.OK, Map.of()));
    private final Room room = new Room(CONNECTIONS, 0);

    /** HTTP/2 tells a server's end by its parent. */
    private static class Accepted extends EmbeddedChannel {
        Accepted() {
            super(new LocalServerChannel(), DefaultChannelId.newInstance(), true, false);
        }
    }

    @Test
    void aCallerThatCancelsAndNeverReadsIsClosed() {
        var deaf = new Accepted() {
            @Override
            protected void doWrite(ChannelOutboundBuffer queue) {}
        };
        assertThat(cancelledCallsUntilClosed(deaf)).isBetween(1_000, Room.MAX_QUEUED_BYTES / 256);
    }

    @Test
    void aCallerThatCancelsAndReadsIsNot() {
        var reader = new Accepted();
        assertThat(cancelledCallsUntilClosed(reader)).isEqualTo(CALLS);
        reader.finishAndReleaseAll();
    }

    @Test
    void otherWorkLeavesConnectionsForPromotes() {
        for (int i = 0; i < 2 * CONNECTIONS; i++) {
            assertThat(post("/v1/read", "")).isIn("", "HTTP/1.1 429");
        }
        assertThat(waiting).hasSizeGreaterThan(CONNECTIONS / 2);
        assertThat(post("/v1/promote", "")).isEqualTo("HTTP/1.1 200");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStreamIsClosedOnlyIfTooMuchOfItIsUnread(boolean reads) {
        EmbeddedChannel socket = connect(
                reads
                        ? new Accepted()
                        : new Accepted() {
                            @Override
                            protected void doWrite(ChannelOutboundBuffer queue) {}
                        });
        socket.writeInbound(Unpooled.copiedBuffer("POST /v1/promote-all HTTP/1.1\r\n\r\n", StandardCharsets.UTF_8));
        AnswerStream stream = waiting.get(0).stream(100);
        for (int i = 0; i < 33; i++) {
            stream.add(Code.OK, new byte[Room.MAX_UNSENT_BYTES / 32]);
            socket.runPendingTasks();
            socket.releaseOutbound();
        }
        assertThat(socket.isOpen()).isEqualTo(reads);
    }

    @Test
    void workThatWaitsKeepsNoBody() {
        post("/v1/read", " ".repeat(100_000));
        assertThat(waiting)
                .singleElement()
                .extracting(each -> each.body().length)
                .isEqualTo(0);
    }

    @Test
    void eachAnswerOfABurstLeavesBeforeTheNextIsMade() {
        var queue = new ArrayDeque<Runnable>();
        var sent = new ArrayList<Code>();
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        var exchange = new Exchange(
                head,
                false,
                Caller.ANYONE,
                headers -> Caller.ANYONE,
                new byte[0],
                queue::add,
                CompletableFuture::new,
                (code, response) -> sent.add(code),
                answers -> {
                    throw new AssertionError("nothing is streamed");
                });
        exchange.resume(() -> exchange.json(Code.OK, Map.of()));
        queue.remove().run();
        assertThat(sent).containsExactly(Code.OK);
    }

    @Test
    void aTargetMayBeAWholeUrl() {
        assertThat(post("http://localhost:7400/v1/promote", "")).isEqualTo("HTTP/1.1 200");
    }

    private int cancelledCallsUntilClosed(EmbeddedChannel socket) {
        connect(socket).writeInbound(Http2CodecUtil.connectionPrefaceBuf(), hex("000000040000000000"));
        int calls = 0;
        for (; calls < CALLS && socket.isOpen(); calls++) {
            String stream = "%08x".formatted(2 * calls + 1);
            socket.writeInbound(hex("0000030105" + stream + "828684"));
            if (socket.isOpen()) {
                socket.writeInbound(hex("0000040300" + stream + "00000008"));
            }
        }
        return calls;
    }

    /** The start of the answer, which is empty while the request waits. */
    private String post(String target, String body) {
        EmbeddedChannel socket = connect(new EmbeddedChannel());
        if (!socket.isOpen()) {
            return "closed";
        }
        String request = "POST " + target + " HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        socket.writeInbound(Unpooled.copiedBuffer(request, StandardCharsets.UTF_8));
        ByteBuf answer = socket.readOutbound();
        return answer == null ? "" : answer.toString(0, "HTTP/1.1 200".length(), StandardCharsets.UTF_8);
    }

    private EmbeddedChannel connect(EmbeddedChannel socket) {
        room.connected(socket);
        socket.pipeline().addLast(new Protocols(routes, headers -> new Caller(Caller.Role.SERVER, "west"), room));
        return socket;
    }

    private static ByteBuf hex(String frames) {
        return Unpooled.wrappedBuffer(HexFormat.of().parseHex(frames));
    }
}
