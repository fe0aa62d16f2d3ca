package dev.tidepool.server.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A gRPC call is an HTTP/2 POST whose bodies hold length-prefixed messages, and whose status trails. */
public final class Grpc {
    static final String TYPE = "application/grpc";
    private static final int PREFIX_BYTES = 5;
    private static final Pattern TIMEOUT = Pattern.compile("(\\d{1,8})([HMSmun])");
    private static final Map<String, ChronoUnit> UNITS = Map.of(
            "H",
            ChronoUnit.HOURS,
            "M",
            ChronoUnit.MINUTES,
            "S",
            ChronoUnit.SECONDS,
            "m",
            ChronoUnit.MILLIS,
            "u",
            ChronoUnit.MICROS,
            "n",
            ChronoUnit.NANOS);

    private Grpc() {}

    static boolean isCall(HttpHeaders headers) {
        String type = headers.get(HttpHeaderNames.CONTENT_TYPE, "");
        return type.equals(TYPE) || type.equals(TYPE + "+proto");
    }

    /** The call's one message. */
    public static ByteBuffer message(Exchange exchange) {
        if (!exchange.isGrpc()) {
            throw new Problem(Code.WRONG_CONTENT_TYPE, "this path takes " + TYPE + " over HTTP/2");
        }
        ByteBuffer body = ByteBuffer.wrap(exchange.body());
        if (body.remaining() < PREFIX_BYTES || body.getInt(1) != body.remaining() - PREFIX_BYTES) {
            throw Problem.badInput("a call must carry exactly one message");
        }
        if (body.get(0) != 0) {
            throw new Problem(Code.WRONG_CONTENT_TYPE, "compressed messages are not supported");
        }
        return body.position(PREFIX_BYTES);
    }

    /** The time left to the caller's deadline, if it has one. */
    public static @Nullable Duration timeLeft(Exchange exchange) {
        String header = exchange.header("grpc-timeout");
        if (header == null) {
            return null;
        }
        Matcher parts = TIMEOUT.matcher(header);
        if (!parts.matches()) {
            throw Problem.badInput("grpc-timeout is malformed");
        }
        return Duration.of(Long.parseLong(parts.group(1)), Objects.requireNonNull(UNITS.get(parts.group(2))));
    }

    public static byte[] frame(byte[] message) {
        return ByteBuffer.allocate(PREFIX_BYTES + message.length)
                .putInt(1, message.length)
                .put(PREFIX_BYTES, message)
                .array();
    }

    public static FullHttpResponse success(byte[]... messages) {
        FullHttpResponse response = response(
                Unpooled.wrappedBuffer(Stream.of(messages).map(Grpc::frame).toArray(byte[][]::new)));
        response.trailingHeaders().setInt("grpc-status", Code.OK.grpc);
        return response;
    }

    /** An answer that is all trailers, which are this response's headers. A client's own retries obey the delay. */
    public static FullHttpResponse failure(Code code, String reason, String message, long retryAfterMs) {
        FullHttpResponse response = response(Unpooled.EMPTY_BUFFER);
        response.headers()
                .setInt("grpc-status", code.grpc)
                .set("grpc-message", escape(message))
                .set("tidepool-outcome", code.outcome())
                .set("tidepool-reason", reason);
        if (retryAfterMs > 0) {
            response.headers().set("grpc-retry-pushback-ms", retryAfterMs);
        }
        return response;
    }

    /** No more than gRPC asks for: some clients leave an escaped comma or colon as it is. */
    private static String escape(String message) {
        var escaped = new StringBuilder();
        for (byte each : message.getBytes(StandardCharsets.UTF_8)) {
            if (each > ' ' && each <= '~' && each != '%') {
                escaped.append((char) each);
            } else {
                escaped.append('%').append(HexFormat.of().withUpperCase().toHexDigits(each));
            }
        }
        return escaped.toString();
    }

    private static FullHttpResponse response(ByteBuf body) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, body);
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, TYPE).set("grpc-accept-encoding", "identity");
        return response;
    }
}
