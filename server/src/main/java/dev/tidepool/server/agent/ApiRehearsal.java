package dev.tidepool.server.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.api.Quota;
import dev.tidepool.server.gateway.api.VolumeApi;
import dev.tidepool.server.gateway.http.HttpServer;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.v1.ClaimRequest;
import dev.tidepool.v1.GetRequest;
import dev.tidepool.v1.PutRequest;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Has the JVM compile the way from the socket to the driver, which a storage server uses too seldom to make it hot. The
 * calls go to a server of their own, and end before the driver. The client rehearses the rest.
 */
final class ApiRehearsal {
    private static final Caller CALLER = new Caller(Caller.Role.SERVER, "s");
    private static final ByteString KEY = ByteString.copyFromUtf8("k");

    private record Call(String name, String json, Message message) {}

    private static final Call PROMOTE = new Call(
            "Promote",
            "{'volume': 'v', 'server': 's', 'epoch': 1}",
            ClaimRequest.newBuilder().setVolume("v").setServer("s").setEpoch(1).build());
    private static final Call GET = new Call(
            "Get",
            "{'volume': 'v', 'key': 'k'}",
            GetRequest.newBuilder().setVolume("v").setKey(KEY).build());
    private static final Call PUT = new Call(
            "Put",
            "{'volume': 'v', 'server': 's', 'epoch': 1, 'key': 'k', 'value': 'k'}",
            PutRequest.newBuilder()
                    .setVolume("v")
                    .setServer("s")
                    .setEpoch(1)
                    .setKey(KEY)
                    .setValue(KEY)
                    .build());

    private ApiRehearsal() {}

    @SuppressWarnings("try") // The server is only called.
    static void play(ClientBackend real, int rounds) throws IOException {
        var routes = new Routes();
        new VolumeApi(new NoDriver(real), Quota.forOne()).addTo(routes);
        Path folder = Files.createTempDirectory("tidepool");
        var address = UnixDomainSocketAddress.of(folder.resolve("s"));
        try (var server = new HttpServer(address, null, headers -> CALLER, routes);
                var caller = new RehearsalCaller(address)) {
            for (int round = 0; round < rounds; round++) {
                // Without the cluster's time, a write would wait for it.
                for (Call call : real.clock().isKnown() ? List.of(PROMOTE, GET, PUT) : List.of(PROMOTE, GET)) {
                    String key = call.equals(PUT) ? "1000000000.000-" + round : null;
                    caller.post(call.name, key, call.json.replace('\'', '"').getBytes(UTF_8));
                    caller.call(call.name, key, call.message.toByteArray());
                }
            }
        } finally {
            Files.deleteIfExists(address.getPath());
            Files.delete(folder);
        }
    }

    private static final class NoDriver extends ClientBackend {
        private static final VolumeRecord RECORD = new VolumeRecord(1, "s", "t");
        private static final List<Seat> SEATS = IntStream.range(0, Seat.PER_CELL)
                .mapToObj(node -> new Seat(node, 1, 1))
                .toList();
        private static final Outcome ANSWER = new Outcome.Answered(
                new Result(Verdict.OK, RECORD, List.of(Bytes.utf8("k"))),
                CellState.first(1, SEATS, "v", RECORD),
                Effort.NONE);

        NoDriver(ClientBackend real) {
            super(real);
        }

        @Override
        public void submit(String volume, Request request, Consumer<Outcome> done) {
            done.accept(ANSWER);
        }
    }
}
