package dev.tidepool.server.supervisor;

import dev.tidepool.topology.Names;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/** Carries notes in datagrams. Thread-safe. */
final class Post implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Post.class);
    private static final ObjectReader NOTES =
            Json.MAPPER.readerFor(Note.class).with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);
    static final int MAX_NOTE_BYTES = 1_232;
    private static final int MAX_OUTLETS = 2_048;

    private final DatagramChannel inlet;
    private final InetSocketAddress source;

    /** Linux charges a socket for what waits for a dead neighbour, which would silence a shared one for all peers. */
    private final Map<InetSocketAddress, DatagramChannel> outlets = new HashMap<>();

    Post(InetSocketAddress local) throws IOException {
        inlet = bound(local);
        source = new InetSocketAddress(local.getAddress(), 0);
    }

    /** Returns once it is closed. What is no note is dropped. */
    void deliverTo(BiConsumer<Note, InetSocketAddress> reader) {
        var buffer = ByteBuffer.allocate(MAX_NOTE_BYTES);
        while (inlet.isOpen()) {
            try {
                var sender = (InetSocketAddress) inlet.receive(buffer.clear());
                Note note = decode(buffer.array(), buffer.position());
                if (note != null) {
                    reader.accept(note, sender);
                }
            } catch (IOException e) {
                LOG.debug("Nothing was received", e);
            }
        }
    }

    /** Never waits. A note that cannot be sent is lost like any other. */
    synchronized void send(InetSocketAddress to, Note note) {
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
            outlet.send(ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(note)), to);
        } catch (IOException | IllegalArgumentException e) {
            LOG.debug("Nothing was sent to {}", to, e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        inlet.close();
        closeOutlets();
    }

    static @Nullable Note decode(byte[] bytes, int length) {
        try {
            Note note = NOTES.readValue(bytes, 0, length);
            Names.check("volume", note == null ? "" : note.volume());
            return note;
        } catch (JacksonException | IllegalArgumentException malformed) {
            return null;
        }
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
