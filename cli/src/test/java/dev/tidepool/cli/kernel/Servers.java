package dev.tidepool.cli.kernel;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Request;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.wire.Bytes;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Outcome;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Storage servers, each with a socket on the address that is its name, and the record of all that they asked. */
final class Servers {
    /** Longer than any fault, so that a request either is answered or shows a cluster that is stuck. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Map<String, TidepoolClient> clients = new HashMap<>();
    private final Map<String, Long> shownEpochs = new ConcurrentHashMap<>();
    private final List<Call> calls = new ArrayList<>();
    private final long startNs = System.nanoTime();

    record Call(String server, CompletableFuture<HistoryRow> row) {}

    Servers(ClusterFile cluster, List<String> names, List<NewVolume> volumes) throws IOException {
        for (String name : names) {
            var loop = ClientLoop.open(cluster, new InetSocketAddress(name, 0));
            clients.put(name, TidepoolClient.builder().timeout(PATIENCE).openOn(loop));
        }
        joinAll(volumes.stream()
                .map(volume -> clientOf(volume.primary()).create(volume))
                .toList());
        for (TidepoolClient client : clients.values()) {
            joinAll(volumes.stream().map(volume -> client.hold(volume.name())).toList());
        }
    }

    long epochOf(String volume) {
        return shownEpochs.getOrDefault(volume, 1L);
    }

    Call ask(Op op, String volume, String server, long epoch, String key, String value) {
        Action action = switch (op) {
            case PROMOTE -> new Action.Promote(server, epoch);
            case ATTACH -> new Action.Attach(server, epoch, value);
            case READ -> Transaction.READ;
            case CHECK -> Transaction.check(server, epoch);
            case GET -> Transaction.get(Bytes.utf8(key));
            case PUT -> Transaction.put(server, epoch, Bytes.utf8(key), Bytes.utf8(value));
            case CAS -> Transaction.cas(Bytes.utf8(key), Bytes.EMPTY, Bytes.utf8(value));
            case CREATE, DELETE -> throw new IllegalArgumentException("these volumes last");
        };
        long sentUs = nowUs();
        var replied = new CompletableFuture<Reply>();
        clientOf(server).submit(volume, Request.of(action, PATIENCE.toNanos()), replied::complete);
        var call = new Call(server, replied.thenApply(reply -> {
            Reply.Answered answer = reply instanceof Reply.Answered answered ? answered : null;
            if (answer != null) {
                shownEpochs.merge(volume, answer.record().epoch(), Math::max);
            }
            return new HistoryRow(
                    op,
                    volume,
                    server,
                    epoch,
                    key,
                    "",
                    value,
                    sentUs,
                    sentUs,
                    nowUs(),
                    outcomeOf(reply),
                    answer == null ? Operation.NO_EPOCH : answer.record().epoch(),
                    answer == null ? "" : answer.record().primary(),
                    answer == null ? "" : Objects.toString(answer.record().secondary(), ""),
                    answer == null || answer.values().isEmpty()
                            ? ""
                            : answer.values().get(0).toString(),
                    reply.effort().attempts(),
                    reply.effort().redirects(),
                    reply.effort().hints());
        }));
        calls.add(call);
        return call;
    }

    /** Waits for all that is under way. */
    List<HistoryRow> history() {
        return calls.stream().map(call -> call.row().join()).toList();
    }

    private static Outcome outcomeOf(Reply reply) {
        if (reply instanceof Reply.Answered) {
            return reply instanceof Reply.Ok ? Outcome.OK : Outcome.REFUSED;
        }
        return reply instanceof Reply.Unknown ? Outcome.UNKNOWN : Outcome.FAILED;
    }

    private static void joinAll(List<? extends CompletableFuture<?>> futures) {
        futures.forEach(CompletableFuture::join);
    }

    private TidepoolClient clientOf(String server) {
        return Objects.requireNonNull(clients.get(server));
    }

    private long nowUs() {
        return (System.nanoTime() - startNs) / 1_000;
    }
}
