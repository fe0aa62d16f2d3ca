package dev.tidepool.roster;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DamagedMessagesTest {
    private final SimCluster cluster = new SimCluster(1, 9, 3, 3).founded(10, 4);
    private final Rpc client = cluster.client(Set.copyOf(cluster.seeds));

    @Test
    void aPageWithOneUnreadableEntryIsRefusedWhole() {
        var good = new Entry(Kind.SETTING.key("a"), 1, Kind.encode(new Kind.Setting("a", "b")));
        var misfiled = new Entry(Kind.NODE.key(7), 1, Kind.encode(cluster.infos.get(0)));
        var garbled = new Entry(Kind.SHARD.key(1), 9, Bytes.utf8("?"));
        var ofNoKind = new Entry(Long.MAX_VALUE, 1, Bytes.EMPTY);
        for (Entry bad : List.of(misfiled, garbled, ofNoKind)) {
            save(good, bad);
            assertThat(cluster.node(0).view().setting("a")).isNull();
        }
        save(good);
        assertThat(cluster.node(8).view().setting("a")).isEqualTo("b");
    }

    private void save(Entry... entries) {
        client.tell(
                cluster.seeds, RosterMethods.SAVE, Priority.CLIENT, new RosterMethods.Save(false, List.of(entries)));
        cluster.clock.runFor(SECOND);
    }
}
