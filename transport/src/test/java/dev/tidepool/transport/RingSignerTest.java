package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class RingSignerTest {
    /** Nodes of every release check each other's signatures. */
    @Test
    void signsMessagesOfAnyLengthAlikeUnderEachNewKey() {
        var ring = new AtomicReference<KeyRing>();
        var signer = new RingSigner(ring::get);
        for (int length : new int[] {0, 1, 200, 1_024, 1_025, 70_000}) {
            ring.set(KeyRing.generate());
            byte[] message = new byte[length];
            new Random(length).nextBytes(message);
            byte[] secret = Hmac.of(
                    ring.get().activeKey().toArray(), "tidepool attestation".getBytes(StandardCharsets.US_ASCII));

            Bytes signature = signer.sign(message);
            assertThat(signature.toArray()).hasSize(33).endsWith(Hmac.of(secret, message));
            assertThat(signer.verifies(message, signature)).isTrue();
            assertThat(signer.verifies(Arrays.copyOf(message, length + 1), signature))
                    .isFalse();
        }
    }
}
