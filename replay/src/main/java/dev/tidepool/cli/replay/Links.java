package dev.tidepool.cli.replay;

import dev.tidepool.csv.Node;
import dev.tidepool.env.LongMap;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.LinkFilter;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.FaultAction;
import dev.tidepool.workload.format.Selection;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cuts and delays in force. Where several cover one link, each drops its share of what the others let through,
 * and the delays add up. One thread changes them, and any may read.
 */
final class Links {
    /** Over four hours, and within what a {@link FaultBoard} holds. */
    private static final int MAX_DELAY_MS = 16_000_000;

    private final List<Integer> nodeIds;
    private volatile InForce inForce = new InForce(List.of());

    /** What happens to the packets of one direction of one link. */
    record Damage(double dropPercent, int delayMs) {
        static final Damage NONE = new Damage(0, 0);

        Damage and(Fault rule) {
            return rule.action() == FaultAction.CUT
                    ? new Damage(100 - (100 - dropPercent) * (100 - rule.amount()) / 100, delayMs)
                    : new Damage(dropPercent, (int) Math.min(MAX_DELAY_MS, delayMs + Math.ceil(rule.amount())));
        }
    }

    /** A node or a storage server, by its index in the fleet. */
    record End(boolean isNode, int index) {
        boolean isIn(Selection selection) {
            return (isNode ? selection.nodes() : selection.servers()).get(index);
        }
    }

    Links(List<Node> nodes) {
        nodeIds = nodes.stream().map(node -> NodeInfo.idOf(node.name())).toList();
    }

    /** Returns the rules that are now in force. */
    List<Fault> add(Fault rule) {
        List<Fault> more =
                Stream.concat(inForce.rules.stream(), Stream.of(rule)).toList();
        inForce = new InForce(more);
        return more;
    }

    void heal() {
        inForce = new InForce(List.of());
    }

    static Damage damage(List<Fault> rules, End from, End to) {
        Damage damage = Damage.NONE;
        for (Fault rule : rules) {
            boolean covered = from.isIn(rule.target()) && to.isIn(rule.peer());
            if (covered && !(from.isIn(rule.peer()) && to.isIn(rule.target()))) {
                damage = damage.and(rule);
            }
        }
        return damage;
    }

    /** A storage server's view of the network. It covers both directions, since nodes cannot tell servers apart. */
    LinkFilter filterOf(int serverIndex) {
        return new LinkFilter() {
            private @Nullable View view;

            @Override
            public int verdict(int peer, Direction direction) {
                InForce current = inForce;
                if (current.rules.isEmpty()) {
                    return PASS;
                }
                if (view == null || view.of() != current) {
                    view = current.viewOf(new End(false, serverIndex));
                }
                Damage damage = (direction == Direction.OUTBOUND ? view.toNodes() : view.fromNodes()).get(peer);
                if (damage == null) {
                    return PASS;
                }
                return ThreadLocalRandom.current().nextDouble(100) < damage.dropPercent() ? DROP : damage.delayMs();
            }
        };
    }

    /** A server's damaged links, by node id. A packet costs one look-up in it, as that time counts as the wait. */
    private record View(InForce of, LongMap<Damage> toNodes, LongMap<Damage> fromNodes) {}

    /** The rules of one moment. Servers that are in the same selections share a view of them. */
    private final class InForce {
        private final List<Fault> rules;
        private final Map<BitSet, View> views = new ConcurrentHashMap<>();

        InForce(List<Fault> rules) {
            this.rules = rules;
        }

        View viewOf(End server) {
            var selections = new BitSet();
            for (int i = 0; i < rules.size(); i++) {
                selections.set(2 * i, server.isIn(rules.get(i).target()));
                selections.set(2 * i + 1, server.isIn(rules.get(i).peer()));
            }
            View known = views.get(selections);
            if (known != null) {
                return known;
            }
            var view = new View(this, new LongMap<>(), new LongMap<>());
            for (int i = 0; i < nodeIds.size(); i++) {
                note(view.toNodes(), i, damage(rules, server, new End(true, i)));
                note(view.fromNodes(), i, damage(rules, new End(true, i), server));
            }
            views.put(selections, view);
            return view;
        }

        private void note(LongMap<Damage> damaged, int nodeIndex, Damage damage) {
            if (damage.dropPercent() > 0 || damage.delayMs() > 0) {
                damaged.put(nodeIds.get(nodeIndex), damage);
            }
        }
    }
}
