package dev.tidepool.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile.Seed;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Nothing is sent or looked up. */
class ListenAddressTest {
    @Test
    void ownNameOnLoopbackMeansEveryInterface() {
        assertThat(choose("m7.test:7400", null, "m1.test:7400")).isEqualTo("0.0.0.0:7400");
        assertThat(choose("m7.test:7400", "127.0.0.2:1", "m1.test:7400")).isEqualTo("127.0.0.2:1");
        assertThat(choose("localhost:7400", null, "127.0.0.1:7401")).isEqualTo("localhost:7400");
        assertThat(choose("127.0.1.1:7400", null, "127.0.0.1:7401")).isEqualTo("127.0.1.1:7400");
    }

    @Test
    void soItDoesForASupervisor() throws UnknownHostException {
        var mapped = new InetSocketAddress(InetAddress.getByAddress("s1.test", new byte[] {127, 0, 1, 1}), 7500);
        var literal = new InetSocketAddress("127.0.1.1", 7500);
        assertThat(ListenAddress.reachable(mapped)).isEqualTo(new InetSocketAddress("0.0.0.0", 7500));
        assertThat(ListenAddress.reachable(literal)).isEqualTo(literal);
    }

    @Test
    void addressThatCouldNeverWorkIsRefused() {
        assertThatThrownBy(() -> choose("0.0.0.0:7400", null, "127.0.0.1:1")).hasMessageContaining("nobody can send");
        assertThatThrownBy(() -> choose("127.0.0.1:0", null, "127.0.0.1:1")).hasMessageContaining("nobody can send");
        assertThatThrownBy(() -> choose("[::1]:7400", null, "127.0.0.1:1")).hasMessageContaining("can reach none");
    }

    private static String choose(String address, @Nullable String bind, String seed) {
        return ListenAddress.choose(
                address,
                bind,
                List.of(new Seed("seed", seed)),
                text -> AddressBook.resolve(text.replaceFirst("^[a-z][^:]*", "127.0.1.1")));
    }
}
