package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test carries each datagram, so an answer is there before the primary begins to wait. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WordsTest {
    private static final String KEY = Link.keyOf(1, 2);

    private final Words primarys = new Words();
    private final Words mirrors = new Words();
    private final Words.End primary = primarys.new End();
    private final Words.End mirror = mirrors.new End();
    private final DatagramSocket port = new DatagramSocket(0, NbdGuest.LOOPBACK);
    private final DatagramPacket question = new DatagramPacket(new byte[Words.QUESTION_BYTES], Words.QUESTION_BYTES);

    WordsTest() throws IOException {
        primary.before(new Order.Mirror("", 1, KEY, false));
        mirror.before(new Order.Receive(KEY));
    }

    @AfterEach
    void close() {
        port.close();
        primarys.close();
    }

    @Test
    void mirrorAnswersOnlyForItsLinkAndUntilItsFence() throws IOException {
        var unused = ask();
        mirror.before(new Order.Renew(false));
        assertThat(mirrors.answer(question.getData())).isNotNull();

        mirror.before(new Order.Fence(false));
        assertThat(mirrors.answer(question.getData())).isNull();

        mirror.before(new Order.Receive(Link.keyOf(1, 3)));
        assertThat(mirrors.answer(question.getData())).isNull();
    }

    @Test
    void earlierWordAnswersNoLaterQuestion() throws IOException {
        BooleanSupplier first = ask();
        byte[] word = Objects.requireNonNull(mirrors.answer(question.getData()));
        reply(word);
        assertThat(first.getAsBoolean()).isTrue();

        BooleanSupplier second = ask();
        reply(word);

        assertThat(second.getAsBoolean()).isFalse();
    }

    @Test
    void silenceIsNoWord() throws IOException {
        assertThat(ask().getAsBoolean()).isFalse();
    }

    private BooleanSupplier ask() throws IOException {
        BooleanSupplier word = primary.ask((InetSocketAddress) port.getLocalSocketAddress());
        port.receive(question);
        return word;
    }

    private void reply(byte[] word) throws IOException {
        port.send(new DatagramPacket(word, word.length, question.getSocketAddress()));
    }
}
