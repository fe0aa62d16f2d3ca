package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tidepool.client.Operations;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.server.gateway.http.Json;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.v1.AttachRequest;
import dev.tidepool.v1.ClaimRequest;
import dev.tidepool.v1.GetRequest;
import dev.tidepool.v1.Outcome;
import dev.tidepool.v1.PromoteAllRequest;
import dev.tidepool.v1.PutRequest;
import dev.tidepool.wire.Bytes;
import io.grpc.InsecureChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;

/**
 * Not a test: {@code testing/interop/time} runs it against node processes. It times one call at a time through each interface,
 * in turns, so that whatever else the machine does falls on all alike.
 */
class InterfaceTiming {
    private static final int WARM_SECONDS = Integer.getInteger("warmSeconds", 40);
    private static final int TIMED_ROUNDS = Integer.getInteger("rounds", 500);
    private static final ByteString KEY = ByteString.copyFromUtf8("k");
    private static final int MOST_PROMOTES = 430;

    private final Path clusterFile = Path.of(System.getProperty("cluster"));
    private String token;

    /** One interface. Its volumes are named after it, with a number. */
    private static final class Way {
        final String name;
        final BiConsumer<String, Message> caller;
        final Map<String, Long> epochs = new HashMap<>();

        Way(String name, BiConsumer<String, Message> caller) {
            this.name = name;
            this.caller = caller;
        }

        /** In the volume's present epoch, which then rises by {@code step}. */
        ClaimRequest claim(int volume, long step) {
            long epoch = 1 + epochs.merge(name + volume, step, Long::sum) - step;
            return ClaimRequest.newBuilder()
                    .setVolume(name + volume)
                    .setServer("east")
                    .setEpoch(epoch)
                    .build();
        }

        void put(int valueBytes) {
            String value = UUID.randomUUID().toString().repeat(250).substring(0, valueBytes);
            ClaimRequest claim = claim(0, 0);
            caller.accept(
                    "Put",
                    PutRequest.newBuilder()
                            .setVolume(claim.getVolume())
                            .setServer("east")
                            .setEpoch(claim.getEpoch())
                            .setKey(KEY)
                            .setValue(ByteString.copyFromUtf8(value))
                            .build());
        }

        void get() {
            caller.accept(
                    "Get",
                    GetRequest.newBuilder().setVolume(name + 0).setKey(KEY).build());
        }

        void attach() {
            ClaimRequest claim = claim(1, 1);
            caller.accept(
                    "Attach",
                    AttachRequest.newBuilder()
                            .setVolume(claim.getVolume())
                            .setServer("east")
                            .setEpoch(claim.getEpoch())
                            .setSecondary("west")
                            .build());
        }

        void promoteAll(int count) {
            var all = PromoteAllRequest.newBuilder();
            IntStream.rangeClosed(1, count).forEach(volume -> all.addPromotes(claim(volume, 1)));
            caller.accept("PromoteAll", all.build());
        }
    }

    @Test
    void print() throws IOException, GeneralSecurityException {
        ClusterFile cluster = ClusterFile.read(clusterFile);
        token = "Bearer "
                + new Tokens(cluster.clusterId(), cluster::keys)
                        .mint(new Caller(Caller.Role.SERVER, "east"), ServedCluster.tomorrow(), 0);
        Path trusted = Authority.certificateFile(clusterFile);
        String plain = System.getProperty("plain");
        String secure = System.getProperty("secure");
        try (var client = TidepoolClient.open(clusterFile);
                var agent = SocketChannel.open(UnixDomainSocketAddress.of(System.getProperty("agent")));
                var http = connect(SocketFactory.getDefault(), plain);
                var https = connect(Http.trusting(trusted).getSocketFactory(), secure);
                var grpc = new GrpcCaller(plain, InsecureChannelCredentials.create());
                var grpcs = new GrpcCaller(
                        secure,
                        TlsChannelCredentials.newBuilder()
                                .trustManager(trusted.toFile())
                                .build())) {
            List<Way> ways = List.of(
                    new Way("java", (method, request) -> java(client, method, request)),
                    http("agent", Channels.newInputStream(agent), Channels.newOutputStream(agent)),
                    http("http", http.getInputStream(), http.getOutputStream()),
                    http("https", https.getInputStream(), https.getOutputStream()),
                    grpc("grpc", grpc),
                    grpc("grpcs", grpcs));
            for (Way way : ways) {
                client.createAll(
                                IntStream.rangeClosed(0, MOST_PROMOTES)
                                        .mapToObj(i -> new NewVolume(way.name + i, "east", "west"))
                                        .toList(),
                                ended -> {})
                        .join();
            }
            warm(ways);
            for (int valueBytes : List.of(16, 8_000)) {
                time("put " + valueBytes, TIMED_ROUNDS, ways, way -> way.put(valueBytes));
                time("get " + valueBytes, TIMED_ROUNDS, ways, Way::get);
            }
            time("check", TIMED_ROUNDS, ways, way -> way.caller.accept("Check", way.claim(1, 0)));
            time("promote", TIMED_ROUNDS, ways, way -> way.caller.accept("Promote", way.claim(1, 1)));
            time("attach", TIMED_ROUNDS, ways, Way::attach);
            for (int count : List.of(7, MOST_PROMOTES)) {
                time("all " + count, TIMED_ROUNDS / 10, ways, way -> way.promoteAll(count));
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
                                way.put(16 + i % 2 * 7_000);
                                way.get();
                                way.promoteAll(3);
                            }
                        },
                        task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static void time(String title, int rounds, List<Way> ways, Consumer<Way> call) {
        var tookNs = new long[ways.size()][rounds];
        for (int round = 0; round < rounds; round++) {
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
                    ways.get(way).name,
                    tookNs[way][rounds / 2] / 1e6,
                    (tookNs[way][rounds / 2] - tookNs[0][rounds / 2]) / 1e6,
                    tookNs[way][rounds * 99 / 100] / 1e6);
        }
    }

    private static void java(TidepoolClient client, String method, Message request) {
        if (request instanceof PromoteAllRequest all) {
            var epochs = all.getPromotesList().stream()
                    .collect(Collectors.toMap(ClaimRequest::getVolume, ClaimRequest::getEpoch));
            assertThat(client.promoteAll("east", epochs).values()).allMatch(reply -> reply.join() instanceof Reply.Ok);
        } else {
            assertThat(single(client.blocking(), method, request)).isInstanceOf(Reply.Ok.class);
        }
    }

    private static Reply single(Operations<Reply> client, String method, Message request) {
        Bytes key = Bytes.wrap(KEY.toByteArray());
        if (request instanceof PutRequest put) {
            return client.put(
                    put.getVolume(),
                    "east",
                    put.getEpoch(),
                    key,
                    Bytes.wrap(put.getValue().toByteArray()));
        }
        if (request instanceof AttachRequest attach) {
            return client.attach(attach.getVolume(), "east", attach.getEpoch(), attach.getSecondary());
        }
        if (request instanceof ClaimRequest claim) {
            return method.equals("Check")
                    ? client.check(claim.getVolume(), "east", claim.getEpoch())
                    : client.promote(claim.getVolume(), "east", claim.getEpoch());
        }
        return client.get(((GetRequest) request).getVolume(), key);
    }

    private Way grpc(String name, GrpcCaller caller) {
        return new Way(
                name,
                (method, request) -> caller.stream(method, request, headersFor(request))
                        .forEachRemaining(
                                reply -> assertThat(reply.getOutcome()).isEqualTo(Outcome.OK)));
    }

    /** The JDK's own client takes no Unix socket, and waits a millisecond before each POST. */
    private Way http(String wayName, InputStream in, OutputStream out) {
        var buffered = new BufferedOutputStream(out, 1 << 16);
        Iterator<String> lines = new BufferedReader(new InputStreamReader(in, StandardCharsets.UTF_8))
                .lines()
                .iterator();
        return new Way(wayName, (method, request) -> {
            byte[] body = Json.write(fieldsOf(request));
            var head = new StringBuilder("POST " + pathOf(method) + " HTTP/1.1\r\n");
            headersFor(request).forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
            head.append("Content-Type: " + Json.TYPE + "\r\nContent-Length: " + body.length + "\r\n\r\n");
            try {
                buffered.write(head.toString().getBytes(StandardCharsets.UTF_8));
                buffered.write(body);
                buffered.flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            expectGrants(request, lines);
        });
    }

    private static Socket connect(SocketFactory sockets, String url) throws IOException {
        Socket socket =
                sockets.createSocket(URI.create(url).getHost(), URI.create(url).getPort());
        socket.setTcpNoDelay(true);
        return socket;
    }

    private static void expectGrants(Message request, Iterator<String> lines) {
        int owed = request instanceof PromoteAllRequest all ? all.getPromotesCount() : 1;
        while (owed > 0) {
            String line = lines.next();
            if (line.startsWith("{")) {
                assertThat(line).startsWith("{\"outcome\":\"ok\"");
                owed--;
            }
        }
    }

    private Map<String, String> headersFor(Message request) {
        return request instanceof PutRequest
                ? Map.of("authorization", token, "idempotency-key", Http.keyAt(Instant.now()))
                : Map.of("authorization", token);
    }

    private static String pathOf(String method) {
        return "/v1/" + method.replace("All", "-all").toLowerCase(Locale.ROOT);
    }

    private static Object fieldsOf(Object value) {
        if (value instanceof Message message) {
            var fields = new HashMap<String, Object>();
            message.getAllFields().forEach((field, each) -> fields.put(field.getName(), fieldsOf(each)));
            return fields;
        }
        if (value instanceof List<?> list) {
            return list.stream().map(InterfaceTiming::fieldsOf).toList();
        }
        return value instanceof ByteString bytes ? bytes.toStringUtf8() : value;
    }
}
