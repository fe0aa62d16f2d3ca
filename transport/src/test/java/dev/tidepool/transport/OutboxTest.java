package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Claims;
import dev.tidepool.transport.system.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxTest implements Outbox.Sink {
    private static final Header REQUEST = new Header(false, false, 1, 5, Party.CLIENT, 7, null);

    /** The least MTU, less the headers of IPv6 and UDP. */
    private static final int MOST_PACKET_BYTES = 1_280 - 40 - 8;

    private final List<byte[]> sent = new ArrayList<>();
    private final Outbox outbox = new Outbox(this);

    @Test
    void everyPacketFitsTheLeastMtu() {
        for (int size = 1; size < 4_000; size++) {
            add(REQUEST, size);
            add(REQUEST.ofReply(), size);
        }
        outbox.flush();
        assertThat(sent)
                .isNotEmpty()
                .allMatch(payload ->
                        Header.BYTES + Claims.BYTES + payload.length + Header.TAG_BYTES <= MOST_PACKET_BYTES);
    }

    @Test
    void eachRouteGetsOnePayloadThatStartsWithAnEmptyMessage() {
        for (int i = 0; i < 300; i++) {
            add(new Header(false, false, 1, 256L * (i % 100), Party.CLIENT, 7, null), 1);
        }
        outbox.flush();
        assertThat(sent)
                .hasSize(100)
                .allSatisfy(payload -> assertThat(payload).containsExactly(0, 0, 0, 1, 0, 0, 1, 0, 0, 1, 0));
    }

    @Test
    void noMessageIsLostHoweverManyRoutesATurnHas() {
        for (int session = 0; session < 1_000; session++) {
            add(new Header(false, false, 1, session, Party.CLIENT, 7, null), 1);
        }
        outbox.flush();
        assertThat(sent).hasSize(1_000);
    }

    private void add(Header header, int size) {
        var to = Endpoint.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
        outbox.add(new Addressee(null, header, new SessionKey(header.session(), 0, 0), to), new byte[size]);
    }

    @Override
    public void send(Addressee addressee, byte[] payload, int length) {
        sent.add(Arrays.copyOf(payload, length));
    }

    @Override
    public void beginBurst(int payloads) {}

    @Override
    public void endBurst() {}
}
