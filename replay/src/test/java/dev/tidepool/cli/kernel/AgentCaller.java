package dev.tidepool.cli.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One HTTP/1.1 connection to an agent. The JDK's own clients cannot use a Unix socket. */
final class AgentCaller implements AutoCloseable {
    private static final String LENGTH = "content-length: ";

    private static final AtomicLong KEYS = new AtomicLong();

    private final SocketChannel channel;
    private final InputStream in;

    AgentCaller(Path socket) throws IOException {
        channel = SocketChannel.open(UnixDomainSocketAddress.of(socket));
        in = new BufferedInputStream(Channels.newInputStream(channel));
    }

    JsonNode call(String name, Map<String, Object> fields, Duration timeout) throws IOException {
        return JsonMapper.shared().readTree(send(encode(name, fields, timeout)));
    }

    static byte[] encode(String name, Map<String, Object> fields, Duration timeout) {
        String body = JsonMapper.shared().writeValueAsString(fields);
        long nowMs = System.currentTimeMillis();
        String key = name.equals("promote")
                ? ""
                : "Idempotency-Key: " + nowMs / 1_000 + "."
                        + Long.toString(1_000 + nowMs % 1_000).substring(1) + "-" + KEYS.incrementAndGet() + "\r\n";
        return ("POST /v1/" + name + " HTTP/1.1\r\nContent-Type: application/json\r\n" + key
                        + "Tidepool-Timeout-Ms: " + timeout.toMillis() + "\r\n" + LENGTH + body.length() + "\r\n\r\n"
                        + body)
                .getBytes(UTF_8);
    }

    /** Returns the answer's body. */
    String send(byte[] request) throws IOException {
        channel.write(ByteBuffer.wrap(request));
        int length = 0;
        for (String line = line(); !line.isEmpty(); line = line()) {
            length = line.startsWith(LENGTH) ? Integer.parseInt(line.substring(LENGTH.length())) : length;
        }
        return new String(in.readNBytes(length), UTF_8);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private String line() throws IOException {
        var line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                throw new EOFException("the agent hung up");
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
