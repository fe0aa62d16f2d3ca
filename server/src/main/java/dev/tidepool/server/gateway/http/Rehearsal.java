package dev.tidepool.server.gateway.http;

import dev.tidepool.server.gateway.access.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Plays a connection of each kind in memory. A node's first caller may come months after its start, with a promote, and
 * should not be the one who waits for this code to load.
 */
final class Rehearsal {
    private static final String HTTP_1 = "GET / HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer none\r\n\r\n";

    /** An empty SETTINGS frame, and a HEADERS frame of "GET /" that ends stream 1. */
    private static final String HTTP_2 = "000000040000000000" + "000003010500000001828684";

    private Rehearsal() {}

    static void play(Doorman doorman, @Nullable SslContext tls) throws IOException {
        Routes routes = new Routes().get("/", Caller.Role.OPERATOR, exchange -> exchange.json(Code.OK, Map.of()));
        Supplier<Protocols> server = () -> new Protocols(routes, doorman, Room.onTcp());
        feed(new EmbeddedChannel(server.get()), Unpooled.copiedBuffer(HTTP_1, StandardCharsets.UTF_8));
        feed(
                new EmbeddedChannel(server.get()),
                Http2CodecUtil.connectionPrefaceBuf(),
                Unpooled.wrappedBuffer(HexFormat.of().parseHex(HTTP_2)));
        if (tls != null) {
            var client = new EmbeddedChannel(new SslHandler(clientEngine()));
            ByteBuf hello = client.readOutbound();
            feed(new EmbeddedChannel(tls.newHandler(client.alloc()), server.get()), hello);
            client.finishAndReleaseAll();
        }
    }

    private static void feed(EmbeddedChannel server, ByteBuf... input) {
        server.writeInbound((Object[]) input);
        server.finishAndReleaseAll();
    }

    /** It only ever says hello. */
    private static SSLEngine clientEngine() throws IOException {
        SSLEngine engine = Tls.trustingNobody().createSSLEngine();
        engine.setUseClientMode(true);
        return engine;
    }
}
