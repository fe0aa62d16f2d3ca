package dev.tidepool.supervisor;

import dev.tidepool.cell.RestoredFrom;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.CredentialState;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.client.VolumeWatch;
import dev.tidepool.env.Role;
import dev.tidepool.supervisor.PrimaryFinder.Found;
import dev.tidepool.transport.PairKeys;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a host's NBD connections to one volume's primary, under TLS, and breaks them when that changes. It keeps no
 * request, so the guest must connect again and repeat what was not answered. Thread-safe.
 */
public final class HostRelay implements VolumeWatch.Listener {
    /** It is emptied at a boot, which no guest outlives. */
    public static final Path MARKS = Path.of("/dev/shm");

    private static final Logger LOG = LoggerFactory.getLogger(HostRelay.class);

    /** Longer than a failover takes. */
    private static final long QUIET_NS = TimeUnit.SECONDS.toNanos(10);

    /** This many unanswered questions in a row mean a cut, and not a link that one large write has filled. */
    static final int CUT_MISSES = 5;

    private final TidepoolClient client;
    private final String volume;
    private final ServerSocketChannel listener;
    private final long cluster;
    private final PrimaryFinder finder;
    private final PortMark mark;
    private final Set<Tunnel> tunnels = ConcurrentHashMap.newKeySet();
    private volatile VolumeRecord record;

    /**
     * Binds the listener.
     *
     * @param marks the folder of the {@linkplain PortMark ports' marks}
     * @throws IllegalArgumentException if the volume cannot be served as it is
     */
    public HostRelay(
            TidepoolClient client, String volume, ServerSocketChannel listener, InetSocketAddress port, Path marks)
            throws IOException {
        this.client = client;
        this.volume = volume;
        this.listener = listener;
        CredentialState own = client.storage().credential();
        cluster = own.cluster();
        Role role = own.role();
        if (role != null && role != Role.READER) {
            throw new IllegalArgumentException("a " + role.label() + "'s credential opens no blocks; use a reader's");
        }
        Reply reply = client.blocking().transact(volume, Writers.READ);
        if (reply instanceof Reply.NotApplied failed && failed.reason() == Reply.Reason.NO_SUCH_VOLUME) {
            throw new IllegalArgumentException("there is no volume named " + volume);
        }
        if (!(reply instanceof Reply.Ok read)) {
            throw new IOException("the volume could not be read: " + reply);
        }
        record = read.record();
        if (Facts.firstEpochIn(read) == 0 && Facts.sizeIn(read) == 0) {
            throw new IllegalArgumentException(
                    "the volume needs a size in M, G or T; set it with `tidepool cas VOLUME size 10G`");
        }
        if (role != null && !Writers.in(read).include(PairKeys.HOST + own.name())) {
            LOG.warn("{} is read-only here, as its key writers does not name {}", volume, own.name());
        }
        finder = new PrimaryFinder(client, volume, read, () -> NbdEnd.close(listener));
        listener.socket().bind(port);
        mark = new PortMark(marks, listener.socket().getLocalPort(), volume);
        RestoredFrom restored = Facts.restoredIn(read);
        if (restored != null) {
            for (RestoredFrom.Origin origin : restored.origins()) {
                mark.inherit(origin.cluster(), cluster, finder.firstEpoch());
            }
        }
        mark.requireFreeFor(cluster, finder.firstEpoch());
        if (finder.firstEpoch() != 0) {
            mark.tie(cluster, finder.firstEpoch());
        }
    }

    /** Returns when the volume is deleted. */
    public void run() throws IOException {
        VolumeWatch watch = client.watch(volume, this);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(Supervisor.THREADS);
        var unused = timer.scheduleWithFixedDelay(this::dropOrphans, 1, 1, TimeUnit.SECONDS);
        try (watch) {
            while (true) {
                Socket guest = listener.accept().socket();
                Supervisor.THREADS.newThread(() -> relay(guest)).start();
            }
        } catch (ClosedChannelException e) {
            LOG.info("{} was deleted", volume);
        } finally {
            timer.shutdown();
        }
    }

    @Override
    public synchronized void changed(VolumeRecord next) {
        if (next.epoch() <= record.epoch()) {
            return;
        }
        LOG.info("{}: epoch {}, primary {}", volume, next.epoch(), next.primary());
        record = next;
        tunnels.stream()
                .filter(tunnel -> !tunnel.gate.primary().equals(next.primary()))
                .forEach(Tunnel::close);
    }

    @Override
    public void deleted() {
        NbdEnd.close(listener);
    }

    /** After a cut or an only copy's reboot the epoch is the same, and TCP may wait for minutes before it tries again. */
    private void dropOrphans() {
        for (Tunnel tunnel : tunnels) {
            try {
                if (tunnel.isStalled() && (!finder.find(record).equals(tunnel.gate) || tunnel.misses >= CUT_MISSES)) {
                    tunnel.close();
                }
                tunnel.misses = 0;
            } catch (IOException e) {
                tunnel.misses++;
                catchUp();
                LOG.debug("The primary is not found", e);
            }
        }
    }

    /** A watch can be 20 s late after its nodes have restarted. */
    private void catchUp() {
        if (finder.hasHeardAnother()) {
            var unused = client.read(volume).thenAccept(reply -> {
                if (reply instanceof Reply.Ok read) {
                    changed(read.record());
                }
            });
        }
    }

    private void relay(Socket guest) {
        long cameNs = System.nanoTime();
        long quietSinceNs = cameNs;
        try (guest) {
            while (waits(guest, 1)) {
                try {
                    lead(guest, finder.find(record, cameNs));
                } catch (IOException e) {
                    catchUp();
                    if (waits(guest, PrimaryFinder.PAUSE_MS) && System.nanoTime() - quietSinceNs > QUIET_NS) {
                        LOG.warn("{}: a guest waits: {}", volume, e.getMessage());
                        quietSinceNs = System.nanoTime();
                    }
                }
            }
        } catch (IOException e) {
            LOG.debug("A guest has gone", e);
        }
    }

    /** A guest says nothing until it is greeted, so all that can come is its end. */
    private static boolean waits(Socket guest, int forMs) throws IOException {
        guest.setSoTimeout(forMs);
        try {
            var unused = guest.getInputStream().read();
            return false;
        } catch (SocketTimeoutException silence) {
            guest.setSoTimeout(0);
            return true;
        }
    }

    /** Closes the guest's connection once it was greeted. */
    private void lead(Socket guest, Found gate) throws IOException {
        var tunnel = new Tunnel(gate);
        tunnels.add(tunnel);
        try (tunnel) {
            if (!record.primary().equals(gate.primary())) {
                return;
            }
            NbdEnd server = tunnel.open();
            mark.enter(cluster, finder.firstEpoch());
            mark.leave(tunnel.carry(guest, server));
        } finally {
            tunnels.remove(tunnel);
        }
    }
}
