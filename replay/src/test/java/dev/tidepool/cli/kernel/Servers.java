package dev.tidepool.cli.kernel;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Request;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.wire.Bytes;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Storage servers, each with a Java client and an agent on the address that is its name, and the record of all that they asked. */
final class Servers {
    /** Longer than any fault, so that a request either is answered or shows a cluster that is stuck. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Map<String, TidepoolClient> clients = new HashMap<>();
    private final Map<String, Long> shownEpochs = new ConcurrentHashMap<>();
    private final List<Call> calls = new ArrayList<>();
    private final long startNs = System.nanoTime();

    private final ExecutorService agentCallers = Executors.newCachedThreadPool();
    private final Path agents;

    record Call(String server, Via via, CompletableFuture<HistoryRow> row) {}

    enum Via {
        JAVA,
        AGENT
    }

    private record Ending(Outcome outcome, @Nullable VolumeRecord record, String value, Effort effort) {}

    Servers(ClusterFile cluster, Path agents, List<String> names, List<NewVolume> volumes) throws IOException {
        this.agents = agents;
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
        for (NewVolume volume : volumes) {
            joinAll(volume.servers().stream()
                    .map(server -> askAgent(Op.READ, volume.name(), server, 1, "", ""))
                    .toList());
        }
    }

    long epochOf(String volume) {
        return shownEpochs.getOrDefault(volume, 1L);
    }

    Call ask(Op op, String volume, String server, long epoch, String key, String value) {
        return ask(Via.JAVA, op, volume, server, epoch, key, value);
    }

    Call ask(Via via, Op op, String volume, String server, long epoch, String key, String value) {
        long sentUs = nowUs();
        CompletableFuture<Ending> ended = via == Via.JAVA
                ? askClient(op, volume, server, epoch, key, value)
                : askAgent(op, volume, server, epoch, key, value);
        var call = new Call(server, via, ended.thenApply(ending -> {
            VolumeRecord record = ending.record();
            if (record != null) {
                shownEpochs.merge(volume, record.epoch(), Math::max);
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
                    ending.outcome(),
                    record == null ? Operation.NO_EPOCH : record.epoch(),
                    record == null ? "" : record.primary(),
                    record == null ? "" : Objects.toString(record.secondary(), ""),
                    ending.value(),
                    ending.effort().attempts(),
                    ending.effort().redirects(),
                    ending.effort().hints());
        }));
        calls.add(call);
        return call;
    }

    private CompletableFuture<Ending> askClient(
            Op op, String volume, String server, long epoch, String key, String value) {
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
        var replied = new CompletableFuture<Reply>();
        ClientInternals.submit(clientOf(server), volume, Request.of(action, PATIENCE.toNanos()), replied::complete);
        return replied.thenApply(reply -> reply instanceof Reply.Answered answer
                ? new Ending(
                        outcomeOf(reply),
                        answer.record(),
                        answer.values().isEmpty() ? "" : answer.values().get(0).toString(),
                        reply.effort())
                : new Ending(outcomeOf(reply), null, "", reply.effort()));
    }

    private CompletableFuture<Ending> askAgent(
            Op op, String volume, String server, long epoch, String key, String value) {
        Map<String, Object> fields = switch (op) {
            case READ -> Map.of("volume", volume);
            case PROMOTE, CHECK -> Map.of("volume", volume, "server", server, "epoch", epoch);
            case GET -> Map.of("volume", volume, "key", key);
            case PUT -> Map.of("volume", volume, "server", server, "epoch", epoch, "key", key, "value", value);
            default -> throw new IllegalArgumentException("agents are not asked to " + op);
        };
        return CompletableFuture.supplyAsync(
                () -> {
                    try (var agent = new AgentCaller(agents.resolve(server).resolve("agent.sock"))) {
                        return endingOf(agent.call(op.name().toLowerCase(Locale.ROOT), fields, PATIENCE));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                agentCallers);
    }

    private static Ending endingOf(JsonNode reply) {
        String outcome = reply.path("outcome").asString();
        JsonNode record = reply.path("record");
        return new Ending(
                outcome.equals("not_applied") ? Outcome.FAILED : Outcome.valueOf(outcome.toUpperCase(Locale.ROOT)),
                record.isMissingNode()
                        ? null
                        : new VolumeRecord(
                                record.path("epoch").asLong(),
                                record.path("primary").asString(),
                                record.path("secondary").asString(null)),
                reply.path("values").path(0).asString(""),
                new Effort(1, 0, 0));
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
