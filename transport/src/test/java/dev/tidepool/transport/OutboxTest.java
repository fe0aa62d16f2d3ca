package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxTest implements Outbox.Sink {
    private static final Header REQUEST = new Header(false, false, 1, 5, Party.CLIENT, 7);

    /** The least MTU, less the headers of IPv6 and UDP. */
    private static final int MOST_PACKET_BYTES = 1_280 - 40 - 8;

    private long nowNs;
    private final List<byte[]> sent = new ArrayList<>();
    private final OldPeers oldPeers = new OldPeers(() -> nowNs);
    private final Outbox outbox = new Outbox(this, oldPeers);

    @Test
    void everyPacketFitsTheLeastMtu() {
        oldPeers.heard(REQUEST.ofReply(), false);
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
    void oldCallerIsAnsweredInItsOwnForm() {
        oldPeers.heard(REQUEST, true);
        add(REQUEST.ofReply(), 10);
        outbox.flush();
        assertThat(sent.remove(0)).hasSize(Short.BYTES + 10);
        assertThat(sizesOfALargeMessage(REQUEST.ofReply())).containsExactly(Fragments.Size.OLD);
    }

    @Test
    void silentNodeIsSentBothFormsUntilItShowsItsVersion() {
        assertThat(sizesOfALargeMessage(REQUEST)).containsExactly(Fragments.Size.SMALL);
        nowNs += Scheduler.SECOND;
        assertThat(sizesOfALargeMessage(REQUEST)).containsExactly(Fragments.Size.SMALL, Fragments.Size.OLD);
        oldPeers.heard(REQUEST.ofReply(), true);
        assertThat(sizesOfALargeMessage(REQUEST)).containsExactly(Fragments.Size.OLD);
        oldPeers.heard(REQUEST.ofReply(), false);
        assertThat(sizesOfALargeMessage(REQUEST)).containsExactly(Fragments.Size.SMALL);
    }

    private List<Fragments.Size> sizesOfALargeMessage(Header header) {
        sent.clear();
        add(header, 5_000);
        return sent.stream()
                .map(ByteBuffer::wrap)
                .map(Fragments::sizeOf)
                .distinct()
                .toList();
    }

    private void add(Header header, int size) {
        var to = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
        outbox.add(new Addressee(null, header, null, to), new byte[size]);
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
