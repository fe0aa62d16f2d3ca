package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidepool.client.Operations;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.server.gateway.http.Json;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.v1.GetRequest;
import dev.tidepool.v1.PutRequest;
import dev.tidepool.wire.Bytes;
import io.grpc.InsecureChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.Test;

/**
 * Not a test: {@code testing/interop/time} runs it against node processes. It times one call at a time through each interface,
 * in turns, so that whatever else the machine does falls on all alike. Each interface has a volume of its own.
 */
class InterfaceTiming {
    private static final int WARM_SECONDS = Integer.getInteger("warmSeconds", 40);
    private static final int TIMED_ROUNDS = Integer.getInteger("rounds", 500);
    private static final String KEY = "k";

    private final Path clusterFile = Path.of(System.getProperty("cluster"));
    private String token;

    /** A way to call, and its volume. */
    private record Way(String name, Consumer<String> put, Runnable get) {}

    @Test
    void print() throws IOException, GeneralSecurityException {
        ClusterFile cluster = ClusterFile.read(clusterFile);
        token = "Bearer "
                + new Tokens(cluster.clusterId(), cluster::keys)
                        .mint(new Caller(Caller.Role.SERVER, "east"), ServedCluster.tomorrow());
        Path trusted = Authority.certificateFile(clusterFile);
        HttpsURLConnection.setDefaultSSLSocketFactory(Http.trusting(trusted).getSocketFactory());
        String plain = System.getProperty("plain");
        String secure = System.getProperty("secure");
        try (var client = TidepoolClient.open(clusterFile);
                var grpc = new GrpcCaller(plain, InsecureChannelCredentials.create());
                var grpcs = new GrpcCaller(
                        secure,
                        TlsChannelCredentials.newBuilder()
                                .trustManager(trusted.toFile())
                                .build())) {
            List<Way> ways = List.of(
                    java("java", client.blocking()),
                    http("http", plain),
                    http("https", secure),
                    grpc("grpc", grpc),
                    grpc("grpcs", grpcs));
            ways.forEach(way ->
                    client.create(new NewVolume(way.name(), "east", "west")).join());
            warm(ways);
            for (int valueBytes : List.of(16, 8_000)) {
                time(
                        "put " + valueBytes,
                        ways,
                        way -> way.put()
                                .accept(UUID.randomUUID().toString().repeat(250).substring(0, valueBytes)));
                time("get " + valueBytes, ways, way -> way.get().run());
            }
        }
    }

    /** All at once, since the compilers of three JVMs each need some ten thousand calls. */
    private static void warm(List<Way> ways) {
        long endNs = System.nanoTime() + Duration.ofSeconds(WARM_SECONDS).toNanos();
        ways.stream()
                .map(way -> CompletableFuture.runAsync(
                        () -> {
                            for (int i = 0; System.nanoTime() < endNs; i++) {
                                way.put().accept(i + "x".repeat(i % 2 * 7_000));
                                way.get().run();
                            }
                        },
                        task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static void time(String title, List<Way> ways, Consumer<Way> call) {
        var tookNs = new long[ways.size()][TIMED_ROUNDS];
        for (int round = 0; round < TIMED_ROUNDS; round++) {
            for (int way = 0; way < ways.size(); way++) {
                long startNs = System.nanoTime();
                call.accept(ways.get(way));
                tookNs[way][round] = System.nanoTime() - startNs;
            }
        }
        Arrays.stream(tookNs).forEach(Arrays::sort);
        for (int way = 0; way < ways.size(); way++) {
            System.out.printf(
                    Locale.ROOT,
                    "%-9s %-6s median %6.2f ms (%+.2f)  p99 %6.2f ms%n",
                    title,
                    ways.get(way).name(),
                    tookNs[way][TIMED_ROUNDS / 2] / 1e6,
                    (tookNs[way][TIMED_ROUNDS / 2] - tookNs[0][TIMED_ROUNDS / 2]) / 1e6,
                    tookNs[way][TIMED_ROUNDS * 99 / 100] / 1e6);
        }
    }

    private static Way java(String volume, Operations<Reply> client) {
        return new Way(
                volume,
                value -> assertThat(client.put(volume, "east", 1, Bytes.utf8(KEY), Bytes.utf8(value)))
                        .isInstanceOf(Reply.Ok.class),
                () -> assertThat(client.get(volume, Bytes.utf8(KEY))).isInstanceOf(Reply.Ok.class));
    }

    private Way http(String volume, String url) {
        String put =
                "{\"volume\":\"" + volume + "\",\"server\":\"east\",\"epoch\":1,\"key\":\"" + KEY + "\",\"value\":\"";
        return new Way(
                volume,
                value -> exchange(url + "/v1/put", put + value + "\"}"),
                () -> exchange(url + "/v1/get?volume=" + volume + "&key=" + KEY, null));
    }

    private Way grpc(String volume, GrpcCaller caller) {
        var put = PutRequest.newBuilder()
                .setVolume(volume)
                .setServer("east")
                .setEpoch(1)
                .setKey(ByteString.copyFromUtf8(KEY));
        GetRequest get =
                GetRequest.newBuilder().setVolume(volume).setKey(put.getKey()).build();
        return new Way(
                volume,
                value -> caller.call(
                        "Put",
                        put.setValue(ByteString.copyFromUtf8(value)).build(),
                        Map.of("authorization", token, "idempotency-key", Http.keyAt(Instant.now()))),
                () -> caller.call("Get", get, Map.of("authorization", token)));
    }

    /** The JDK keeps the connection between calls, and throws unless the status is a success. */
    private void exchange(String url, String body) {
        try {
            var connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
            connection.setRequestProperty("Authorization", token);
            if (body != null) {
                connection.setRequestProperty("Content-Type", Json.TYPE);
                connection.setRequestProperty("Idempotency-Key", Http.keyAt(Instant.now()));
                connection.setDoOutput(true);
                connection.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
            }
            try (InputStream in = connection.getInputStream()) {
                Json.parse(in.readAllBytes());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
