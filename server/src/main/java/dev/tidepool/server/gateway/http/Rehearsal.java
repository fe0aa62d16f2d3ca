package dev.tidepool.server.gateway.http;

import dev.tidepool.server.gateway.access.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalServerChannel;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Map;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Plays a connection of each kind in memory. A node's first caller may come months after its start, with a promote, and
 * should not be the one who waits for this code to load.
 */
public final class Rehearsal {
    private static final String HTTP_1 = "GET / HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer none\r\n\r\n";

    /** An empty SETTINGS frame, and a HEADERS frame of "GET /" that ends stream 1. */
    private static final String HTTP_2 = "000000040000000000" + "000003010500000001828684";

    private Rehearsal() {}

    public static void playHttp1(Doorman doorman) {
        feed(new EmbeddedChannel(answeringAll(doorman)), Unpooled.copiedBuffer(HTTP_1, StandardCharsets.UTF_8));
    }

    static void play(Doorman doorman, @Nullable SslContext tls) throws IOException {
        playHttp1(doorman);
        feed(
                new EmbeddedChannel(answeringAll(doorman)),
                Http2CodecUtil.connectionPrefaceBuf(),
                Unpooled.wrappedBuffer(HexFormat.of().parseHex(HTTP_2)));
        if (tls != null) {
            var client = new EmbeddedChannel(new SslHandler(clientEngine()));
            ByteBuf hello = client.readOutbound();
            feed(new EmbeddedChannel(tls.newHandler(client.alloc()), answeringAll(doorman)), hello);
            client.finishAndReleaseAll();
        }
    }

    /** Calls a route whose handler answers on its own thread. */
    public static void overHttp(Routes routes, Caller caller, String path, byte[] json) {
        String head = "POST " + path + " HTTP/1.1\r\nContent-Type: " + Json.TYPE + "\r\nContent-Length: " + json.length
                + "\r\n\r\n";
        feed(serverOf(routes, caller), Unpooled.wrappedBuffer(head.getBytes(StandardCharsets.UTF_8), json));
    }

    /** The same for gRPC. */
    @SuppressWarnings("FutureReturnValueIgnored") // A write to memory cannot fail.
    public static void overGrpc(Routes routes, Caller caller, String path, byte[] message) {
        var client = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
        ChannelHandlerContext out = client.pipeline().firstContext();
        var head = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .path(path)
                .set("content-type", Grpc.TYPE);
        try (var frames = new DefaultHttp2FrameWriter()) {
            out.write(Http2CodecUtil.connectionPrefaceBuf());
            frames.writeSettings(out, Http2Settings.defaultSettings(), out.newPromise());
            frames.writeHeaders(out, 1, head, 0, false, out.newPromise());
            frames.writeData(out, 1, Unpooled.wrappedBuffer(Grpc.frame(message)), 0, true, out.newPromise());
        }
        out.flush();
        feed(serverOf(routes, caller), client.outboundMessages().toArray());
    }

    private static Protocols answeringAll(Doorman doorman) {
        Routes routes = new Routes().get("/", Caller.Role.OPERATOR, exchange -> exchange.json(Code.OK, Map.of()));
        return new Protocols(routes, doorman, Room.onTcp());
    }

    private static EmbeddedChannel serverOf(Routes routes, Caller caller) {
        return new EmbeddedChannel(
                new LocalServerChannel(),
                DefaultChannelId.newInstance(),
                true,
                false,
                new Protocols(routes, headers -> caller, new Room(1, 1)));
    }

    private static void feed(EmbeddedChannel server, Object... input) {
        server.writeInbound(input);
        server.finishAndReleaseAll();
    }

    /** It only ever says hello. */
    private static SSLEngine clientEngine() throws IOException {
        SSLEngine engine = Tls.trustingNobody().createSSLEngine();
        engine.setUseClientMode(true);
        return engine;
    }
}
