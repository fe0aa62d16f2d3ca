package dev.tidepool.supervisor;

import dev.tidepool.transport.Hmac;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BooleanSupplier;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's word that it still receives, as a write would prove it. A gate's own thread asks with a random number, and
 * the thread that takes datagrams signs that under the link's key. Thread-safe. See journal/quick-reads.md.
 */
final class Words {
    /** A first byte that no note of this length has, the link's name, and the number. Every note is longer. */
    static final int QUESTION_BYTES = 25;

    private static final int ANSWER_BYTES = 16;
    private static final int PATIENCE_MS = 20;

    /** Between tries at a peer that gives no word in time, such as one of release 0.8.0. Beats serve meanwhile. */
    private static final long PAUSE_NS = 1_000_000_000;

    private final SecureRandom random = new SecureRandom();
    private final Map<Long, Key> receiving = new ConcurrentHashMap<>();
    private final Deque<DatagramSocket> idle = new ConcurrentLinkedDeque<>();

    private static final class Key {
        final long name;
        private final Mac mac;

        Key(String ofLink) {
            mac = Hmac.under(ofLink.getBytes(StandardCharsets.UTF_8));
            name = ByteBuffer.wrap(mac.doFinal()).getLong();
        }

        synchronized byte[] sign(byte[] question) {
            return Arrays.copyOf(mac.doFinal(question), ANSWER_BYTES);
        }
    }

    byte @Nullable [] answer(byte[] question) {
        Key key = receiving.get(ByteBuffer.wrap(question).getLong(1));
        return key == null ? null : key.sign(question);
    }

    void close() {
        idle.forEach(DatagramSocket::close);
    }

    /** One copy's part, which follows from its driver's orders alone. */
    final class End {
        private @Nullable Key receives;
        private volatile @Nullable Key mirrors;
        private volatile long nextTryNs = System.nanoTime();

        /** Call it on the supervisor's thread, before the driver gets the order. Returns whether that ends a link. */
        boolean before(Order order) {
            if (order instanceof Order.Renew) {
                return false;
            }
            boolean linked = receives != null && receiving.remove(receives.name) != null;
            receives = null;
            if (order instanceof Order.Receive receive) {
                receives = new Key(receive.key());
                receiving.put(receives.name, receives);
            } else if (order instanceof Order.Mirror mirror) {
                mirrors = new Key(mirror.key());
            } else if (order instanceof Order.Fence) {
                linked |= mirrors != null;
                mirrors = null;
            }
            return linked;
        }

        /** Sends a question. The result must be called once: it waits a moment, and says whether the word has come. */
        BooleanSupplier ask(@Nullable InetSocketAddress mirror) {
            Key key = mirrors;
            if (key == null || mirror == null || System.nanoTime() - nextTryNs < 0) {
                return () -> false;
            }
            var question = new byte[QUESTION_BYTES];
            random.nextBytes(question);
            ByteBuffer.wrap(question).put(Byte.MAX_VALUE).putLong(key.name);
            DatagramSocket socket = idle.poll();
            try {
                socket = socket != null ? socket : new DatagramSocket();
                socket.send(new DatagramPacket(question, QUESTION_BYTES, mirror));
            } catch (IOException e) {
                giveUp(socket);
                return () -> false;
            }
            DatagramSocket asker = socket;
            return () -> hears(asker, key.sign(question));
        }

        private boolean hears(DatagramSocket socket, byte[] due) {
            var answer = new DatagramPacket(new byte[ANSWER_BYTES], ANSWER_BYTES);
            try {
                socket.setSoTimeout(PATIENCE_MS);
                socket.receive(answer);
            } catch (IOException e) {
                return giveUp(socket);
            }
            return MessageDigest.isEqual(due, answer.getData()) ? idle.offerFirst(socket) : giveUp(socket);
        }

        /** So the next question takes another path, and meets no late answer. */
        private boolean giveUp(@Nullable DatagramSocket socket) {
            if (socket != null) {
                socket.close();
            }
            nextTryNs = System.nanoTime() + PAUSE_NS;
            return false;
        }
    }
}
