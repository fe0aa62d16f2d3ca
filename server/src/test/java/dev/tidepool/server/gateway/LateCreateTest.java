package dev.tidepool.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LateCreateTest extends ServedCluster {
    @Test
    void aDeletedNameIsUsedAgainOnlyForACallerThatStillWaits() throws IOException {
        assertThat(second.write("delete", "{'volume':'v'}").summary()).isEqualTo("200 ok");
        String body = "{\"volume\":\"v\",\"primary\":\"east\"}";
        String request = "POST /v1/create HTTP/1.1\r\nHost: node\r\nConnection: close\r\nAuthorization: Bearer "
                + operatorToken + "\r\nContent-Type: application/json\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body;

        var resumed = new CompletableFuture<Void>();
        cluster.process(0).loop().execute(resumed::join);
        try (Socket socket = first.connect()) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            socket.shutdownOutput();
            resumed.complete(null);
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .doesNotStartWith("HTTP/1.1 200");
        } finally {
            resumed.complete(null);
        }
        assertThat(first.get("/v1/read?volume=v").status()).isEqualTo(404);

        String answer = first.raw(request);
        while (answer.startsWith("HTTP/1.1 503")) { // As on a very slow machine.
            answer = first.raw(request);
        }
        assertThat(answer).startsWith("HTTP/1.1 200");
    }
}
