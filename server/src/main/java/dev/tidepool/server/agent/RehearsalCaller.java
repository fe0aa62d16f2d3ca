package dev.tidepool.server.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Just enough of an HTTP/1.1 and a gRPC client to make one small call at a time, and see that it was answered. */
final class RehearsalCaller implements AutoCloseable {
    private static final String KEY_HEADER = "idempotency-key";

    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
    private final SocketChannel http1;
    private final SocketChannel http2;
    private final DataInputStream fromHttp1;
    private final DataInputStream fromHttp2;
    private int stream = -1;

    RehearsalCaller(SocketAddress server) throws IOException {
        http1 = SocketChannel.open(server);
        http2 = SocketChannel.open(server);
        fromHttp1 = new DataInputStream(new BufferedInputStream(Channels.newInputStream(http1)));
        fromHttp2 = new DataInputStream(new BufferedInputStream(Channels.newInputStream(http2)));
        ByteBuf out = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        writeFrame(out, Http2FrameTypes.SETTINGS, 0, 0, Unpooled.EMPTY_BUFFER);
        // Room for every answer, so that flow control needs no further thought.
        writeFrame(out, Http2FrameTypes.WINDOW_UPDATE, 0, 0, Unpooled.copyInt(Integer.MAX_VALUE / 2));
        http2.write(out.nioBuffer());
    }

    void post(String name, @Nullable String key, byte[] json) throws IOException {
        String head = "POST /v1/" + name.toLowerCase(Locale.ROOT) + " HTTP/1.1\r\nHost: agent\r\n"
                + (key == null ? "" : KEY_HEADER + ": " + key + "\r\n")
                + "Tidepool-Timeout-Ms: 1000\r\nContent-Type: application/json\r\nContent-Length: " + json.length
                + "\r\n\r\n";
        http1.write(Unpooled.copiedBuffer(head.getBytes(UTF_8), json).nioBuffer());
        var answer = new StringBuilder();
        while (answer.indexOf("}\n") < 0) {
            answer.append((char) fromHttp1.readByte())
                    .append(new String(fromHttp1.readNBytes(fromHttp1.available()), UTF_8));
        }
        if (answer.indexOf("HTTP/1.1 200") != 0) {
            throw new IOException("a rehearsed call failed: " + answer);
        }
    }

    void call(String name, @Nullable String key, byte[] message) throws IOException {
        stream += 2;
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority("localhost")
                .path("/tidepool.v1.Tidepool/" + name)
                .add("content-type", "application/grpc")
                .add("grpc-timeout", "1000m");
        ByteBuf block = Unpooled.buffer();
        try {
            encoder.encodeHeaders(stream, key == null ? headers : headers.add(KEY_HEADER, key), block);
        } catch (Http2Exception e) {
            throw new IOException(e);
        }
        ByteBuf out = Unpooled.buffer();
        writeFrame(out, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, stream, block);
        ByteBuf data = Unpooled.buffer().writeByte(0).writeInt(message.length).writeBytes(message);
        writeFrame(out, Http2FrameTypes.DATA, Http2Flags.END_STREAM, stream, data);
        http2.write(out.nioBuffer());
        awaitTrailers();
    }

    @Override
    public void close() throws IOException {
        try (http1;
                http2) {
            encoder.close();
        }
    }

    /** Only a call that succeeded has a message. */
    private void awaitTrailers() throws IOException {
        boolean hadMessage = false;
        for (boolean ended = false; !ended; ) {
            int lengthAndType = fromHttp2.readInt();
            int flags = fromHttp2.readByte();
            boolean ours = fromHttp2.readInt() == stream;
            fromHttp2.skipNBytes(lengthAndType >>> Byte.SIZE);
            hadMessage |= ours && (byte) lengthAndType == Http2FrameTypes.DATA;
            ended = ours && (flags & Http2Flags.END_STREAM) != 0;
        }
        if (!hadMessage) {
            throw new IOException("a rehearsed gRPC call failed");
        }
    }

    private static void writeFrame(ByteBuf out, byte type, int flags, int stream, ByteBuf payload) {
        out.writeMedium(payload.readableBytes())
                .writeByte(type)
                .writeByte(flags)
                .writeInt(stream);
        out.writeBytes(payload);
    }
}
