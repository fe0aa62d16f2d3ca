package dev.tidepool.transport.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SystemCallsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void hashIsTheJdks() throws Exception {
        for (int size : new int[] {0, 1, 4_096, 4_097, 100_000}) {
            byte[] message = noise(size);
            assertThat(Sha256.of(message))
                    .isEqualTo(MessageDigest.getInstance("SHA-256").digest(message));
        }
    }

    @Test
    void everyKindOfAddressSurvivesTheKernelsForm() throws Exception {
        var structs = NativeBuffer.forStructs(Endpoint.STRUCT_BYTES).bytes;
        for (int i = 0; i < 1_000; i++) {
            for (InetAddress ip : List.of(
                    InetAddress.getByAddress(noise(4)),
                    InetAddress.getByAddress(noise(16)),
                    Inet6Address.getByAddress(null, noise(16), 3))) {
                var address = new InetSocketAddress(ip, random.nextInt(1 << 16));
                Endpoint.of(address).write(structs, 0);
                assertThat(Endpoint.read(structs, 0).toSocketAddress()).hasToString(address.toString());
            }
        }
    }

    @Test
    void aShortOrEmptyAnswerAboutTheSendBufferSaysNothing() {
        ByteBuffer halfFull = ByteBuffer.allocate(16).putInt(8, 500).putInt(12, 1_000);
        assertThat(UdpSocket.eighthsInUse(halfFull, 16)).isEqualTo(4);
        assertThat(UdpSocket.eighthsInUse(halfFull, 4)).isZero();
        assertThat(UdpSocket.eighthsInUse(ByteBuffer.allocate(16), 16)).isZero();
    }

    @Test
    void nothingBeyondABufferIsHandedToC() {
        var buffer = new NativeBuffer(100);
        var cipher = new AesGcm();
        cipher.begin(1, 2, buffer, 0, 19);
        assertThatThrownBy(() -> cipher.open(buffer, 31, -1)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> cipher.seal(buffer, 31, 70)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> new Datagrams(1, 100).add(101, Endpoint.ofIpv4(0x7F000001, 1)))
                .isInstanceOf(IndexOutOfBoundsException.class);
    }

    private byte[] noise(int size) {
        var bytes = new byte[size];
        random.nextBytes(bytes);
        return bytes;
    }
}
