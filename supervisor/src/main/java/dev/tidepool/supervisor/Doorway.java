package dev.tidepool.supervisor;

import dev.tidepool.topology.Names;
import dev.tidepool.transport.AddressBook;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.nio.file.attribute.UserPrincipalNotFoundException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The port or Unix socket at which a host's guests come. Plain NBD proves nobody, so the kernel says who calls. Thread-safe. */
public final class Doorway implements Closeable {
    /** In place of a user's name, it lets in whoever can reach the address, even from another machine. */
    public static final String ANYONE = "*";

    private static final Logger LOG = LoggerFactory.getLogger(Doorway.class);
    private static final long LOG_GAP_NS = TimeUnit.SECONDS.toNanos(10);

    /** The kernel's table can skip a row while others come and go. */
    private static final int LOOKS = 3;

    private static final int TYPE_BITS = 0170000;
    private static final int SOCKET = 0140000;

    private final SocketAddress address;
    private final boolean open;
    private final Set<UserPrincipal> users = new HashSet<>();
    private final ServerSocketChannel listener;
    private long nextLogNs = System.nanoTime();

    /** @param others who may come besides root and this process's user, by name or number */
    public Doorway(SocketAddress address, List<String> others) throws IOException {
        this.address = address;
        open = others.contains(ANYONE);
        users.add(userNamed("0"));
        users.add(Files.getOwner(Path.of("/proc/self")));
        for (String name : open ? List.<String>of() : others) {
            try {
                users.add(userNamed(name));
            } catch (UserPrincipalNotFoundException e) {
                throw new IllegalArgumentException("there is no user named " + name, e);
            }
        }
        listener = address instanceof UnixDomainSocketAddress
                ? ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                : ServerSocketChannel.open();
    }

    /** From HOST:PORT, or an absolute path. */
    public static SocketAddress addressOf(String text) {
        return text.startsWith("/") ? UnixDomainSocketAddress.of(text) : AddressBook.resolve(text);
    }

    /** Returns the port, or a negative number that stands for the socket's path. */
    int bind() throws IOException {
        if (!(address instanceof UnixDomainSocketAddress socket)) {
            listener.bind(address);
            return port();
        }
        Path file = socket.getPath();
        if (Files.exists(file) && ((int) Files.getAttribute(file, "unix:mode") & TYPE_BITS) == SOCKET) {
            try {
                SocketChannel.open(socket).close();
            } catch (ConnectException leftOver) {
                Files.delete(file);
            }
        }
        listener.bind(socket);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw-rw-"));
        return Long.hashCode(Names.hash(file.toRealPath().toString())) | Integer.MIN_VALUE;
    }

    /** Serves each guest that may come on a thread of its own. Returns once it is closed. */
    void admit(Consumer<SocketChannel> serve) throws IOException {
        try {
            while (true) {
                SocketChannel guest = listener.accept();
                if (open || isWelcome(guest)) {
                    Supervisor.THREADS.newThread(() -> serve.accept(guest)).start();
                } else {
                    guest.close();
                }
            }
        } catch (ClosedChannelException e) {
            LOG.debug("No more guests are taken", e);
        }
    }

    int port() {
        return listener.socket().getLocalPort();
    }

    boolean isOpen() {
        return listener.isOpen();
    }

    @Override
    public void close() {
        NbdEnd.close(listener);
    }

    private boolean isWelcome(SocketChannel guest) {
        String who;
        try {
            UserPrincipal user = userOf(guest);
            if (users.contains(user)) {
                return true;
            }
            who = user == null
                    ? guest.getRemoteAddress() + ", which is no process of this host's network"
                    : "the user " + user.getName();
        } catch (IOException e) {
            who = "a guest whose user is not known: " + e.getMessage();
        }
        if (System.nanoTime() - nextLogNs >= 0) {
            nextLogNs = System.nanoTime() + LOG_GAP_NS;
            LOG.warn("Refused {}. Only root, this user and those of --user may connect", who);
        }
        return false;
    }

    private static @Nullable UserPrincipal userOf(SocketChannel guest) throws IOException {
        if (!(guest.getRemoteAddress() instanceof InetSocketAddress theirs)) {
            return guest.getOption(ExtendedSocketOptions.SO_PEERCRED).user();
        }
        for (int look = 0; look < LOOKS; look++) {
            Optional<TcpFlow> flow = TcpFlow.of(theirs, (InetSocketAddress) guest.getLocalAddress());
            if (flow.isPresent()) {
                return userNamed(flow.get().user());
            }
        }
        return null;
    }

    private static UserPrincipal userNamed(String name) throws IOException {
        return FileSystems.getDefault().getUserPrincipalLookupService().lookupPrincipalByName(name);
    }
}
