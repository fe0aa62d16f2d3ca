package dev.tidepool.catalog;

import dev.tidepool.roster.NodeDirectory;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Whom a party asks about the catalog. Any node will do: one that is not a member of the shard names those that are. */
public interface Contacts {
    /** A few nodes, best first; none if the party knows of none yet. It is asked again if they all stay silent. */
    List<Integer> toAsk(int shardKey, RandomGenerator random);

    /** Every node that the party knows of, in the roster's order. */
    default List<NodeInfo> knownNodes() {
        return List.of();
    }

    /** Hears of nodes that the party is about to send to, so that it can find addresses that it lacks. */
    default void met(int node) {}

    /** Hears that a cell is not found where its route says, so its nodes may have new addresses. */
    default void doubtAddresses() {}

    /** Whether the party's zone has nodes, and none of these. A cell has members in the zone of each of its copies. */
    default boolean areAllElsewhere(List<Integer> members) {
        return false;
    }

    /** Whether the party has a roster of its own that has heard of this storage server. */
    default boolean hasServer(String server) {
        return false;
    }

    /** What reads the cell of the shard with a given key, if the party knows where that is and may propose. */
    default IntConsumer shardReader(Rpc rpc) {
        return shardKey -> {};
    }

    /** For a client at this site, if it knows its site. */
    static Contacts of(NodeDirectory directory, @Nullable Site site) {
        return new Nearby(
                directory::nodeIds,
                directory::node,
                directory::met,
                directory::doubt,
                () -> site == null ? null : directory.renamed(site));
    }

    /** For a party that has every node's address. Many parties may share one. */
    static Contacts among(Supplier<List<Integer>> nodes, IntFunction<@Nullable NodeInfo> labels, @Nullable Site site) {
        return new Nearby(nodes, labels, node -> {}, () -> {}, () -> site);
    }
}
