package dev.tidepool.server.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidepool.client.TidepoolClient;
import dev.tidepool.env.Role;
import dev.tidepool.server.InProcessCluster;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes, and the means to start and call an agent of the server west. */
@SuppressWarnings("NullAway.Init")
@Timeout(120)
abstract class AgentRig {
    InProcessCluster cluster;
    TidepoolClient operator;

    @TempDir
    Path folder;

    @BeforeEach
    void startCluster(@TempDir Path shared) throws IOException {
        cluster = new InProcessCluster(shared);
        operator = TidepoolClient.builder().rehearse(false).open(cluster.file);
    }

    @AfterEach
    void stopCluster() {
        operator.close();
        cluster.close();
    }

    Agent start(@Nullable String group) throws IOException {
        return start(cluster.file, group);
    }

    /** Puts a credential where {@link #startWithCredential} looks for it. */
    void give(Credential credential) throws IOException {
        CredentialFile.of(cluster.cluster, credential).write(folder.resolve("given"));
    }

    Credential issue(Role role, String name, Duration life) {
        return Credential.issue(cluster.cluster, role, name, 0, Instant.now().plus(life))
                .renewableFor(Duration.ofDays(30), cluster.cluster);
    }

    Agent startWithCredential() throws IOException {
        return start(folder.resolve("given"), null);
    }

    /** The class's timeout ends the wait. */
    static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }

    Agent startForReaders() throws IOException {
        var config = new Agent.Config(null, folder.resolve("given"), folder.resolve("data"), socket(), null, null);
        return Agent.start(config, TidepoolClient.builder().rehearse(false));
    }

    private Agent start(Path file, @Nullable String group) throws IOException {
        return Agent.start(
                new Agent.Config("west", file, folder.resolve("data"), socket(), group, null),
                TidepoolClient.builder().rehearse(false));
    }

    Path socket() {
        return folder.resolve("agent.sock");
    }

    String get(String path) throws IOException {
        return send("GET " + path, "");
    }

    String post(String name, String json) throws IOException {
        return send("POST /v1/" + name, json.replace('\'', '"'));
    }

    String send(String line, String body) throws IOException {
        String request = line + " HTTP/1.1\r\nConnection: close\r\nContent-Type: application/json\r\nIdempotency-Key: "
                + System.currentTimeMillis() / 1_000 + ".000-key\r\nContent-Length: " + body.length() + "\r\n\r\n"
                + body;
        try (var channel = SocketChannel.open(UnixDomainSocketAddress.of(socket()))) {
            channel.write(ByteBuffer.wrap(request.getBytes(UTF_8)));
            return new String(Channels.newInputStream(channel).readAllBytes(), UTF_8);
        }
    }
}
