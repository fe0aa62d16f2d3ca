package dev.tidepool.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.server.gateway.access.Caller;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Who gives way when a limit is reached. */
class RoomTest {
    private static final int KNOWN = Room.MAX_CONNECTIONS / 2;

    private final Room room = Room.onTcp();

    @Test
    void oneTokensConnectionsGoBeforeAnothersOlderOne() {
        Channel idle = request("west", Room.Lease::leave);
        List<Channel> halfSent = requests(3 * KNOWN, "hog", lease -> {});
        assertThat(idle.isOpen()).isTrue();
        assertThat(halfSent).filteredOn(Channel::isOpen).hasSize(Room.MAX_CONNECTIONS - 1);
    }

    @Test
    void aConnectionThatIsOwedAnAnswerOutlastsIdleOnes() {
        List<Channel> working = requests(KNOWN / 2, "west", Room.Lease::beginWork);
        for (int i = 0; i < KNOWN; i++) {
            request("s" + i, Room.Lease::leave);
        }
        assertThat(working).allMatch(Channel::isOpen);
    }

    @Test
    void newcomersAmongBusyConnectionsDoNotEvictEachOther() {
        for (int i = 1; i < KNOWN; i++) {
            request("s" + i, Room.Lease::beginWork);
        }
        assertThat(requests(50, "west", lease -> {})).allMatch(Channel::isOpen);
    }

    @Test
    void workUnderWayGivesWayOnlyToAnotherCaller() {
        List<Channel> streams = Stream.<Channel>generate(EmbeddedChannel::new)
                .limit(Room.MAX_REQUESTS)
                .toList();
        streams.forEach(stream -> enter(stream, "hog").beginWork());
        assertThatThrownBy(() -> request("hog", lease -> {})).hasMessageContaining("too many requests");
        assertThat(request("west", Room.Lease::beginWork).isOpen()).isTrue();
        assertThat(streams).filteredOn(stream -> !stream.isOpen()).containsExactly(streams.get(0));
    }

    @Test
    void unreadAnswersAreBoundedAndSpareSmallOnes() {
        Channel promote = request("west", lease -> lease.beginAnswer(100));
        List<Channel> unread = requests(100, "west", lease -> lease.beginAnswer(Room.MAX_UNSENT_BYTES / 10));
        assertThat(unread).filteredOn(Channel::isOpen).isEqualTo(unread.subList(90, 100));
        assertThat(promote.isOpen()).isTrue();
    }

    private List<Channel> requests(int count, String server, Consumer<Room.Lease> then) {
        return Stream.generate(() -> request(server, then)).limit(count).toList();
    }

    private Channel request(String server, Consumer<Room.Lease> then) {
        var socket = new EmbeddedChannel();
        room.connected(socket);
        then.accept(enter(socket, server));
        return socket;
    }

    private Room.Lease enter(Channel channel, String server) {
        Room.Lease lease = room.lease(channel);
        lease.enter(new Caller(Caller.Role.SERVER, server));
        return lease;
    }
}
