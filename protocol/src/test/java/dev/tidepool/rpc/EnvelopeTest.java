package dev.tidepool.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.roster.Protocol;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EnvelopeTest {
    private static final Method<Nothing, Nothing> METHOD =
            new Method<>(7, "test", in -> Nothing.NOTHING, in -> Nothing.NOTHING);
    private static final byte[] REQUEST = Envelope.request(METHOD, Priority.FAILOVER, 41, Nothing.NOTHING);

    @Test
    void aRequestNamesItsCallersLevel() {
        assertThat(new WireReader(REQUEST).whole(Envelope.Head::read))
                .isEqualTo(new Envelope.Head(7, Priority.FAILOVER, Protocol.LATEST, 41));
    }

    @Test
    void aRequestThatNamesNoLevelIsOfLevelFour() {
        byte[] request = new WireWriter().int8(7).varint(1).int64(41).toArray();

        assertThat(new WireReader(request).whole(Envelope.Head::read))
                .isEqualTo(new Envelope.Head(7, Priority.FAILOVER, Protocol.V4, 41));
    }

    @ParameterizedTest
    @EnumSource(Envelope.Cause.class)
    void theCauseOfADelayIsThePaddingOfThePriority(Envelope.Cause cause) {
        var queue = new Envelope.Queue(Priority.CLIENT, 300, cause);
        var in = new WireReader(queue.encode());

        assertThat(in.oneOf(Priority.ALL)).isEqualTo(Priority.CLIENT);
        assertThat(in.whole(WireReader::varint)).isEqualTo(300);
        assertThat(new WireReader(queue.encode()).whole(Envelope.Queue::read)).isEqualTo(queue);
    }

    @Test
    void theLevelIsWhereEarlierNodesLookForIt() {
        var in = new WireReader(REQUEST);

        assertThat(in.int8()).isEqualTo(7);
        assertThat(in.int8()).isEqualTo(0x80 | Priority.FAILOVER.code);
        assertThat(Protocol.V5 + in.int8()).isEqualTo(Protocol.LATEST);
        assertThat(in.whole(WireReader::int64)).isEqualTo(41);
    }
}
