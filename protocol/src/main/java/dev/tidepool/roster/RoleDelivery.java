package dev.tidepool.roster;

import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Rpc;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Takes each node's role to that node itself, as gossip may not have. It changes no role. */
public final class RoleDelivery {
    private static final int NODES_AT_ONCE = 512;

    private RoleDelivery() {}

    /** {@code done} hears the nodes that have synced the role that the view has for them, and know no later one. */
    public static void run(Rpc rpc, RosterView view, List<Integer> nodes, Consumer<Set<Integer>> done) {
        var saved = new HashSet<Integer>();
        BiConsumer<Integer, Runnable> deliver = (node, next) -> {
            Entry role = view.ledger.get(Kind.ROLE.key(node));
            var upload = new Upload(rpc, role == null ? List.of() : List.of(role), false, List.of(node));
            upload.start(() -> {
                if (upload.shortfall() == null && upload.newer().isEmpty()) {
                    saved.add(node);
                }
                view.ledger.merge(upload.newer());
                next.run();
            });
        };
        BoundedWork.over(nodes, NODES_AT_ONCE, deliver, () -> done.accept(saved));
    }
}
