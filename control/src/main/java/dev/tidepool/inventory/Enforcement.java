package dev.tidepool.inventory;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Whether a change that each node enforces from its own roster holds, though some nodes have not saved it. */
public final class Enforcement {

    /** No server has the empty name, so a search for this passes over every cell in one page. */
    static final String NO_SERVER = Names.standInFor("");

    private static final VolumeQuery NO_VOLUME = VolumeQuery.ALL.onServer(NO_SERVER);

    private Enforcement() {}

    /** It does if the {@code unaware} nodes are known to be a majority of no cell. {@code done} runs once, later. */
    public static void holds(
            Rpc rpc, Volumes volumes, List<NodeInfo> nodes, Set<Integer> unaware, Consumer<Boolean> done) {
        if (unaware.size() < Seat.MAJORITY) {
            rpc.scheduler().soon(() -> done.accept(true));
            return;
        }
        new Listing(
                        rpc,
                        volumes,
                        nodes,
                        new TreeSet<>(unaware),
                        NO_VOLUME,
                        Timeouts.PATIENT_NS,
                        page -> done.accept(page.complete()))
                .discounting(unaware, List.of(), InformedQuorum.without(rpc, unaware, List.of()))
                .start();
    }
}
