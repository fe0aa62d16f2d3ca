package dev.tidepool.supervisor;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries datagrams. Thread-safe. */
final class Post implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Post.class);

    /** While the cluster's key is rotated, a note is sealed twice. */
    static final int MAX_NOTE_BYTES = 2 * 1_232;

    private static final int MAX_OUTLETS = 2_048;

    /** A network picks a flow's path by its ports. Two beats with no answer leave time for several ports before a pair breaks. */
    private static final long PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(2 * Copy.BEAT_MS - 50);

    private static final long LOG_GAP_NS = TimeUnit.MINUTES.toNanos(1);

    private final Selector arrivals = Selector.open();
    private final DatagramChannel inlet;
    private final InetSocketAddress source;
    private final Consumer<InetSocketAddress> refused;

    /** Linux charges a socket for what waits for a dead neighbour, which would silence a shared one for all peers. */
    private final Map<InetSocketAddress, Outlet> outlets = new HashMap<>();

    private static final class Outlet {
        DatagramChannel channel;

        /** When the newest note that the peer has heard was sent. */
        long heardNs = System.nanoTime();

        /** How many notes were sent since the peer last heard a newer one, and when the first of those was. */
        int unheard;

        long sinceNs;
        long nextLogNs = heardNs;

        Outlet(DatagramChannel channel) {
            this.channel = channel;
        }
    }

    /** {@code refused} hears of each address whose machine says that nobody listens there. */
    Post(InetSocketAddress local, Consumer<InetSocketAddress> refused) throws IOException {
        this.refused = refused;
        inlet = bound(local);
        inlet.register(arrivals, SelectionKey.OP_READ);
        source = new InetSocketAddress(local.getAddress(), 0);
    }

    /** Returns once it is closed. */
    void deliverTo(BiConsumer<byte[], InetSocketAddress> reader) {
        var buffer = ByteBuffer.allocate(MAX_NOTE_BYTES);
        while (inlet.isOpen()) {
            try {
                var sender = (InetSocketAddress) inlet.receive(buffer.clear());
                if (sender == null) {
                    arrivals.select(this::takeRefusal);
                } else {
                    reader.accept(Arrays.copyOf(buffer.array(), buffer.position()), sender);
                }
            } catch (IOException | ClosedSelectorException e) {
                LOG.debug("Nothing was received", e);
            }
        }
    }

    /** Never waits. A note that cannot be sealed or sent is lost like any other. */
    synchronized void send(InetSocketAddress to, byte @Nullable [] datagram) {
        if (datagram == null) {
            return;
        }
        try {
            outletTo(to).write(ByteBuffer.wrap(datagram));
        } catch (PortUnreachableException e) {
            refused.accept(to);
        } catch (IOException | IllegalArgumentException e) {
            LOG.debug("Nothing was sent to {}", to, e);
        }
    }

    /** The peer has heard the note that was sent at that time, so the way to it is open. */
    synchronized void heardBy(InetSocketAddress peer, long sentNs) {
        Outlet outlet = outlets.get(peer);
        if (outlet != null && sentNs - outlet.heardNs > 0) {
            outlet.heardNs = sentNs;
            outlet.unheard = 0;
        }
    }

    /** As {@link #send}, but from the port that was asked, as a stateful firewall lets no other answer in. */
    void reply(InetSocketAddress to, byte @Nullable [] datagram) {
        try {
            if (datagram != null) {
                inlet.send(ByteBuffer.wrap(datagram), to);
            }
        } catch (IOException e) {
            LOG.debug("Nothing was sent to {}", to, e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        inlet.close();
        arrivals.close();
        closeOutlets();
    }

    private DatagramChannel outletTo(InetSocketAddress peer) throws IOException {
        Outlet outlet = outlets.get(peer);
        long now = System.nanoTime();
        if (outlet == null) {
            if (outlets.size() == MAX_OUTLETS) {
                closeOutlets();
            }
            outlet = new Outlet(connectedTo(peer));
            outlets.put(peer, outlet);
        } else if (outlet.unheard > 1 && now - outlet.sinceNs > PATIENCE_NS) {
            DatagramChannel silent = outlet.channel;
            outlet.channel = connectedTo(peer);
            silent.close();
            outlet.sinceNs = now - PATIENCE_NS / 2;
            if (now - outlet.nextLogNs >= 0) {
                outlet.nextLogNs = now + LOG_GAP_NS;
                LOG.info("The supervisor at {} does not answer, so other ports are tried", peer);
            }
        }
        outlet.sinceNs = outlet.unheard++ == 0 ? now : outlet.sinceNs;
        return outlet.channel;
    }

    /** Linux tells only a connected socket of a refusal. */
    private DatagramChannel connectedTo(InetSocketAddress peer) throws IOException {
        DatagramChannel channel = bound(source);
        try {
            channel.connect(peer).register(arrivals, SelectionKey.OP_READ, peer);
        } catch (IOException | IllegalArgumentException | ClosedSelectorException e) {
            channel.close();
            throw new IOException(e);
        }
        arrivals.wakeup();
        return channel;
    }

    private void takeRefusal(SelectionKey ready) {
        if (ready.attachment() instanceof InetSocketAddress peer) {
            try {
                ((DatagramChannel) ready.channel()).read(ByteBuffer.allocate(1));
            } catch (PortUnreachableException e) {
                refused.accept(peer);
            } catch (IOException e) {
                LOG.debug("{} cannot be reached", peer, e);
            }
        }
    }

    private void closeOutlets() throws IOException {
        for (Outlet outlet : outlets.values()) {
            outlet.channel.close();
        }
        outlets.clear();
    }

    private static DatagramChannel bound(InetSocketAddress local) throws IOException {
        DatagramChannel channel = DatagramChannel.open();
        try {
            channel.configureBlocking(false);
            return channel.bind(local);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }
}
