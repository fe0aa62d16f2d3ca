package dev.tidepool.supervisor;

import dev.tidepool.cell.LastServed;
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
import java.nio.channels.SocketChannel;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a host's NBD connections to one volume's primary, under TLS, and on to the next when that changes. All that it
 * keeps is of that volume. Thread-safe.
 */
public final class HostRelay implements VolumeWatch.Listener, Session.Volume {
    private static final Logger LOG = LoggerFactory.getLogger(HostRelay.class);

    /** Longer than a failover takes. */
    private static final long QUIET_NS = TimeUnit.SECONDS.toNanos(10);

    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(3);

    /** QEMU tries its address at least every 16 s while it has a request to repeat. */
    private static final long RETURN_NS = TimeUnit.SECONDS.toNanos(30);

    private final Host host;
    private final TidepoolClient client;
    private final String volume;
    private final Doorway doorway;
    private final long cluster;
    private final PrimaryFinder finder;
    private final PortMark mark;
    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();

    /** Those of them that count for the mark. */
    private final Set<Session> entered = ConcurrentHashMap.newKeySet();

    private long nextLogNs = System.nanoTime();
    private long nextReadNs = System.nanoTime();

    /** The credential that the nodes have last refused. Its file may have been replaced since. */
    private volatile @Nullable CredentialState ended;

    private volatile VolumeRecord record;
    private volatile boolean deleted;

    /** That of a guest which an earlier relay had at this address when it ended, while that guest may return. */
    private volatile Tenure former;

    /** Since when that guest could have been served. One that is kept waiting or turned away still holds its writes. */
    private volatile long passableSinceNs;

    /**
     * Binds the doorway.
     *
     * @throws IllegalArgumentException if the volume cannot be served as it is
     */
    public HostRelay(Host host, String volume, Doorway doorway) throws IOException {
        this.host = host;
        client = host.client;
        this.volume = volume;
        this.doorway = doorway;
        CredentialState own = client.storage().credential();
        cluster = own.cluster();
        Role role = own.role();
        if (role != null && role != Role.READER) {
            throw new IllegalArgumentException("a " + role.label() + "'s credential opens no blocks; use a reader's");
        }
        Reply reply = client.blocking().transact(volume, Hosts.READ);
        if (reply instanceof Reply.NotApplied failed && failed.reason() == Reply.Reason.NO_SUCH_VOLUME) {
            throw new IllegalArgumentException("there is no volume named " + volume);
        }
        if (!(reply instanceof Reply.Ok read)) {
            throw new IOException("the volume could not be read: " + reply);
        }
        record = read.record();
        if (Facts.firstEpochIn(read) == 0
                && Facts.sizeIn(read) == 0
                && Hosts.valueIn(read, LastServed.KEY).isEmpty()) {
            throw new IllegalArgumentException(
                    "the volume needs a size in M, G or T; set it with `tidepool cas VOLUME size 10G`");
        }
        String party = PairKeys.HOST + own.name();
        if (!Hosts.in(read).mayRead(party)) {
            LOG.warn(
                    "{} is closed to this host, as neither of its keys writers and readers names {}",
                    volume,
                    own.name());
        } else if (!Hosts.in(read).mayWrite(party)) {
            LOG.warn("{} is read-only here, as its key writers does not name {}", volume, own.name());
        }
        finder = new PrimaryFinder(host, volume, read, this::deleted);
        mark = new PortMark(host.marks, doorway.bind(), volume);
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
        former = mark.noted();
        passableSinceNs = System.nanoTime();
    }

    /** Returns once it is closed, and says whether that is because the volume was deleted. */
    public boolean run() throws IOException {
        VolumeWatch watch = client.watch(volume, this);
        Future<?> reviews = host.timer.scheduleWithFixedDelay(this::review, 1, 1, TimeUnit.SECONDS);
        try (watch) {
            doorway.admit(this::serve);
            LOG.info("{} was {}", volume, deleted ? "deleted" : "detached");
            return deleted;
        } finally {
            reviews.cancel(false);
            sessions.forEach(Session::end);
            finder.close();
        }
    }

    void close() {
        doorway.close();
    }

    int guests() {
        return sessions.size();
    }

    @Override
    public synchronized void changed(VolumeRecord next) {
        if (next.epoch() <= record.epoch()) {
            return;
        }
        LOG.info("{}: epoch {}, primary {}", volume, next.epoch(), next.primary());
        record = next;
        for (Session session : sessions) {
            Tunnel tunnel = session.tunnel();
            if (tunnel != null && !tunnel.gate.primary().equals(next.primary())) {
                tunnel.close();
            }
        }
    }

    @Override
    public void deleted() {
        deleted = true;
        close();
    }

    @Override
    public String name() {
        return volume;
    }

    /** A guest that adds the first epoch can reach no other volume of the name, whatever becomes of the mark. */
    @Override
    public String exportFor(String asked) throws Refusal {
        long first = finder.firstEpoch();
        if (!asked.equals(volume) && (first == 0 || !asked.equals(volume + "@" + first))) {
            throw new Refusal("the export here is " + volume + (first == 0 ? "" : ", or " + volume + "@" + first));
        }
        return volume;
    }

    @Override
    public Found find(long sinceNs) throws IOException {
        try {
            return finder.find(() -> record, sinceNs);
        } catch (IOException e) {
            passableSinceNs = System.nanoTime();
            catchUp();
            CredentialState own = client.storage().credential();
            throw own.keyRetired() || own.equals(ended) ? new Refusal("this host's credential has ended") : e;
        }
    }

    @Override
    public void enter(Session session, Found gate) throws IOException {
        if (!record.primary().equals(gate.primary())) {
            throw new IOException("the primary has changed");
        }
        if (!entered.contains(session)) {
            mark.enter(cluster, finder.firstEpoch());
            entered.add(session);
        }
    }

    @Override
    public long sentSinceNs() {
        return host.stalls.sentSinceNs();
    }

    @Override
    public Tenure former() {
        return former;
    }

    @Override
    public void opened(boolean formerIsReplaced) {
        if (!formerIsReplaced) {
            former = Tenure.NONE;
        }
        noteOldestTenure();
    }

    private synchronized void noteOldestTenure() {
        try {
            mark.note(Stream.concat(Stream.of(former), entered.stream().map(Session::tenure))
                    .filter(each -> !each.equals(Tenure.NONE))
                    .reduce((one, other) -> one.precedes(other) ? one : other)
                    .orElse(Tenure.NONE));
        } catch (IOException e) {
            LOG.warn("{}: its guests cannot be noted for a restart: {}", volume, e.toString());
        }
    }

    private void serve(SocketChannel guest) {
        var session = new Session(new Guest(guest), this);
        sessions.add(session);
        boolean forGood = session.carry();
        sessions.remove(session);
        try {
            if (entered.remove(session)) {
                noteOldestTenure();
                mark.leave(forGood);
            }
        } catch (IOException e) {
            LOG.warn("{}: the port stays noted: {}", volume, e.toString());
        }
    }

    private void review() {
        if (sessions.stream().anyMatch(Session::isAsking)) {
            passableSinceNs = System.nanoTime();
        }
        if (!former.equals(Tenure.NONE) && sentSinceNs() - passableSinceNs > RETURN_NS) {
            former = Tenure.NONE;
            noteOldestTenure();
        }
        for (Session session : sessions) {
            long waitedNs = session.waitedNs();
            Tunnel tunnel = session.tunnel();
            if (waitedNs > STALL_NS && tunnel != null && !tunnel.isClosed()) {
                dropIfOrphaned(tunnel);
            }
            if (waitedNs > QUIET_NS && System.nanoTime() - nextLogNs >= 0) {
                nextLogNs = System.nanoTime() + QUIET_NS;
                LOG.warn(
                        "{}: a guest waits: {}",
                        volume,
                        session.trouble().isEmpty()
                                ? record.primary() + " has its request, and does not answer"
                                : session.trouble());
            }
        }
    }

    /** After a cut or an only copy's reboot the epoch is the same, and TCP may wait for minutes before it tries again. */
    private void dropIfOrphaned(Tunnel tunnel) {
        try {
            if (tunnel.isDead()) {
                LOG.warn(
                        "{}: the connection to {} gets no answer, so another port is tried",
                        volume,
                        tunnel.gate.address());
                tunnel.close();
            } else if (!find(System.nanoTime() - Seals.FRESH_NS).equals(tunnel.gate)) {
                tunnel.close();
            }
        } catch (Refusal e) {
            tunnel.close();
        } catch (IOException e) {
            LOG.debug("The primary is not found", e);
        }
    }

    /** A watch can be 20 s late after its nodes have restarted, and a primary says nothing to a credential that has ended. */
    private synchronized void catchUp() {
        if (!finder.hasHeardAnother() && System.nanoTime() - nextReadNs < 0) {
            return;
        }
        nextReadNs = System.nanoTime() + STALL_NS;
        CredentialState own = client.storage().credential();
        var unused = client.read(volume).thenAccept(reply -> {
            if (reply instanceof Reply.Ok read) {
                ended = null;
                changed(read.record());
            } else if (reply instanceof Reply.NotApplied failed
                    && Gates.endsCredential(failed.reason(), own.expiry().isBefore(Instant.now()))) {
                ended = own;
            }
        });
    }
}
