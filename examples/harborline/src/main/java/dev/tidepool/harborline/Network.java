package dev.tidepool.harborline;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Calls to storage servers, by name. */
public interface Network {
    int TIMEOUT_MS = 500;

    /** A primary's answer may have waited for its own call to the mirror. */
    int HOST_TIMEOUT_MS = 2 * TIMEOUT_MS;

    /** The answer if it is {@link Message.Kind#DONE}; empty if it is not, or if none came in time. */
    Optional<Message> call(String server, Message request);

    /** Reads {@code SERVER=[HOST:]PORT}. The sample's packets are not authenticated, so it stays on loopback. */
    static Map<String, InetSocketAddress> addresses(List<String> servers) {
        var addresses = new TreeMap<String, InetSocketAddress>();
        for (String each : servers) {
            Matcher parts =
                    Pattern.compile("(.+)=(?:(127(?:\\.\\d+){3}):)?(\\d+)").matcher(each);
            if (!parts.matches()) {
                throw new IllegalArgumentException("expected SERVER=PORT or SERVER=127.X.Y.Z:PORT, not " + each);
            }
            String host = Objects.requireNonNullElse(parts.group(2), "127.0.0.1");
            addresses.put(parts.group(1), new InetSocketAddress(host, Integer.parseInt(parts.group(3))));
        }
        return addresses;
    }

    static Network udp(InetAddress from, Map<String, InetSocketAddress> addresses, int timeoutMs) {
        return (server, request) -> {
            InetSocketAddress address = Objects.requireNonNull(addresses.get(server), server);
            // A socket for each call, so that a late answer finds nobody.
            try (var socket = new DatagramSocket(0, from)) {
                socket.connect(address);
                socket.setSoTimeout(timeoutMs);
                request.send(socket, address);
                return Optional.of(Message.receive(socket).message())
                        .filter(answer -> answer.kind() == Message.Kind.DONE
                                && answer.block().index() == request.block().index()
                                && answer.block().version() >= request.block().version());
            } catch (IOException unanswered) {
                return Optional.empty();
            }
        };
    }
}
