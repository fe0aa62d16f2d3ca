package dev.tidepool.client;

import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.ServerAddress;
import dev.tidepool.roster.ServerStanding;
import dev.tidepool.roster.ServerTrouble;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.topology.Names;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.watch.ServerNews;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.Writable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a program that keeps blocks needs besides the volumes' records. See docs/client.md. Any thread may use it. Its
 * futures always complete, and are empty if no node answers in time.
 */
public final class StorageClient {
    private final TidepoolClient client;
    private final Executor callbacks;

    StorageClient(TidepoolClient client, Executor callbacks) {
        this.client = client;
        this.callbacks = callbacks;
    }

    /**
     * The secrets that only these two parties get, the newest first. There are none once either's credential has ended.
     * A party is a server's name, or a {@linkplain PairKeys#host host}.
     *
     * @param known the last answer, so that a few nodes which missed a revocation bring no key back
     */
    public CompletableFuture<Optional<List<Bytes>>> pairKeys(String me, String other, @Nullable List<Bytes> known) {
        var pair = new PairKeys.Pair(
                TidepoolClient.checkPresent(me, "the party"), TidepoolClient.checkPresent(other, "the other party"));
        // A server lets the other in by these keys, so it takes no one node's word. A host only tries them.
        if (me.startsWith(PairKeys.HOST) || me.equals(other)) {
            return askAnyNode(PairKeys.METHOD, pair).thenApply(answer -> answer.map(PairKeys::keys));
        }
        return askUntilFourAgree(PairKeys.METHOD, pair).thenApply(all -> all.map(answers -> keysBy(answers, known)));
    }

    /** Whether the server is neither barred nor removed, by most of several nodes. */
    public CompletableFuture<Optional<Boolean>> isAdmitted(String server) {
        return askUntilFourAgree(ServerStanding.METHOD, new ServerStanding.Query(Names.check("server", server)))
                .thenApply(all -> all.map(answers -> most(answers, ServerStanding.ADMITTED::equals)));
    }

    /** A server's address and cordon. With a {@code primary}, also some servers of its zone that could take a copy. */
    public CompletableFuture<Optional<ServerAddress>> locate(String server, @Nullable String primary) {
        return askAnyNode(
                ServerAddress.METHOD,
                new ServerAddress.Query(TidepoolClient.checkPresent(server, "the server"), primary));
    }

    /** Has {@code status} say for 3 minutes that this server's disk fails. */
    public void reportFailedDisk() {
        var unused = askAnyNode(ServerTrouble.FAILED_DISK, Nothing.NOTHING);
    }

    /** Has {@code status} say for 3 minutes that a copy waits for that server. */
    public void reportAwaited(String server) {
        var unused = askAnyNode(ServerTrouble.AWAITED, new ServerStanding.Query(Names.check("server", server)));
    }

    /** Has {@code status} say for 3 minutes that this or another server slows writes. */
    public void reportSlow(String server) {
        var unused = askAnyNode(ServerTrouble.PACE, new ServerTrouble.Pace(Names.check("server", server), 0, 0));
    }

    /** Has {@code status} show for 12 s how far this server is with its new copies, if it makes any. */
    public void reportCopying(String server, int volumes, long leftBytes) {
        if (volumes > 0) {
            var unused = askAnyNode(
                    ServerTrouble.PACE, new ServerTrouble.Pace(Names.check("server", server), volumes, leftBytes));
        }
    }

    /** Only this proves a deletion. A cluster also answers {@code NO_SUCH_VOLUME} before its restore. */
    public CompletableFuture<Optional<NameHistory>> history(String volume) {
        List<String> names = List.of(Names.check("volume", volume));
        return onLoop(done -> client.volumes
                .catalog()
                .lookUp(names, true, Priority.CLIENT, Timeouts.SHORT_NS, reply -> {
                    Entries entries = reply.answer();
                    done.accept(entries == null ? null : NameHistory.of(entries.first()));
                }));
    }

    /** It asks nobody. */
    public CredentialState credential() {
        AccessFile file = client.home.transport().inUse();
        boolean retired = client.home.transport().isKeyRetired();
        int edition = System.identityHashCode(file); // A change always brings another object.
        return file instanceof CredentialFile own
                ? new CredentialState(
                        file.clusterId(),
                        own.credential().claims().role(),
                        own.name(),
                        own.credential().claims().prefix(),
                        own.credential().expiry(),
                        retired,
                        edition)
                : new CredentialState(file.clusterId(), null, "", "", Instant.MAX, retired, edition);
    }

    /**
     * As {@link TidepoolClient#submit}, for the program that keeps the volume's guarded keys, which it may write.
     *
     * @param urgent whether hosts wait for it, so that it goes before other work as a promote does
     */
    public CompletableFuture<Reply> submit(String volume, Action action, boolean urgent) {
        var reply = new CompletableFuture<Reply>();
        Priority priority = urgent ? Priority.FAILOVER : Priority.CLIENT;
        client.submit(volume, new Request(action, priority, Timeouts.PATIENT_NS), reply::complete);
        return reply;
    }

    /**
     * As {@link TidepoolClient#follow}, but it asks for no list, so all the servers of a zone may start at once. Name the
     * copies that the server has with {@link ServerWatch#expect}.
     */
    public ServerWatch followUnlisted(String server, Consumer<ServerNews> listener) {
        return new ServerWatch(client, server, listener, new Mailbox(callbacks), /* lists= */ false);
    }

    /** Those that most answers give. Fewer than four nodes may all have missed a revocation, so they bring no key back. */
    static List<Bytes> keysBy(List<PairKeys> answers, @Nullable List<Bytes> known) {
        return answers.stream()
                .flatMap(answer -> answer.keys().stream())
                .distinct()
                .filter(key -> most(answers, answer -> answer.keys().contains(key)))
                .filter(key -> known == null
                        || known.contains(key)
                        || answers.stream()
                                        .filter(answer -> answer.keys().contains(key))
                                        .count()
                                >= Seat.MAJORITY)
                .toList();
    }

    private static <T> boolean most(List<T> answers, Predicate<T> says) {
        return 2 * answers.stream().filter(says).count() > answers.size();
    }

    private <Q extends Writable, R extends Writable> CompletableFuture<Optional<R>> askAnyNode(
            Method<Q, R> method, Q request) {
        return onLoop(
                done -> client.rpc.ask(shuffledNodes(), method, Priority.CLIENT, request, Timeouts.SHORT_NS, done));
    }

    /** For what up to three nodes may have missed. It gives four equal answers, or else all that came, of up to seven. */
    private <Q extends Writable, R extends Writable> CompletableFuture<Optional<List<R>>> askUntilFourAgree(
            Method<Q, R> method, Q request) {
        return onLoop(done -> {
            List<Integer> nodes = shuffledNodes();
            int lanes = Math.min(Seat.PER_CELL, nodes.size());
            var ends = new ArrayList<@Nullable R>();
            for (int lane = 0; lane < lanes; lane++) {
                List<Integer> its = nodes.subList(lane * nodes.size() / lanes, (lane + 1) * nodes.size() / lanes);
                client.rpc.ask(its, method, Priority.CLIENT, request, Timeouts.SHORT_NS, reply -> {
                    ends.add(reply);
                    if (reply != null && Collections.frequency(ends, reply) == Seat.MAJORITY) {
                        done.accept(Collections.nCopies(Seat.MAJORITY, reply));
                    } else if (ends.size() == lanes) {
                        List<R> answers = ends.stream().filter(Objects::nonNull).toList();
                        done.accept(answers.isEmpty() ? null : answers);
                    }
                });
            }
        });
    }

    private List<Integer> shuffledNodes() {
        var nodes = new ArrayList<>(Set.copyOf(client.home.nodesToAsk()));
        Collections.shuffle(nodes);
        return nodes;
    }

    /** The first result counts. A client that is closed gives none, so time ends the wait. */
    private <T> CompletableFuture<Optional<T>> onLoop(Consumer<Consumer<@Nullable T>> work) {
        var first = new CompletableFuture<Optional<T>>();
        client.home.run(() -> work.accept(result -> first.complete(Optional.ofNullable(result))));
        return first.completeOnTimeout(Optional.empty(), Timeouts.PATIENT_NS, TimeUnit.NANOSECONDS)
                .thenApplyAsync(result -> result, callbacks);
    }
}
