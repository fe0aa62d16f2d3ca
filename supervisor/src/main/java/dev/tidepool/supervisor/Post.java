package dev.tidepool.supervisor;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries datagrams. Thread-safe. */
final class Post implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Post.class);

    /** While the cluster's key is rotated, a note is sealed twice. */
    static final int MAX_NOTE_BYTES = 2 * 1_232;

    private static final int MAX_OUTLETS = 2_048;

    private final Selector arrivals = Selector.open();
    private final DatagramChannel inlet;
    private final InetSocketAddress source;

    /** Linux charges a socket for what waits for a dead neighbour, which would silence a shared one for all peers. */
    private final Map<InetSocketAddress, DatagramChannel> outlets = new HashMap<>();

    Post(InetSocketAddress local) throws IOException {
        inlet = bound(local);
        inlet.configureBlocking(false).register(arrivals, SelectionKey.OP_READ);
        source = new InetSocketAddress(local.getAddress(), 0);
    }

    /** Returns once it is closed. */
    void deliverTo(BiConsumer<byte[], InetSocketAddress> reader) {
        var buffer = ByteBuffer.allocate(MAX_NOTE_BYTES);
        while (inlet.isOpen()) {
            try {
                var sender = (InetSocketAddress) inlet.receive(buffer.clear());
                if (sender == null) {
                    arrivals.select(ready -> {});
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
            DatagramChannel outlet = outlets.get(to);
            if (outlet == null) {
                if (outlets.size() == MAX_OUTLETS) {
                    closeOutlets();
                }
                outlet = bound(source);
                outlets.put(to, outlet);
                outlet.configureBlocking(false);
            }
            outlet.send(ByteBuffer.wrap(datagram), to);
        } catch (IOException | IllegalArgumentException e) {
            LOG.debug("Nothing was sent to {}", to, e);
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

    private void closeOutlets() throws IOException {
        for (DatagramChannel outlet : outlets.values()) {
            outlet.close();
        }
        outlets.clear();
    }

    private static DatagramChannel bound(InetSocketAddress local) throws IOException {
        DatagramChannel channel = DatagramChannel.open();
        try {
            return channel.bind(local);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }
}
