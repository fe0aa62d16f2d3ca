package dev.tidepool.inspect;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Seat;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What would need a recovery once some silent nodes were removed, although their disks may be whole.
 *
 * @param volumes those whose cells would keep fewer than 4 seats, or that no answering node holds
 * @param exact false if more may be lost than could be counted
 * @param mayBeFewer whether the nodes counted more cells than there are volumes, as after a stopped creation
 */
public record RemovalCost(long volumes, long catalogShards, boolean exact, boolean mayBeFewer) {
    static RemovalCost of(Set<Integer> lost, RosterView roster, Sighting sighting) {
        long unseatedShards = IntStream.range(0, Shards.count(roster))
                .mapToObj(roster::shard)
                .filter(location -> location != null && staying(location.nodes(), lost, roster) < Seat.MAJORITY)
                .count();
        Impact impact = sighting.impact();
        // A cell with no running member is counted through the catalog, as waiting for all its silent nodes.
        long waiting = impact.get(Count.NEEDS_NODES);
        boolean waitInVain = lost.containsAll(impact.awaited);
        long cells = impact.get(Count.NEEDS_RECOVERY) + (waitInVain ? waiting : 0);
        long shards = Math.max(unseatedShards, cells - impact.get(Count.LOSE_QUORUM));
        // Until the nodes have noticed the deaths, only the catalog's total shows a volume with no running member.
        long missed = sighting.uncounted().isEmpty() ? sighting.missedVolumes() : 0;
        boolean mayHoldCells = lost.size() >= Seat.PER_CELL;
        boolean exact = sighting.uncounted().isEmpty()
                && (waitInVain || waiting == 0)
                && sighting.listedVolumes() != null
                && (mayHoldCells || missed == 0)
                // Only the nodes that would be removed may have what a rebooted disk lacks.
                && impact.get(Count.NEEDS_PROOF) == 0;
        long volumes = Math.max(0, cells - shards) + (mayHoldCells ? missed : 0);
        // The total may lack the newest volumes, so it never makes a removal free.
        long most = Math.max(1, sighting.volumes());
        return new RemovalCost(
                Math.min(volumes, most), shards, exact, volumes > 0 && impact.get(Count.VOLUMES) > sighting.volumes());
    }

    public boolean isNothing() {
        return volumes == 0 && catalogShards == 0 && exact;
    }

    private static long staying(List<Integer> nodes, Set<Integer> lost, RosterView roster) {
        return nodes.stream()
                .filter(node -> !lost.contains(node) && roster.role(node) != NodeRole.REMOVED)
                .count();
    }
}
