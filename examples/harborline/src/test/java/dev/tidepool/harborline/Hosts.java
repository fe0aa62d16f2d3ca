package dev.tidepool.harborline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.harborline.Message.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Writes to every server all the time, primary or not, so that two primaries would both be caught at it. Each block has
 * one writer, and is read back before it is written again, so that no loss is papered over.
 */
final class Hosts implements AutoCloseable {
    private static final long PAUSE_MS = 5;

    private final Network network;
    private final long firstEpoch;
    private final AtomicLongArray acknowledged = new AtomicLongArray(Block.PER_VOLUME);
    private final Collection<Ack> acks = new ConcurrentLinkedQueue<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> writers = new ArrayList<>();
    private volatile boolean stopped;

    record Ack(String server, long epoch, long sentNs, long answeredNs) {}

    Hosts(Network network, long firstEpoch) {
        this.network = network;
        this.firstEpoch = firstEpoch;
        for (String server : Servers.NAMES) {
            writers.add(threads.submit(() -> writeTo(server)));
        }
    }

    /** The acknowledged writes so far. It throws if a writer has found a block lost. */
    List<Ack> acks() throws InterruptedException, ExecutionException {
        for (Future<?> writer : writers) {
            if (writer.isDone()) {
                writer.get();
            }
        }
        return List.copyOf(acks);
    }

    /** Whether the server gave the block. It must be whole, and no older than the last acknowledged. */
    boolean readsBack(String server, int index) {
        long least = acknowledged.get(index);
        Optional<Message> answer = network.call(server, request(Kind.READ, Block.blank(index)));
        answer.map(Message::block).ifPresent(block -> {
            assertThat(block.version())
                    .as("the version of block %d on %s", index, server)
                    .isGreaterThanOrEqualTo(least);
            assertThat(block).isEqualTo(content(index, block.version()));
        });
        return answer.isPresent();
    }

    static Block content(int index, long version) {
        byte[] data = new byte[Block.DATA_BYTES];
        if (version > 0) {
            new SplittableRandom(version * Block.PER_VOLUME + index).nextBytes(data);
        }
        return new Block(index, version, ByteBuffer.wrap(data));
    }

    private Message request(Kind kind, Block block) {
        return new Message(kind, Servers.VOLUME, "host", firstEpoch, 0, block);
    }

    @Override
    public void close() {
        stopped = true;
        threads.shutdown();
    }

    private Void writeTo(String server) throws InterruptedException {
        int servers = Servers.NAMES.size();
        int first = Servers.NAMES.indexOf(server);
        int next = first + servers;
        for (long version = 1; !stopped; version++) {
            // A server that gives no read is still offered a write, on a block kept for that.
            int index = readsBack(server, next) ? next : first;
            long sentNs = System.nanoTime();
            Optional<Message> answer = network.call(server, request(Kind.WRITE, content(index, version)));
            if (answer.isPresent()) {
                acks.add(new Ack(server, answer.get().epoch(), sentNs, System.nanoTime()));
                acknowledged.set(index, version);
                next = next + servers < Block.PER_VOLUME ? next + servers : first + servers;
            }
            Thread.sleep(PAUSE_MS);
        }
        return null;
    }
}
