package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stock send buffer, in which each packet to a dead neighbour stays for 3 s. */
class SilencesTest implements Silences.Path {
    private static final int PACKETS_THAT_FIT = 2 * 212_992 / 2_304;
    private static final int LIVING = 0;
    private static final byte[] SMALL = new byte[100];

    private final ArrayDeque<Long> parkedAtNs = new ArrayDeque<>();
    private final List<byte[]> arrived = new ArrayList<>();
    private long nowNs;
    private long deadTriedNs;
    private int probesOfLiving;
    private int lost;
    private final Silences silences =
            new Silences(() -> nowNs, () -> 8 * parkedAtNs.size() / PACKETS_THAT_FIT, () -> lost++);

    @ParameterizedTest
    @ValueSource(ints = {100, 4_000, 30_000})
    void deadNeighboursLeaveRoomForTheLivingAndAreStillTried(int bytes) {
        for (; nowNs < 20 * Scheduler.SECOND; nowNs += 10 * Scheduler.MS) {
            parkedAtNs.removeIf(sentNs -> nowNs - sentNs > 3 * Scheduler.SECOND);
            for (int dead = 1; dead <= 10; dead++) {
                silences.send(this, dead, new byte[bytes]);
            }
            assertThat(parkedAtNs).hasSizeLessThan(PACKETS_THAT_FIT);
            assertThat(nowNs - deadTriedNs).isLessThan(2 * Scheduler.SECOND);
            sendToLivingWhichAnswersAtOnce();
        }
    }

    @Test
    void aBurstToNeighboursThatHaveJustDiedLeavesRoom() {
        for (int i = 0; i < 300; i++) {
            silences.send(this, 1 + i % 3, new byte[4_000]);
        }
        assertThat(parkedAtNs).hasSizeLessThan(PACKETS_THAT_FIT / 2);
    }

    @Test
    void aLivingNodeThatWasLastSentAMessageWithNoReplyIsNotHeldBack() {
        parkedAtNs.addAll(Collections.nCopies(PACKETS_THAT_FIT * 2 / 3, 0L));
        silences.send(this, LIVING, SMALL);
        nowNs += 150 * Scheduler.MS;
        silences.send(this, LIVING, SMALL);
        assertThat(arrived).hasSize(2);
    }

    @Test
    void aLivingNodeThatWasLastSentAMessageWithNoReplyLosesNothing() {
        fillTwoThirds();
        silences.send(this, LIVING, SMALL);
        nowNs += 150 * Scheduler.MS;
        sendToLivingWhichAnswersAtOnce();
    }

    @Test
    void aLivingNodeThatPausesLosesNothing() {
        fillTwoThirds();
        var sent = new ArrayList<byte[]>();
        for (; nowNs < 900 * Scheduler.MS; nowNs += 10 * Scheduler.MS) {
            var message = new byte[100];
            sent.add(message);
            silences.send(this, LIVING, message);
        }
        assertThat(arrived).hasSizeLessThan(10);
        silences.answered(LIVING);
        assertThat(arrived).usingElementComparator((a, b) -> a == b ? 0 : 1).containsExactlyElementsOf(sent);
        assertThat(lost).isZero();
    }

    @Test
    void aLostProbeIsSoonRepeated() {
        fillTwoThirds();
        silences.send(this, LIVING, new byte[4_000]);
        nowNs += 50 * Scheduler.MS;
        silences.send(this, LIVING, new byte[4_000]);
        assertThat(probesOfLiving).isEqualTo(2);
    }

    @Test
    void whatIsHeldIsBoundedInSizeAndAge() {
        fillTwoThirds();
        var large = new byte[100_000];
        for (int i = 0; i < 1_000; i++) {
            silences.send(this, LIVING, large);
        }
        assertThat(lost).isGreaterThan(950);
        nowNs += 2 * Scheduler.SECOND;
        silences.answered(LIVING);
        assertThat(arrived).isEmpty();
        assertThat(lost).isEqualTo(1_000);
    }

    @Test
    void withRoomToSpareNothingIsHeldBack() {
        for (; nowNs < Scheduler.SECOND; nowNs += Scheduler.MS) {
            silences.send(this, LIVING, SMALL);
        }
        assertThat(arrived).hasSize(1_000);
        assertThat(probesOfLiving).isZero();
    }

    private void fillTwoThirds() {
        parkedAtNs.addAll(Collections.nCopies(PACKETS_THAT_FIT * 2 / 3, 0L));
        for (int i = 0; i < 8; i++) {
            sendToLivingWhichAnswersAtOnce();
        }
        arrived.clear();
        probesOfLiving = 0;
    }

    /** The node answers only what reaches it. */
    private void sendToLivingWhichAnswersAtOnce() {
        arrived.clear();
        probesOfLiving = 0;
        silences.send(this, LIVING, SMALL);
        if (probesOfLiving > 0) {
            silences.answered(LIVING);
        }
        assertThat(arrived).containsExactly(SMALL);
        silences.answered(LIVING);
    }

    @Override
    public void send(int node, byte[] message) {
        if (node == LIVING) {
            arrived.add(message);
        } else {
            parkedAtNs.addAll(Collections.nCopies(1 + message.length / Outbox.MAX_WHOLE_BYTES, nowNs));
            deadTriedNs = nowNs;
        }
    }

    @Override
    public void probe(int node, byte[] held) {
        if (node == LIVING) {
            probesOfLiving++;
        } else {
            send(node, SMALL);
        }
    }
}
