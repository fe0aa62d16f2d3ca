package dev.tidepool.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LateUnbarTest extends ServedCluster {
    /** The connection stays open, as when a proxy or a cut hides that the caller has gone. */
    @Test
    void anUnbarThatCameWhileTheNodeStoodStillLiftsNothing() throws Exception {
        assertThat(second.post("bar", "{'server':'spare'}").summary()).isEqualTo("200 ok");
        String body = "{\"server\":\"spare\"}";
        String request = "POST /v1/unbar HTTP/1.1\r\nHost: node\r\nConnection: close\r\nAuthorization: Bearer "
                + operatorToken + "\r\nContent-Type: application/json\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body;

        var stopped = new CompletableFuture<Void>();
        var resumed = new CompletableFuture<Void>();
        cluster.process(0).loop().execute(() -> {
            stopped.complete(null);
            resumed.join();
        });
        stopped.join();
        try (Socket socket = first.connect()) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            Thread.sleep(2_000); // A bar waits this long for a node.
            resumed.complete(null);
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 504");
        } finally {
            resumed.complete(null);
        }
        assertThat(first.get("/v1/servers").at("/servers/1/barred")).isEqualTo("true");
    }
}
