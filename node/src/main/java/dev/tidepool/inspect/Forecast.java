package dev.tidepool.inspect;

import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What stopping a part of the fleet would do, on top of all that is down already. The four counts of volumes do not
 * overlap, but for a volume whose members disagree on its copies.
 *
 * @param safe whether every volume keeps a copy, every cell keeps a quorum, and most nodes were heard, and every
 *     volume was counted
 * @param addsNoHarm the same, but for the cells that a quarantine has cost their quorum already
 * @param uncountedVolumes those of the catalog that no member counted
 * @param failOver volumes that lose one of two copies, and carry on with the other
 * @param cannotFailOver volumes that lose one of two copies, and stall because their cell has no quorum
 * @param loseAllCopies volumes that have no copy elsewhere
 * @param loseQuorum volumes that lose no copy, but could neither write keys nor fail over
 * @param cellsCanLose at index n, the cells that could then lose n more members, for n from 0 to 3
 * @param onReturn what becomes of the stopped nodes after a reboot, in sentences
 * @param examples a few of the volumes in trouble
 */
public record Forecast(
        boolean safe,
        boolean addsNoHarm,
        List<String> stoppedNodes,
        long volumes,
        long uncountedVolumes,
        long failOver,
        long cannotFailOver,
        long loseAllCopies,
        long loseQuorum,
        long catalogShardsLoseQuorum,
        long cellsWithoutQuorumAlready,
        List<Long> cellsCanLose,
        List<String> onReturn,
        List<String> examples,
        List<String> cannotSee) {

    /** The sighting must be of a survey with these scopes. */
    public static Forecast of(List<Scope> named, Roll roll, Sighting sighting) {
        List<Scope> stopping = Aliases.widen(named, roll.nodes(), sighting.vitals());
        Impact impact = sighting.impact();
        long harmed = impact.harmedVolumes() + impact.get(Count.SHARDS_LOSE_QUORUM);
        var question = new Question(stopping, Set.of());
        List<Integer> unproven = sighting.nodesThat(own -> question.provesNothing(own, true));
        boolean seenEnough = sighting.countedAll()
                && !impact.hasUncountedHarm()
                && 2 * (sighting.vitals().size() - unproven.size())
                        > roll.nodes().size();
        var cannotSee = new ArrayList<>(roll.blindSpots(sighting));
        if (!unproven.isEmpty()) {
            cannotSee.add("These nodes prove nothing, as they are cut off, ask their witnesses, wait for their disks,"
                    + " are out of heap or have a replica in quarantine: " + Words.some(roll.names(unproven)) + ".");
        }
        if (sighting.missedVolumes() > 0) {
            cannotSee.add("No member counted " + Words.count(sighting.missedVolumes(), "volume") + " of the catalog.");
        }
        if (impact.hasUncountedHarm()) {
            cannotSee.add("The counts lack the volumes in trouble, as their members disagreed.");
        }
        if (!seenEnough) {
            cannotSee.add("Too little can be seen to call any stop safe.");
        }
        List<String> stopped = roll.nodes().stream()
                .filter(node -> stopping.stream().anyMatch(scope -> scope.covers(node)))
                .map(NodeInfo::name)
                .sorted()
                .toList();
        return new Forecast(
                harmed == 0 && seenEnough && impact.get(Count.STUCK_ALREADY) == 0,
                harmed == 0 && seenEnough,
                stopped,
                sighting.volumes(),
                sighting.missedVolumes(),
                impact.get(Count.FAIL_OVER),
                impact.get(Count.CANNOT_FAIL_OVER),
                impact.get(Count.LOSE_ALL_COPIES),
                impact.get(Count.LOSE_QUORUM),
                impact.get(Count.SHARDS_LOSE_QUORUM),
                impact.get(Count.STUCK_ALREADY),
                Count.BY_SLACK.stream().map(impact::get).toList(),
                stopped.isEmpty() ? List.of() : onReturn(roll, sighting),
                impact.examples(),
                cannotSee);
    }

    /** The cells that would still commit, but not after the loss of one more member. */
    public long cellsWithoutSlack() {
        return cellsCanLose.get(0);
    }

    private static List<String> onReturn(Roll roll, Sighting sighting) {
        var sentences =
                new ArrayList<>(List.of("Nodes that reboot on their own disks vote again within seconds, with no"
                        + " operator. Until they have rejoined, they count only in a quorum of 5, unless the standing"
                        + " vouch is on."));
        List<String> asking = roll.names(sighting.nodesThat(own -> own.disk() == Finding.ASKING));
        if (!asking.isEmpty()) {
            sentences.add("Wait for the nodes that are still asking their witnesses: " + Words.some(asking) + ".");
        }
        return sentences;
    }
}
