package dev.tidepool.server.supervisor;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.client.VolumeWatch;
import dev.tidepool.server.credential.PairKeys;
import dev.tidepool.transport.CredentialFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.Channel;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jdk.net.ExtendedSocketOptions;
import org.bouncycastle.tls.TlsClientProtocol;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a host's NBD connections to one volume's primary, under TLS, and breaks them when that changes. It keeps no
 * request, so the host must connect again and repeat what was not answered. Thread-safe.
 */
public final class HostRelay implements VolumeWatch.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(HostRelay.class);

    private final TidepoolClient client;
    private final String volume;
    private final ServerSocketChannel listener;
    private final Peers peers;
    private final Seals seals;
    private final Map<SocketChannel, String> primaries = new ConcurrentHashMap<>();
    private volatile VolumeRecord record;
    private volatile long firstEpoch;

    /** @throws IllegalArgumentException if the volume cannot be served as it is */
    public HostRelay(TidepoolClient client, String volume, ServerSocketChannel listener) throws IOException {
        this.client = client;
        this.volume = volume;
        this.listener = listener;
        String me = PairKeys.HOST;
        if (ClientInternals.of(client).loop().cluster() instanceof CredentialFile own) {
            if (own.isOfServer(own.name())) {
                throw new IllegalArgumentException("a server's credential opens no blocks; use a reader's");
            }
            me += own.name();
        }
        peers = new Peers(me, client);
        seals = new Seals(me, peers, System::nanoTime);
        Reply reply = client.blocking().transact(volume, Facts.READ);
        if (reply instanceof Reply.NotApplied failed && failed.reason() == Reply.Reason.NO_SUCH_VOLUME) {
            throw new IllegalArgumentException("there is no volume named " + volume);
        }
        if (!(reply instanceof Reply.Ok read)) {
            throw new IOException("the volume could not be read: " + reply);
        }
        record = read.record();
        firstEpoch = Facts.firstEpochIn(read);
        if (firstEpoch == 0 && Facts.sizeIn(read) == 0) {
            throw new IllegalArgumentException(
                    "the volume needs a size in M, G or T; set it with `tidepool cas VOLUME size 10G`");
        }
    }

    /** Returns when the volume is deleted. */
    public void run() throws IOException {
        VolumeWatch watch = client.watch(volume, this);
        try (watch) {
            while (true) {
                SocketChannel host = listener.accept();
                Supervisor.THREADS.newThread(() -> relay(host)).start();
            }
        } catch (ClosedChannelException e) {
            LOG.info("{} was deleted", volume);
        }
    }

    @Override
    public void changed(VolumeRecord next) {
        LOG.info("{}: epoch {}, primary {}", volume, next.epoch(), next.primary());
        record = next;
        primaries.forEach((connection, primary) -> {
            if (!primary.equals(next.primary())) {
                close(connection);
            }
        });
    }

    @Override
    public void deleted() {
        close(listener);
    }

    private void relay(SocketChannel host) {
        try (host;
                var asking = new DatagramSocket()) {
            asking.setSoTimeout((int) Copy.BEAT_MS / 4);
            while (host.isOpen()) {
                SocketChannel server = SocketChannel.open();
                try (server) {
                    String key = connect(server, asking);
                    if (key != null) {
                        carry(host, server, key);
                    }
                } catch (IOException e) {
                    peers.doubt(record.primary()); // It does not serve yet, or has moved.
                }
                primaries.remove(server);
                Thread.sleep(Copy.BEAT_MS / 4);
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("A host's connection was given up: {}", e.toString());
        }
    }

    /** Returns the key of the port, or null if the primary does not serve. */
    private @Nullable String connect(SocketChannel server, DatagramSocket asking) throws IOException {
        VolumeRecord asked = record;
        if (asked.secondary() != null) {
            ask(asked.secondary(), asking); // It may not know of the volume yet, and its primary may be dead.
        }
        InetSocketAddress primary = ask(asked.primary(), asking);
        var answer = new DatagramPacket(new byte[Post.MAX_NOTE_BYTES], Post.MAX_NOTE_BYTES);
        asking.receive(answer);
        if (firstEpoch == 0 && client.blocking().transact(volume, Facts.READ) instanceof Reply.Ok read) {
            firstEpoch = Facts.firstEpochIn(read);
        }
        Seals.Letter letter = seals.open(Arrays.copyOf(answer.getData(), answer.getLength()));
        // The pair of a deleted volume of this name may still serve.
        if (primary == null
                || letter == null
                || !letter.fresh()
                || !letter.from().equals(asked.primary())
                || !(letter.note() instanceof Note.Here here)
                || !here.volume().equals(volume)
                || here.firstEpoch() != firstEpoch) {
            return null;
        }
        primaries.put(server, asked.primary());
        // A volume's only copy keeps its epoch through a reboot, so nothing else would break the connection.
        server.setOption(StandardSocketOptions.SO_KEEPALIVE, true)
                .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 10)
                .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 10)
                .setOption(StandardSocketOptions.TCP_NODELAY, true)
                .socket()
                .connect(new InetSocketAddress(primary.getAddress(), here.port()), (int) Copy.RETRY_MS);
        return record.primary().equals(asked.primary()) ? here.key() : null;
    }

    private @Nullable InetSocketAddress ask(String server, DatagramSocket asking) throws IOException {
        InetSocketAddress address = peers.addressOf(server);
        byte[] note = seals.seal(server, new Note.Where(volume));
        if (address != null && note != null) {
            asking.send(new DatagramPacket(note, note.length, address));
        }
        return address;
    }

    private static void carry(SocketChannel host, SocketChannel server, String key) throws IOException {
        try (host) {
            TlsClientProtocol tls = NbdTls.start(
                    host.setOption(StandardSocketOptions.TCP_NODELAY, true).socket(), server.socket(), key);
            OutputStream toHost = host.socket().getOutputStream();
            Supervisor.THREADS
                    .newThread(() -> pump(tls.getInputStream(), toHost, host))
                    .start();
            pump(host.socket().getInputStream(), tls.getOutputStream(), server);
        }
    }

    private static void pump(InputStream from, OutputStream to, Channel target) {
        try (target) {
            var buffer = new byte[1 << 17];
            for (int count; (count = from.read(buffer)) >= 0; ) {
                to.write(buffer, 0, count);
            }
        } catch (IOException e) {
            LOG.debug("A connection broke", e);
        }
    }

    private static void close(Channel channel) {
        try {
            channel.close();
        } catch (IOException e) {
            LOG.debug("A channel did not close", e);
        }
    }
}
