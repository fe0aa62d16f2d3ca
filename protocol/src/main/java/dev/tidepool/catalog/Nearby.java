package dev.tidepool.catalog;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Contacts drawn at random, starting with one of the party's own zone. */
record Nearby(
        Supplier<List<Integer>> nodes,
        IntFunction<@Nullable NodeInfo> labels,
        IntConsumer onMet,
        Runnable onDoubt,
        Supplier<@Nullable Site> ownSite)
        implements Contacts {
    /** With three zones, this many miss the party's own once in 650 times. */
    private static final int DRAWS = 16;

    private static final int MAX_CONTACTS = 4;

    @Override
    public List<Integer> toAsk(int shardKey, RandomGenerator random) {
        List<Integer> all = nodes.get();
        if (all.isEmpty()) {
            return all;
        }
        var drawn = new LinkedHashSet<Integer>();
        for (int i = 0; i < DRAWS; i++) {
            drawn.add(all.get(random.nextInt(all.size())));
        }
        return nearAndFar(drawn, labels, ownSite.get()).subList(0, Math.min(drawn.size(), MAX_CONTACTS));
    }

    @Override
    public List<NodeInfo> knownNodes() {
        return nodes.get().stream().map(labels::apply).filter(Objects::nonNull).toList();
    }

    @Override
    public void met(int node) {
        onMet.accept(node);
    }

    @Override
    public void doubtAddresses() {
        onDoubt.run();
    }

    @Override
    public boolean areAllElsewhere(List<Integer> members) {
        Site site = ownSite.get();
        if (site == null) {
            return false;
        }
        for (int i = 0; i < members.size(); i++) {
            NodeInfo member = labels.apply(members.get(i));
            if (member == null || member.site().zone().equals(site.zone())) {
                return false;
            }
        }
        String zone = site.zone();
        return knownNodes().stream().anyMatch(node -> node.site().zone().equals(zone));
    }

    /** The party's own zone and the others in turn: a cut leaves it only the first, and a power failure only the rest. */
    static List<Integer> nearAndFar(
            Collection<Integer> nodes, IntFunction<@Nullable NodeInfo> labels, @Nullable Site site) {
        var near = new ArrayDeque<Integer>();
        var far = new ArrayDeque<Integer>();
        for (int id : nodes) {
            NodeInfo node = labels.apply(id);
            (site != null && node != null && node.site().zone().equals(site.zone()) ? near : far).add(id);
        }
        var order = new ArrayList<Integer>(nodes.size());
        while (order.size() < nodes.size()) {
            order.add((far.isEmpty() || (order.size() % 2 == 0 && !near.isEmpty()) ? near : far).remove());
        }
        return order;
    }
}
