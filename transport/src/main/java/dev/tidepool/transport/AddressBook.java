package dev.tidepool.transport;

import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.system.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where each node listens. Any thread may use it, and none waits for a name server: host names are looked up in the
 * background, and again when their nodes stop answering, while the last address found stays in use. If a name has
 * several, {@link AddressChoice} picks one.
 */
public final class AddressBook implements AutoCloseable {
    private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[[0-9a-fA-F:.]+]|[\\w.-]+):(\\d{1,5})");
    private static final Pattern NUMERIC_HOST =
            Pattern.compile("\\[.*]|((25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)(\\.(?!$)|$)){4}");
    private static final int LOOK_AGAIN_SECONDS = 10;
    private static final long NEVER = Long.MIN_VALUE;
    private static final int MAX_LOOKUPS_AT_ONCE = 4;
    private static final int MAX_WANTED_AT_ONCE = 64;

    private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
    private final Set<Integer> banned = ConcurrentHashMap.newKeySet();

    /** Holds at most one look-up for each address. It has no thread unless there are host names. */
    private final ThreadPoolExecutor resolver = new ThreadPoolExecutor(
            MAX_LOOKUPS_AT_ONCE,
            MAX_LOOKUPS_AT_ONCE,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Daemons.named("tidepool-resolver"),
            new ThreadPoolExecutor.DiscardPolicy());

    /** For names that a message is waiting for, which slow ones in the queue must not hold up. */
    private final ThreadPoolExecutor wanted = new ThreadPoolExecutor(
            0, MAX_WANTED_AT_ONCE, 1, TimeUnit.SECONDS, new SynchronousQueue<>(), Daemons.named("tidepool-resolver"));

    private final Map<String, String> lastFound = new ConcurrentHashMap<>();
    private final AtomicLong lastTag = new AtomicLong(PathProbe.NO_TAG);
    private final LongSupplier clockNs;
    private final Function<String, List<InetSocketAddress>> nameServer;

    public AddressBook() {
        this(System::nanoTime, AddressBook::resolveAll);
    }

    AddressBook(LongSupplier clockNs, Function<String, List<InetSocketAddress>> nameServer) {
        this.clockNs = clockNs;
        this.nameServer = nameServer;
    }

    /** A book that starts with the cluster's seeds, and without the nodes that its file names as removed. */
    public static AddressBook of(AccessFile cluster) {
        return of(cluster, Map.of());
    }

    /** The same, with what an earlier book had {@link #found}. That is used until a look-up answers. */
    public static AddressBook of(AccessFile cluster, Map<String, String> lastFound) {
        var book = new AddressBook();
        book.remember(lastFound);
        cluster.seeds().forEach(seed -> book.put(seed.id(), seed.address()));
        cluster.removed().forEach(name -> book.ban(NodeInfo.idOf(name)));
        return book;
    }

    void remember(Map<String, String> found) {
        lastFound.putAll(found);
    }

    /** Splits {@code host:port} without looking the host up. */
    public static InetSocketAddress parse(String address) {
        Matcher parts = HOST_AND_PORT.matcher(address);
        if (!parts.matches()) {
            throw new IllegalArgumentException("'" + address + "' is not host:port");
        }
        return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
    }

    /** Splits {@code host:port} and looks the host up, which may block. The result is unresolved if that failed. */
    public static InetSocketAddress resolve(String address) {
        InetSocketAddress parsed = parse(address);
        return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    }

    private static List<InetSocketAddress> resolveAll(String address) {
        InetSocketAddress parsed = parse(address);
        try {
            return Stream.of(InetAddress.getAllByName(parsed.getHostString()))
                    .map(host -> new InetSocketAddress(host, parsed.getPort()))
                    .toList();
        } catch (UnknownHostException e) {
            return List.of();
        }
    }

    /** For a socket that only this process talks to. A machine may have either family alone. */
    public static InetSocketAddress anyLoopbackPort() throws IOException {
        for (String address : List.of("127.0.0.1:0", "[::1]:0")) {
            InetSocketAddress loopback = resolve(address);
            NetworkInterface device = NetworkInterface.getByInetAddress(loopback.getAddress());
            if (device != null && device.isUp()) {
                return loopback;
            }
        }
        throw new IOException("this machine has neither 127.0.0.1 nor ::1 on an interface that is up");
    }

    /** The {@code host:port} of a resolved address. */
    public static String textOf(InetSocketAddress address) {
        String host = address.getAddress().getHostAddress();
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
    }

    /** Sets a node's {@code host:port}. Returns false, and changes nothing, if that is not what the text is. */
    public boolean put(int node, String address) {
        Entry known = entries.get(node);
        if (known != null && known.text.equals(address)) {
            return true;
        }
        String host;
        try {
            host = parse(address).getHostString();
        } catch (IllegalArgumentException e) {
            return false;
        }
        var entry = new Entry(address, !NUMERIC_HOST.matcher(host).matches());
        entries.put(node, entry);
        if (entry.named) {
            String earlier = lastFound.get(address);
            if (earlier != null) {
                entry.choice.offer(List.of(Endpoint.of(resolve(earlier))));
            }
            keepLookingUp(node, entry, this::inTurn);
        } else {
            entry.lookUp();
        }
        return true;
    }

    /** Where to send a message for the node. */
    public @Nullable Endpoint get(int node) {
        Entry entry = entries.get(node);
        if (entry == null || banned.contains(node)) {
            return null;
        }
        if (entry.named) {
            entry.noteUse();
        }
        return entry.choice.inUse();
    }

    /** The echoes to send along with a request for the node. */
    List<AddressChoice.Trial> takeTrials(int node, byte[] request) {
        Entry entry = entries.get(node);
        if (entry == null || !entry.named) {
            return List.of();
        }
        long nowNs = clockNs.getAsLong();
        return entry.choice.takeTrials(nowNs, entry.silentNs(nowNs), request);
    }

    /** Whether the node has a {@code host:port}, found or not. */
    public boolean has(int node) {
        return entries.containsKey(node) && !banned.contains(node);
    }

    /** The numeric {@code host:port} in use for each that has a host name. */
    public Map<String, String> found() {
        var all = new TreeMap<String, String>();
        for (Entry entry : entries.values()) {
            Endpoint address = entry.choice.inUse();
            if (entry.named && address != null) {
                all.put(entry.text, textOf(address.toSocketAddress()));
            }
        }
        return all;
    }

    /** A node that answers is at its address, so its name need not be looked up for now. */
    void answered(int node, long tag) {
        Entry entry = entries.get(node);
        if (entry != null && entry.named) {
            entry.unansweredSinceNs = NEVER;
            if (tag != PathProbe.NO_TAG) {
                entry.choice.echoed(tag, clockNs.getAsLong());
            }
        }
    }

    /** From now on the node has no address. A removed one may come back with cells that were recovered without it. */
    public void ban(int node) {
        banned.add(node);
    }

    boolean isBanned(int node) {
        return banned.contains(node);
    }

    /** The {@code host:port} of each node whose host has been looked up, and never found. */
    public List<String> unresolved() {
        return entries.entrySet().stream()
                .filter(each -> each.getValue().notFound && !banned.contains(each.getKey()))
                .map(each -> each.getValue().text)
                .sorted()
                .toList();
    }

    /** Each node's {@code host:port} as it was put. */
    public Map<Integer, String> snapshot() {
        var all = new TreeMap<Integer, String>();
        entries.forEach((node, entry) -> all.put(node, entry.text));
        return all;
    }

    @Override
    public void close() {
        resolver.shutdownNow();
        wanted.shutdownNow();
    }

    private void inTurn(Runnable lookUp) {
        try {
            resolver.execute(lookUp);
        } catch (OutOfMemoryError noThread) {
            resolver.getQueue().add(lookUp);
        }
    }

    /** Names take turns, about one a second, or the name server's load would be the nodes squared. */
    private void keepLookingUp(int node, Entry entry, Executor when) {
        long lastNs = entry.lookedUpNs;
        when.execute(() -> {
            if (entry.equals(entries.get(node))) {
                if (entry.claimLookUp(lastNs)) {
                    entry.lookUp();
                }
                int seconds = entry.choice.inUse() == null ? 1 : Math.max(LOOK_AGAIN_SECONDS, entries.size());
                keepLookingUp(node, entry, CompletableFuture.delayedExecutor(seconds, TimeUnit.SECONDS, this::inTurn));
            }
        });
    }

    private final class Entry {
        final String text;
        final boolean named;
        final AddressChoice choice = new AddressChoice(lastTag::incrementAndGet);
        private boolean awaited;
        volatile boolean notFound;
        volatile long unansweredSinceNs = NEVER;
        volatile long lookedUpNs = NEVER;

        Entry(String text, boolean named) {
            this.text = text;
            this.named = named;
        }

        void noteUse() {
            long nowNs = clockNs.getAsLong();
            if (unansweredSinceNs == NEVER) {
                unansweredSinceNs = nowNs;
            }
            long lastNs = lookedUpNs;
            boolean due = lastNs == NEVER || nowNs - lastNs >= TimeUnit.SECONDS.toNanos(LOOK_AGAIN_SECONDS);
            if ((silentNs(nowNs) >= Timeouts.SHORT_NS || choice.inUse() == null) && due && claimLookUp(lastNs)) {
                lookUpNow();
            }
        }

        long silentNs(long nowNs) {
            long sinceNs = unansweredSinceNs;
            return sinceNs == NEVER ? 0 : nowNs - sinceNs;
        }

        /** False if one is under way, or has ended since that of {@code lastNs}. */
        synchronized boolean claimLookUp(long lastNs) {
            boolean needed = !awaited && lookedUpNs == lastNs;
            awaited |= needed;
            return needed;
        }

        private synchronized void endLookUp(long lastNs) {
            lookedUpNs = lastNs;
            awaited = false;
        }

        private void lookUpNow() {
            try {
                wanted.execute(this::lookUp);
            } catch (RejectedExecutionException | OutOfMemoryError noThread) {
                endLookUp(lookedUpNs);
            }
        }

        void lookUp() {
            List<Endpoint> found =
                    nameServer.apply(text).stream().map(Endpoint::of).distinct().toList();
            if (!found.isEmpty()) {
                choice.offer(found);
            }
            notFound = choice.inUse() == null;
            endLookUp(clockNs.getAsLong());
        }
    }
}
