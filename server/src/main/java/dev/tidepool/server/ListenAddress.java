package dev.tidepool.server;

import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile.Seed;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Chooses where a node listens, and refuses an address at which it could never take part. */
public final class ListenAddress {
    private static final Pattern LITERAL = Pattern.compile("(\\d{1,3}\\.){3}\\d{1,3}|.*:.*");

    private ListenAddress() {}

    /**
     * Returns {@code host:port}. It may wait for a name server.
     *
     * @param bind the operator's own choice, if any
     * @throws IllegalArgumentException with a message for the operator
     */
    public static String choose(String address, @Nullable String bind, List<Seed> seeds) {
        return choose(address, bind, seeds, AddressBook::resolve);
    }

    static String choose(
            String address, @Nullable String bind, List<Seed> seeds, Function<String, InetSocketAddress> nameServer) {
        InetSocketAddress known = AddressBook.parse(address);
        InetAddress literal = literalIn(address);
        if (known.getPort() == 0 || (literal != null && literal.isAnyLocalAddress())) {
            throw new IllegalArgumentException("nobody can send to " + address
                    + ": give the address at which others reach this node, and use --bind for where it listens");
        }
        String listenOn = Objects.requireNonNullElse(bind, address);
        InetAddress local = nameServer.apply(listenOn).getAddress();
        if (local == null || local.isAnyLocalAddress()) {
            return listenOn;
        }
        if (bind == null && isOwnNameOnLoopback(known.getHostString(), local)) {
            return "0.0.0.0:" + known.getPort();
        }
        if (!seeds.isEmpty() && seeds.stream().allMatch(seed -> isOutOfReach(literalIn(seed.address()), local))) {
            throw new IllegalArgumentException(
                    "a node on " + listenOn + " can reach none of the cluster's seeds, such as "
                            + seeds.get(0).address()
                            + ": its address must be of their family, IPv4 or IPv6, and not on loopback");
        }
        return listenOn;
    }

    /** Where to listen for those who send to this resolved address. */
    public static InetSocketAddress reachable(InetSocketAddress own) {
        return isOwnNameOnLoopback(own.getHostString(), own.getAddress())
                ? new InetSocketAddress("0.0.0.0", own.getPort())
                : own;
    }

    /** Debian's /etc/hosts maps a machine's own name to 127.0.1.1, which is not what the name means to others. */
    private static boolean isOwnNameOnLoopback(String name, InetAddress local) {
        boolean mapped = local.isLoopbackAddress() && !isLoopback(name);
        if (mapped) {
            LoggerFactory.getLogger(ListenAddress.class)
                    .info(
                            "This machine maps {} to loopback ({}), so this process listens on every interface",
                            name,
                            local.getHostAddress());
        }
        return mapped;
    }

    /** A seed with a host name is given the benefit of the doubt, so that no start waits for its look-up. */
    private static boolean isOutOfReach(@Nullable InetAddress seed, InetAddress from) {
        try {
            return seed != null
                    && (seed.getAddress().length != from.getAddress().length
                            || (from.isLoopbackAddress()
                                    && !seed.isLoopbackAddress()
                                    && NetworkInterface.getByInetAddress(seed) == null));
        } catch (SocketException cannotTell) {
            return false;
        }
    }

    private static @Nullable InetAddress literalIn(String address) {
        return literal(AddressBook.parse(address).getHostString());
    }

    /** By the name alone: what another name resolves to says nothing of who else can use it. */
    public static boolean isLoopback(String host) {
        InetAddress literal = literal(host);
        return literal != null ? literal.isLoopbackAddress() : host.equalsIgnoreCase("localhost");
    }

    /** Not by Netty's parser, whose class first surveys the platform and its interfaces. */
    private static @Nullable InetAddress literal(String host) {
        return LITERAL.matcher(host).matches() ? new InetSocketAddress(host, 0).getAddress() : null;
    }
}
