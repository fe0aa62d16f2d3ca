package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.v1.ClaimRequest;
import dev.tidepool.v1.Reply;
import dev.tidepool.v1.VolumeRequest;
import io.grpc.InsecureChannelCredentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whatever other callers hold open, a promote is answered. */
class CrowdTest extends ServedCluster {
    private static final ClaimRequest CLAIM = ClaimRequest.newBuilder()
            .setVolume("v")
            .setServer("west")
            .setEpoch(1)
            .build();

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void callersThatConnectTogetherEvictIdleConnectionsAndNotEachOther() throws IOException {
        for (int i = 0; i < 1_024; i++) {
            Socket idle = connect();
            send(idle, head("GET /v1/whoami", mint(Caller.Role.SERVER, "s" + i)) + "\r\n");
            assertThat(statusLine(idle)).isEqualTo("HTTP/1.1 200");
        }
        for (int i = 0; i < 50; i++) {
            connect();
        }
        List<Socket> newcomers = sockets.subList(1_024, sockets.size());
        String body = PROMOTE.replace('\'', '"');
        String head = head("POST /v1/promote", mint(Caller.Role.SERVER, "west"))
                + "Content-Type: application/json\r\nContent-Length: " + body.length() + "\r\n\r\n";
        for (String part : List.of(head, body)) {
            for (Socket newcomer : newcomers) {
                send(newcomer, part);
            }
        }
        for (Socket newcomer : newcomers) {
            assertThat(statusLine(newcomer)).isEqualTo("HTTP/1.1 200");
        }
        assertThat(new String(sockets.get(0).getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .as("the longest idle connection has been closed")
                .contains("\"s0\"");
    }

    @Test
    void aPromotePassesSlowReadsOnItsChannelAndOutlivesTheirCancelling()
            throws IOException, ExecutionException, InterruptedException {
        loseTheMajority();
        Map<String, String> token = Map.of("authorization", "Bearer " + operatorToken);
        var read = VolumeRequest.newBuilder().setVolume("v").build();
        try (var grpc = new GrpcCaller(first.url(), InsecureChannelCredentials.create())) {
            List<Future<Reply>> reads = Stream.generate(() -> grpc.start("Read", read, token))
                    .limit(256)
                    .toList();
            Future<Reply> promote = grpc.start("Promote", CLAIM, token);
            awaitEarlierCalls(grpc);
            assertThat(reads).noneMatch(Future::isDone);
            reads.forEach(each -> each.cancel(true));
            awaitEarlierCalls(grpc);
            cluster.start(cluster.nodes.get(3));
            assertThat(promote.get().getRecord().getPrimary()).isEqualTo("west");
        }
    }

    @Test
    void oneTokensHalfSentRequestsGiveWay() throws IOException, Http2Exception {
        String hog = mint(Caller.Role.SERVER, "hog");
        for (int i = 0; i < 17; i++) {
            beginStreams(connect(), hog, 256);
        }
        assertThat(first.token(mint(Caller.Role.SERVER, "west"))
                        .post("promote", PROMOTE)
                        .summary())
                .isEqualTo("200 ok");
    }

    /** A call without a token is refused at once, and a channel's calls arrive in order. */
    private static void awaitEarlierCalls(GrpcCaller grpc) {
        assertThat(grpc.start("Promote", CLAIM, Map.of()))
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableThat()
                .withMessageContaining("UNAUTHENTICATED");
    }

    /** Sends the heads of HTTP/2 requests and no bodies, and waits until they have been read. */
    private static void beginStreams(Socket socket, String token, int streams) throws IOException, Http2Exception {
        int endHeaders = 4;
        ByteBuf out = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        frame(out, Http2FrameTypes.SETTINGS, 0, 0, Unpooled.EMPTY_BUFFER);
        var headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .path("/v1/put")
                .add("authorization", "Bearer " + token);
        try (var encoder = new DefaultHttp2HeadersEncoder()) {
            for (int stream = 1; stream < 2 * streams; stream += 2) {
                ByteBuf block = Unpooled.buffer();
                encoder.encodeHeaders(stream, headers, block);
                frame(out, Http2FrameTypes.HEADERS, endHeaders, stream, block);
            }
        }
        frame(out, Http2FrameTypes.PING, 0, 0, Unpooled.copyLong(0));
        socket.getOutputStream().write(ByteBufUtil.getBytes(out));
        var in = new DataInputStream(socket.getInputStream());
        for (byte type = 0; type != Http2FrameTypes.PING; ) {
            int lengthAndType = in.readInt();
            type = (byte) lengthAndType;
            in.skipNBytes(1L + Integer.BYTES + (lengthAndType >>> Byte.SIZE));
        }
    }

    private static void frame(ByteBuf out, byte type, int flags, int stream, ByteBuf payload) {
        out.writeMedium(payload.readableBytes())
                .writeByte(type)
                .writeByte(flags)
                .writeInt(stream)
                .writeBytes(payload);
    }

    private Socket connect() throws IOException {
        Socket socket = first.connect();
        sockets.add(socket);
        return socket;
    }

    private static String head(String line, String token) {
        return line + " HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n";
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    }

    private static String statusLine(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), StandardCharsets.UTF_8);
    }
}
