package dev.tidepool.roster;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.Kind.Server;
import dev.tidepool.roster.Kind.Setting;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gossip takes an entry to every node and every disk, so none that can be read may halt a node. Any exception fails the test. */
@Medium
class OddEntriesTest {
    private final Pool pool = new Pool(1, 9, 3, 1, 3);
    private final int first = pool.id(0);
    private long version = 1L << 40;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "0",
                "-1",
                "1",
                "3",
                "99999",
                "2147483648",
                "9223372037",
                "999999999999999999",
                "true",
                "x y",
                "\n\n\n\n",
                "9999999999=VOID in:9999999999 refilling",
                "999999999 x"
            })
    void settings(String value) {
        Stream.of(
                        "catalog.shards",
                        "repair.hold-seconds",
                        "repair.stopped",
                        "volumes.first-epoch",
                        "upgrade.held",
                        "renamed.0",
                        "revoked.ffffffffffffffff",
                        "revoked.",
                        "server.barred.ffffffffffffffff",
                        "version.9999999999",
                        "standings.-9999999999",
                        "standings.7",
                        "version." + first,
                        "standings." + first,
                        "api." + first,
                        "twin." + first,
                        "")
                .forEach(name -> gossip(Kind.SETTING.key(name), new Setting(name, value)));
        nodesGoOn();
    }

    @Test
    void entriesUnderTheWrongKeyOrAboutNobody() {
        Location shard =
                Objects.requireNonNull(pool.at(first).node().roster().view().shard(0));
        for (String name :
                List.of("revoked.1", "server.barred.1", "protocol.level", "renamed.1", "standings." + first)) {
            gossip(Kind.SETTING.key("another"), new Setting(name, "1"));
        }
        gossip(Kind.SERVER.key("s0"), new Server("another", null));
        gossip(Kind.SERVER.key(""), new Server("", new Site("", "")));
        for (int number : List.of(0, 7, -1, Integer.MAX_VALUE)) {
            gossip(Kind.ROLE.key(number), out -> out.varint(1));
            gossip(Kind.INCARNATION.key(number), out -> out.int32(0));
            gossip(Kind.SHARD.key(number), shard);
        }
        var nowhere = new NodeInfo("", new Site("", ""), "", "");
        gossip(Kind.NODE.key(nowhere.id()), nowhere);
        nodesGoOn();
    }

    @Test
    void versionsThatNothingCanBeat() {
        for (NodeInfo node : pool.infos) {
            for (String name : List.of("version." + node.id(), "standings." + node.id())) {
                version = Entry.MAX_VERSION;
                gossip(Kind.SETTING.key(name), new Setting(name, "5 another"));
            }
        }
        nodesGoOn();
    }

    @Test
    void aLevelThatNoNodeHas() {
        gossip(Kind.SETTING.key(Protocol.SETTING), new Setting(Protocol.SETTING, "99"));
        nodesGoOn();
        pool.answer(0, Transaction.READ);
    }

    private void gossip(long key, Writable value) {
        var entry = new Entry(key, version++, Kind.encode(value));
        try {
            Kind.check(entry);
        } catch (MalformedException refusedOnArrival) {
            return;
        }
        Ledger ledger = pool.at(pool.id(1)).node().roster().view().ledger;
        ledger.merge(List.of(entry));
    }

    /** Also through a restart, and the repair of a death. */
    private void nodesGoOn() {
        pool.clock.runFor(10 * SECOND);
        pool.losePower(first);
        pool.start(first);
        pool.kill(pool.id(8));
        pool.clock.runFor(60 * SECOND);
        assertThat(pool.running.values()).allMatch(each -> each.node().refusal().cause() == null);
    }

    @Test
    void aListenersBugCostsOnlyThatListenerTheEntry() {
        var ledger = new Ledger(Kind.GROUPS);
        var heard = new ArrayList<String>();
        ledger.containWith((consequence, fault) -> heard.add("contained"));
        var view = new RosterView(ledger);
        view.followNodes(node -> {
            throw new IllegalStateException();
        });
        view.followNodes(node -> heard.add(node.name()));
        ledger.merge(List.of(new Entry(Kind.NODE.key(first), 1, Kind.encode(pool.infos.get(0)))));
        assertThat(heard).containsExactly("contained", pool.infos.get(0).name());
    }
}
