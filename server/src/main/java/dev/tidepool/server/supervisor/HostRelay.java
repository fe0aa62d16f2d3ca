package dev.tidepool.server.supervisor;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.client.VolumeWatch;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.Channel;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a host's connections to one volume's primary, and breaks them when that changes. It passes bytes on unread, so
 * the host must connect again and repeat what was not answered. Thread-safe.
 */
public final class HostRelay implements VolumeWatch.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(HostRelay.class);

    private final TidepoolClient client;
    private final String volume;
    private final ServerSocketChannel listener;
    private final Addresses addresses;
    private final Map<SocketChannel, String> primaries = new ConcurrentHashMap<>();
    private volatile VolumeRecord record;
    private volatile long firstEpoch;

    /** @throws IllegalArgumentException if the volume cannot be served as it is */
    public HostRelay(TidepoolClient client, String volume, ServerSocketChannel listener) throws IOException {
        this.client = client;
        this.volume = volume;
        this.listener = listener;
        addresses = new Addresses(client);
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
                    if (connect(server, asking)) {
                        Supervisor.THREADS.newThread(() -> pump(server, host)).start();
                        pump(host, server);
                    }
                } catch (IOException e) {
                    addresses.seek(record.primary()); // It does not serve yet, or has moved.
                }
                primaries.remove(server);
                Thread.sleep(Copy.BEAT_MS / 4);
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("A host's connection was given up: {}", e.toString());
        }
    }

    private boolean connect(SocketChannel server, DatagramSocket asking) throws IOException {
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
        // The pair of a deleted volume of this name may still serve.
        if (primary == null
                || !primary.getAddress().equals(answer.getAddress())
                || !(Post.decode(answer.getData(), answer.getLength()) instanceof Note.Here here)
                || here.firstEpoch() != firstEpoch) {
            return false;
        }
        primaries.put(server, asked.primary());
        // A volume's only copy keeps its epoch through a reboot, so nothing else would break the connection.
        server.setOption(StandardSocketOptions.SO_KEEPALIVE, true)
                .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 10)
                .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 10)
                .setOption(StandardSocketOptions.TCP_NODELAY, true)
                .socket()
                .connect(new InetSocketAddress(primary.getAddress(), here.port()), (int) Copy.RETRY_MS);
        return record.primary().equals(asked.primary());
    }

    private @Nullable InetSocketAddress ask(String server, DatagramSocket asking) throws IOException {
        InetSocketAddress address = addresses.of(server);
        if (address != null) {
            byte[] note = Json.MAPPER.writeValueAsBytes(new Note.Where(volume));
            asking.send(new DatagramPacket(note, note.length, address));
        }
        return address;
    }

    private static void pump(SocketChannel from, SocketChannel to) {
        try (from;
                to) {
            for (var buffer = ByteBuffer.allocateDirect(1 << 17); from.read(buffer.clear()) >= 0; ) {
                for (buffer.flip(); buffer.hasRemaining(); ) {
                    to.write(buffer);
                }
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
