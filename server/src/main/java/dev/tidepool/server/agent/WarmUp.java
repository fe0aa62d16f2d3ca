package dev.tidepool.server.agent;

import dev.tidepool.client.rehearsal.Rehearsal;
import dev.tidepool.driver.Route;
import dev.tidepool.server.gateway.http.Json;
import dev.tidepool.transport.system.ThreadPriorities;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** An agent's warm-up, which costs the nodes one read. See journal/agent-warm-up.md. */
final class WarmUp {
    /** Four times as many gained nothing. */
    private static final int REHEARSED_VOLUMES = 64;

    private static final int PROBES = 300;

    private WarmUp() {}

    /** Stubs warm the client, probes warm the way from the socket to the loop, and a real read loads what lies between. */
    static void run(Path socket, List<Route> held) throws IOException {
        Rehearsal.once(REHEARSED_VOLUMES).join();
        // With no volume held, its server's own reads will come before any promote.
        if (!held.isEmpty()) {
            call(
                    socket,
                    "POST /v1/read",
                    Json.write(Map.of("volume", held.get(0).name())));
        }
        for (int i = 0; i < PROBES; i++) {
            call(socket, "GET /healthz", new byte[0]);
        }
        ThreadPriorities.lowerCompilers();
    }

    private static void call(Path socket, String line, byte[] body) throws IOException {
        String head = line + " HTTP/1.1\r\nConnection: close\r\nContent-Type: " + Json.TYPE + "\r\nContent-Length: "
                + body.length + "\r\n\r\n";
        try (var self = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
            self.write(new ByteBuffer[] {StandardCharsets.UTF_8.encode(head), ByteBuffer.wrap(body)});
            Channels.newInputStream(self).readAllBytes();
        }
    }
}
