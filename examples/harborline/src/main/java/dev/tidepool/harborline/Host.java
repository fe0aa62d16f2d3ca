package dev.tidepool.harborline;

import dev.tidepool.harborline.Message.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A volume as its host sees it: a range of bytes. It asks one server after another until one is primary, so a failover
 * shows only as a wait. Once open it needs no Tidepool, since a server that is not the primary acknowledges nothing.
 */
final class Host {
    static final int VOLUME_BYTES = Block.PER_VOLUME * Block.DATA_BYTES;

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration PAUSE = Duration.ofMillis(5);

    private final String volume;
    private final Network network;
    private final ArrayDeque<String> servers;

    /** From the clock, so that a late packet of an earlier process undoes nothing. */
    private long version = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());

    /** Each request names it, so that the copies of another volume of this name serve none. */
    private long firstEpoch;

    Host(String volume, Collection<String> servers, Network network) {
        this.volume = volume;
        this.network = network;
        this.servers = new ArrayDeque<>(servers);
    }

    synchronized void read(int offset, byte[] into) throws IOException {
        for (int done = 0; done < into.length; ) {
            int within = (offset + done) % Block.DATA_BYTES;
            int length = Math.min(into.length - done, Block.DATA_BYTES - within);
            readBlock((offset + done) / Block.DATA_BYTES).get(within, into, done, length);
            done += length;
        }
    }

    synchronized void write(int offset, byte[] data) throws IOException {
        for (int done = 0; done < data.length; ) {
            int index = (offset + done) / Block.DATA_BYTES;
            int within = (offset + done) % Block.DATA_BYTES;
            int length = Math.min(data.length - done, Block.DATA_BYTES - within);
            ByteBuffer content = length == Block.DATA_BYTES ? ByteBuffer.allocate(length) : readBlock(index);
            writeBlock(index, content.put(within, data, done, length));
            done += length;
        }
    }

    private ByteBuffer readBlock(int index) throws IOException {
        return call(Kind.READ, Block.blank(index)).data();
    }

    /** A server passes over a write that is older than its block, as it would be after the clock was set back. */
    private void writeBlock(int index, ByteBuffer content) throws IOException {
        Block stored;
        do {
            stored = call(Kind.WRITE, new Block(index, ++version, content));
            version = Math.max(version, stored.version());
        } while (!stored.data().equals(content));
    }

    private Block call(Kind kind, Block block) throws IOException {
        if (firstEpoch == 0) {
            firstEpoch = ask(Kind.OPEN, Block.blank(0)).firstEpoch();
        }
        return ask(kind, block).block();
    }

    private Message ask(Kind kind, Block block) throws IOException {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (System.nanoTime() - deadlineNs < 0) {
            Optional<Message> answer =
                    network.call(servers.element(), new Message(kind, volume, "host", firstEpoch, 0, block));
            if (answer.isPresent()) {
                return answer.get();
            }
            servers.add(servers.remove());
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        throw new IOException("no server has been primary of " + volume + " for " + PATIENCE.toSeconds() + " s");
    }
}
