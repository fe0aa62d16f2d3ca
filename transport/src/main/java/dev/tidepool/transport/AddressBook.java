package dev.tidepool.transport;

import dev.tidepool.transport.system.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where each node listens. Any thread may use it, and none waits for a name server: host names are looked up in the
 * background, and again when their nodes stop answering, while the last address found stays in use.
 */
public final class AddressBook implements AutoCloseable {
    private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[[0-9a-fA-F:.]+]|[\\w.-]+):(\\d{1,5})");
    private static final Pattern NUMERIC_HOST =
            Pattern.compile("\\[.*]|((25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)(\\.(?!$)|$)){4}");
    private static final int LOOK_AGAIN_SECONDS = 10;
    private static final long SILENCE_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long NEVER = Long.MIN_VALUE;
    private static final int MAX_LOOKUPS_AT_ONCE = 4;

    private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
    private final Set<Integer> banned = ConcurrentHashMap.newKeySet();

    /** Holds at most two look-ups for each address. It has no thread unless there are host names. */
    private final ThreadPoolExecutor resolver = new ThreadPoolExecutor(
            MAX_LOOKUPS_AT_ONCE,
            MAX_LOOKUPS_AT_ONCE,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Daemons.named("tidepool-resolver"),
            new ThreadPoolExecutor.DiscardPolicy());

    private final LongSupplier clockNs;
    private final Function<String, InetSocketAddress> nameServer;

    public AddressBook() {
        this(System::nanoTime, AddressBook::resolve);
    }

    AddressBook(LongSupplier clockNs, Function<String, InetSocketAddress> nameServer) {
        this.clockNs = clockNs;
        this.nameServer = nameServer;
    }

    /** A book that starts with the cluster's seeds. */
    public static AddressBook of(AccessFile cluster) {
        var book = new AddressBook();
        cluster.seeds().forEach(seed -> book.put(seed.id(), seed.address()));
        return book;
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
            keepLookingUp(node, entry, resolver);
        } else {
            entry.lookUp();
        }
        return true;
    }

    public @Nullable Endpoint get(int node) {
        Entry entry = entries.get(node);
        if (entry == null || banned.contains(node)) {
            return null;
        }
        if (entry.named && entry.mayHaveMoved() && entry.awaited.compareAndSet(false, true)) {
            resolver.execute(entry::lookUp);
        }
        return entry.address;
    }

    /** A node that answers is at its address, so its name need not be looked up for now. */
    void answered(int node) {
        Entry entry = entries.get(node);
        if (entry != null && entry.named) {
            entry.unansweredSinceNs = NEVER;
        }
    }

    /** From now on the node has no address. A removed one may come back with cells that were recovered without it. */
    public void ban(int node) {
        banned.add(node);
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
    }

    /** Names take turns, about one a second, or the name server's load would be the nodes squared. */
    private void keepLookingUp(int node, Entry entry, Executor when) {
        when.execute(() -> {
            if (entry.equals(entries.get(node))) {
                entry.lookUp();
                int seconds = entry.address == null ? 1 : Math.max(LOOK_AGAIN_SECONDS, entries.size());
                keepLookingUp(node, entry, CompletableFuture.delayedExecutor(seconds, TimeUnit.SECONDS, resolver));
            }
        });
    }

    private final class Entry {
        final String text;
        final boolean named;
        final AtomicBoolean awaited = new AtomicBoolean(true);
        volatile @Nullable Endpoint address;
        volatile boolean notFound;
        volatile long unansweredSinceNs = NEVER;
        private volatile long lookedUpNs;

        Entry(String text, boolean named) {
            this.text = text;
            this.named = named;
        }

        /** Call it for each use. */
        boolean mayHaveMoved() {
            long nowNs = clockNs.getAsLong();
            long sinceNs = unansweredSinceNs;
            if (sinceNs == NEVER) {
                unansweredSinceNs = nowNs;
                return false;
            }
            return nowNs - sinceNs >= SILENCE_NS && nowNs - lookedUpNs >= TimeUnit.SECONDS.toNanos(LOOK_AGAIN_SECONDS);
        }

        void lookUp() {
            InetSocketAddress found = nameServer.apply(text);
            lookedUpNs = clockNs.getAsLong();
            awaited.set(false);
            if (!found.isUnresolved()) {
                address = Endpoint.of(found);
            }
            notFound = address == null;
        }
    }
}
