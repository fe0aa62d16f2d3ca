package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.Roster;
import dev.tidepool.store.Store;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Follows health and the roster, and keeps a {@link Fitness} that is at most a moment behind them. */
final class Outlook {
    /** Lets the news of a whole machine or rack arrive as one change. */
    private static final long GATHER_NS = 50 * Scheduler.MS;

    /** Each change costs every node work for every node, and a pass. So 2,800 take one in at most every 1.4 s. */
    private static final long REST_NS_PER_NODE = Scheduler.MS / 2;

    private final Roster roster;
    private final Health health;
    private final Store store;
    private final Scheduler scheduler;
    private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
    private final List<BiConsumer<Fitness, Fitness>> listeners = new ArrayList<>();
    private Fitness fitness = Fitness.UNKNOWN;
    private long restUntilNs;
    private boolean refreshDue;

    Outlook(Roster roster, Health health, Store store, Scheduler scheduler) {
        this.roster = roster;
        this.health = health;
        this.store = store;
        this.scheduler = scheduler;
        restUntilNs = scheduler.nowNs();
        health.onChange(node -> refreshSoon());
        roster.view().followNodes(node -> {
            nodes.put(node.id(), node);
            refreshSoon();
        });
    }

    Fitness now() {
        return fitness;
    }

    /** The listener hears the fitness before and after. */
    void onChange(BiConsumer<Fitness, Fitness> listener) {
        listeners.add(listener);
    }

    private void refreshSoon() {
        if (!refreshDue) {
            refreshDue = true;
            scheduler.after(Math.max(GATHER_NS, restUntilNs - scheduler.nowNs()), this::refresh);
        }
    }

    private void refresh() {
        refreshDue = false;
        restUntilNs = scheduler.nowNs() + nodes.size() * REST_NS_PER_NODE;
        var beliefs = new LinkedHashMap<Integer, Fitness.Belief>();
        int self = roster.self().id();
        nodes.forEach((id, info) -> beliefs.put(
                id,
                new Fitness.Belief(
                        info,
                        health.state(id),
                        roster.view().role(id) != NodeRole.ACTIVE,
                        id == self ? store.incarnation() : health.incarnation(id))));
        Fitness before = fitness;
        var after = new Fitness(beliefs, health.cutOff());
        if (!after.sameAs(before)) {
            fitness = after;
            listeners.forEach(listener -> listener.accept(before, after));
        }
    }
}
