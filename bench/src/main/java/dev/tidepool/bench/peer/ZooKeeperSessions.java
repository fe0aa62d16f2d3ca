package dev.tidepool.bench.peer;

import dev.tidepool.csv.Volumes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;

/** The sessions with one member of ZooKeeper. A volume is a znode, in a folder for each batch. */
final class ZooKeeperSessions implements Link {
    private static final int COUNT = 32;
    private static final int SESSION_TIMEOUT_MS = 30_000;
    private static final long SILENT_AFTER_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final List<ZooKeeper> sessions = new ArrayList<>();
    private volatile long heardNs = System.nanoTime();
    private volatile boolean usable;
    private volatile boolean closed;

    ZooKeeperSessions(int port) throws IOException {
        while (sessions.size() < COUNT) {
            sessions.add(new ZooKeeper("127.0.0.1:" + port, SESSION_TIMEOUT_MS, event -> {}));
        }
    }

    void heardFromMember() {
        heardNs = System.nanoTime();
    }

    boolean isConnected() {
        return sessions.stream().allMatch(session -> session.getState() == ZooKeeper.States.CONNECTED);
    }

    /** Also keeps the verdict, for the many requests that ask {@link #isBroken}. */
    boolean checkUsable() {
        usable = System.nanoTime() - heardNs < SILENT_AFTER_NS && isConnected();
        return usable;
    }

    @Override
    public boolean isBroken() {
        return closed || !usable;
    }

    @Override
    public CompletableFuture<Roles> swap(int volume, Roles next) {
        ZooKeeper session = anySession();
        var result = new CompletableFuture<Roles>();
        int expectedVersion = (int) next.epoch() - 2; // A znode's versions start at 0.
        session.setData(
                pathOf(volume),
                next.encode(),
                expectedVersion,
                (code, path, context, stat) -> {
                    if (code == Code.BADVERSION.intValue()) {
                        fetch(session, volume, result);
                    } else {
                        finish(result, code, () -> next);
                    }
                },
                null);
        return result;
    }

    @Override
    public CompletableFuture<Roles> read(int volume) {
        ZooKeeper session = anySession();
        var result = new CompletableFuture<Roles>();
        // A follower's reads may be stale unless they follow a sync.
        session.sync(
                pathOf(volume),
                (code, path, context) -> {
                    if (code == Code.OK.intValue()) {
                        fetch(session, volume, result);
                    } else {
                        result.completeExceptionally(KeeperException.create(Code.get(code)));
                    }
                },
                null);
        return result;
    }

    @Override
    public CompletableFuture<?> create(Volumes volumes, int from, int to) {
        var creations = new ArrayList<>(List.of(creation("/" + from / Peer.BATCH, new byte[0])));
        IntStream.range(from, to)
                .forEach(volume -> creations.add(
                        creation(pathOf(volume), Roles.initial(volumes, volume).encode())));
        var result = new CompletableFuture<Boolean>();
        anySession().multi(creations, (code, path, context, outcomes) -> finish(result, code, () -> true), null);
        return result;
    }

    /** Does not wait, since closing a session blocks for as long as its member is silent. */
    void close() {
        closed = true;
        for (ZooKeeper session : sessions) {
            new Thread(() -> {
                        try {
                            session.close();
                        } catch (InterruptedException e) {
                            Thread.currentThread().interrupt();
                        }
                    })
                    .start();
        }
    }

    private static Op creation(String path, byte[] data) {
        return Op.create(path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    }

    private static void fetch(ZooKeeper session, int volume, CompletableFuture<Roles> result) {
        session.getData(
                pathOf(volume),
                false,
                (code, path, context, data, stat) -> finish(result, code, () -> Roles.decode(data)),
                null);
    }

    private static <T> void finish(CompletableFuture<T> result, int code, Supplier<T> value) {
        if (code == Code.OK.intValue()) {
            result.complete(value.get());
        } else {
            result.completeExceptionally(KeeperException.create(Code.get(code)));
        }
    }

    private static String pathOf(int volume) {
        return "/" + volume / Peer.BATCH + "/" + volume % Peer.BATCH;
    }

    private ZooKeeper anySession() {
        return sessions.get(ThreadLocalRandom.current().nextInt(COUNT));
    }
}
