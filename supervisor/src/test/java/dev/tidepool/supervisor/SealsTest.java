package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.transport.KeyRing;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class SealsTest {
    private static final Note OFFER = new Note.Beat("v", 4, 1, 7, 0, 0, false, true, 0, 1);

    private final KeyRing ring = KeyRing.generate().withNewKey(2);
    private long nowNs;
    private final Seals a = start("a", ring, 0);
    private final Seals b = start("b", ring, 0);

    @Test
    void noteCountsOnce() {
        byte[] first = afterGreeting(a);
        byte[] second = offerOf(a);
        assertThat(opened(b, first).note()).isEqualTo(OFFER);
        assertThat(opened(b, second).fresh()).isTrue();
        assertThat(opened(b, second).fresh()).isFalse();
        assertThat(opened(b, first).fresh()).isFalse();
    }

    @Test
    void noteThatAnotherOfOtherNewsHasPassedCountsOnce() {
        byte[] passed = afterGreeting(a);
        for (Note other : List.of(new Note.Beat("w", 4, 1, 7, 0, 0, false, true, 0, 1), new Note.Leave("v"))) {
            assertThat(opened(b, Objects.requireNonNull(a.seal("b", other))).fresh())
                    .isTrue();
        }

        assertThat(opened(b, passed).fresh()).isTrue();
        assertThat(opened(b, passed).fresh()).isFalse();
    }

    @Test
    void noteThatWasHeldBackDoesNotCount() {
        byte[] held = afterGreeting(a);
        assertThat(opened(start("b", ring, 0), held).fresh()).isFalse();
        nowNs += Seals.FRESH_NS;
        assertThat(opened(b, held).fresh()).isFalse();
    }

    @Test
    void restartedSenderIsHeardAndItsEarlierNotesAreNot() {
        byte[] earlier = afterGreeting(a);
        assertThat(opened(b, afterGreeting(start("a", ring.activating(2), 0))).fresh())
                .isTrue();
        assertThat(opened(b, earlier).fresh()).isFalse();
    }

    @Test
    void partiesOfDifferentKeysHearEachOtherButAnAnswerNeedsTheLatestOfBoth() {
        Seals newer = start("a", ring.activating(2), 0);
        assertThat(opened(b, afterGreeting(newer)).fresh()).isTrue();
        assertThat(opened(start("b", ring.activating(2).retiringOthers(), 0), offerOf(newer))
                        .note())
                .isEqualTo(OFFER);

        Seals newerPeer = start("b", ring.activating(2), 0);
        byte[] answer = Objects.requireNonNull(newerPeer.answer(opened(newerPeer, offerOf(newer)), OFFER));
        assertThat(opened(newer, answer).note()).isEqualTo(OFFER);
        assertThat(a.open(answer)).isNull();
    }

    @Test
    void twoThatSendInTurnHearEachOther() {
        for (int round = 0; round < 100; round++) {
            assertThat(List.of(isHeard(a, "b", b), isHeard(b, "a", a))).containsOnly(round > 0);
            nowNs += Seals.FRESH_NS / 20;
        }
    }

    /** As a supervisor does, the receiver answers a note that is not fresh. */
    private static boolean isHeard(Seals sender, String to, Seals receiver) {
        Seals.Letter letter = opened(receiver, Objects.requireNonNull(sender.seal(to, OFFER)));
        if (!letter.fresh()) {
            opened(sender, Objects.requireNonNull(receiver.answer(letter, new Note.Hello("v"))));
        }
        return letter.fresh();
    }

    @Test
    void onlyThePairOpensItsNotes() {
        byte[] note = afterGreeting(a);
        assertThat(a.open(note)).isNull();
        assertThat(start("c", ring, 0).open(note)).isNull();
        assertThat(start(PairKeys.HOST + "b", ring, 0).open(note)).isNull();
        assertThat(start("b", KeyRing.generate(), 0).open(note)).isNull();
        assertThat(start("b", ring, 1).open(note)).as("after a revocation").isNull();
    }

    @Test
    void damagedNoteIsDropped() {
        byte[] note = afterGreeting(a);
        for (int at = 0; at < note.length; at++) {
            byte[] damaged = note.clone();
            damaged[at] ^= 1;
            assertThat(b.open(damaged)).isNull();
            assertThat(b.open(Arrays.copyOf(note, at))).isNull();
        }
    }

    private byte[] afterGreeting(Seals sender) {
        Seals.Letter unasked = opened(b, offerOf(sender));
        assertThat(unasked.fresh()).isFalse();
        opened(sender, Objects.requireNonNull(b.answer(unasked, new Note.Hello("v"))));
        return offerOf(sender);
    }

    private static byte[] offerOf(Seals sender) {
        return Objects.requireNonNull(sender.seal("b", OFFER));
    }

    private static Seals.Letter opened(Seals receiver, byte[] datagram) {
        return Objects.requireNonNull(receiver.open(datagram));
    }

    private Seals start(String me, KeyRing keys, long generation) {
        var shared = new Seals.Keys() {
            @Override
            public List<Bytes> sharedWith(String party) {
                return new PairKeys.Pair(me, party)
                        .keys(keys.asOf(keys.activeId()), holder -> generation)
                        .keys();
            }

            @Override
            public void doubt(String party) {}
        };
        return new Seals(me, shared, () -> ++nowNs);
    }
}
