package dev.tidepool.inspect;

import dev.tidepool.cell.Membership;
import dev.tidepool.consensus.Standing;
import dev.tidepool.inspect.Scenario.Earlier;
import dev.tidepool.roster.RosterView;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a survey is to find out: how the cells are now, or would be if some nodes were stopped or removed.
 *
 * @param lost the nodes that would be removed
 */
record Question(List<Scope> stopping, Set<Integer> lost) {
    /** Whether nodes are stopped or removed on the answer. A node then counts only for what it can prove. */
    boolean needsProof() {
        return !stopping.isEmpty() || !lost.isEmpty();
    }

    Scenario scenario(RosterView roster, List<Integer> nodes, Map<Integer, Vitals> vitals) {
        boolean mostInTouch =
                2 * vitals.values().stream().filter(Vitals::cutOff).count() < vitals.size();
        var absent = new ArrayList<Integer>();
        var earlier = new ArrayList<Earlier>();
        for (int node : nodes) {
            Vitals own = vitals.get(node);
            if (lost.contains(node)) {
                earlier.add(new Earlier(node, roster.incarnation(node), Standing.VOID));
                earlier.add(new Earlier(node, Membership.NO_INCARNATION, Standing.VOID));
            } else if (own == null || own.diskFault() != null || (needsProof() && provesNothing(own, mostInTouch))) {
                absent.add(node);
            } else {
                standings(own, roster).forEach((label, standing) -> earlier.add(new Earlier(node, label, standing)));
            }
        }
        return new Scenario(absent, earlier, stopping);
    }

    /** One that is cut off may have missed swaps. If most are, their counts are the best there is. */
    boolean provesNothing(Vitals own, boolean mostInTouch) {
        boolean judgedByCell = lost.isEmpty() && own.facts().number(Fact.JUDGES_QUARANTINED, 0) > 0;
        return own.disk() == Finding.ASKING
                || (own.facts().number(Fact.QUARANTINED, 0) > 0 && !judgedByCell)
                || own.facts().number(Fact.SYNC_WAIT, 0) > 0
                || own.facts().number(Fact.CANNOT_CATCH_UP, 0) > 0
                || (own.cutOff() && mostInTouch);
    }

    private Map<Integer, Standing> standings(Vitals own, RosterView roster) {
        var standings = new TreeMap<Integer, Standing>();
        for (OldSeats old : own.oldSeats()) {
            // A copy is no survivor: only the members that would be removed may have what it lacks.
            boolean noSurvivor = !lost.isEmpty() && old.standing() == Standing.WITHHELD;
            standings.put(old.incarnation(), noSurvivor ? Standing.VOID : old.standing());
        }
        // Any roster may be stale. Status, which is asked all the time, says so only where that is likely.
        int serving = (int) own.facts().number(Fact.INCARNATION, Membership.NO_INCARNATION);
        if (serving != Membership.NO_INCARNATION
                && (needsProof() || own.cutOff() || serving != roster.incarnation(own.node()))) {
            standings.putIfAbsent(serving, Standing.CURRENT);
            standings.put(Membership.NO_INCARNATION, Standing.VOID);
        }
        return standings;
    }
}
