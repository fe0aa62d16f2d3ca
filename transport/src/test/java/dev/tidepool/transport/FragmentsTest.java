package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One message of ten pieces, over a path that takes 50 ms each way. */
class FragmentsTest implements Outbox.Sink, Scheduler {
    private static final int PIECES = 10;

    private final TreeMap<Long, Runnable> timers = new TreeMap<>();
    private final SentFragments sent = new SentFragments(this);
    private final Fragments fragments = new Fragments(this, sent);
    private final byte[] message = new byte[PIECES * Fragments.PIECE_BYTES];
    private final List<byte[]> joined = new ArrayList<>();
    private IntPredicate isLost = number -> false;
    private long nowNs;
    private int pieces;
    private int requests;

    @Test
    void aSoundPathCarriesNothingMore() {
        sendFrom(1);

        assertThat(joined).containsExactly(message);
        assertThat(pieces + requests).isEqualTo(PIECES);
    }

    @Test
    void aPieceThatIsSentAgainTwiceBeginsNoSecondMessage() {
        isLost = number -> number == 3;
        sendFrom(1);

        assertThat(joined).containsExactly(message);
        assertThat(pieces).isBetween(PIECES + 2, PIECES + 5);
        assertThat(fragments.heldBytes()).isZero();
    }

    @Test
    void aFullLinkGetsAboutTwiceTheMessageAtMost() {
        isLost = number -> number > 0;
        sendFrom(1);

        assertThat(pieces).isEqualTo(2 * PIECES + 2);
        assertThat(requests).isEqualTo(6);
    }

    @Test
    void aClientIsAskedForNothing() {
        isLost = number -> number == 3;
        sendFrom(Party.CLIENT);

        assertThat(joined).isEmpty();
        assertThat(requests).isZero();
    }

    private void sendFrom(int party) {
        new SplittableRandom(1).nextBytes(message);
        sent.send(
                new Addressee(null, new Header(false, true, 1, 5, party, 7, null), null, null),
                Fragments.split(message, Fragments.PIECE_BYTES));
        while (!timers.isEmpty()) {
            nowNs = timers.firstKey();
            timers.remove(nowNs).run();
        }
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public Timer after(long delayNs, Runnable task) {
        long dueNs = LongStream.iterate(nowNs + delayNs, taken -> taken + 1)
                .dropWhile(timers::containsKey)
                .findFirst()
                .orElseThrow();
        timers.put(dueNs, task);
        return () -> timers.remove(dueNs, task);
    }

    @Override
    public void soon(Runnable task) {
        after(0, task);
    }

    @Override
    public void send(Addressee addressee, byte[] payload, int length) {
        if (addressee.header().reply()) {
            requests++;
        } else if (isLost.test(pieces++)) {
            return;
        }
        after(50 * MS, () -> {
            byte[] whole = fragments.join(
                    new Addressee(null, addressee.header().reversed(), null, null), ByteBuffer.wrap(payload));
            if (whole != null) {
                joined.add(whole);
            }
        });
    }

    @Override
    public void beginBurst(int payloads) {}

    @Override
    public void endBurst() {}
}
