package dev.tidepool.node;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.driver.Tally;
import dev.tidepool.roster.BarProof;
import dev.tidepool.roster.RosterView;
import dev.tidepool.roster.TokenFacts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Whether the answers to a {@link TokenCheck} must have shown each confirmed revocation. See journal/proof-of-no-revocation.md. */
final class TokenAnswers {
    private final Map<Integer, TokenFacts> heard = new HashMap<>();

    private final RosterView view;

    TokenAnswers(RosterView view) {
        this.view = view;
    }

    void add(int node, TokenFacts facts) {
        heard.put(node, facts);
    }

    List<Integer> missingOf(List<Integer> nodes) {
        return nodes.stream().filter(node -> !heard.containsKey(node)).toList();
    }

    boolean areMostOf(List<Integer> nodes) {
        return 2 * heard.size() > nodes.size() && 2 * missingOf(nodes).size() < nodes.size();
    }

    int size() {
        return heard.size();
    }

    /** Whether half of their machines are past that time. The clocks of all nodes on one may have stood still. */
    boolean havePassed(long seconds) {
        return 2 * machinesWhere(facts -> facts.nowSeconds() >= seconds) >= machinesWhere(facts -> true);
    }

    boolean areOfSeveralMachines() {
        return machinesWhere(facts -> true) > 1;
    }

    private long machinesWhere(Predicate<TokenFacts> holds) {
        return heard.entrySet().stream()
                .filter(answer -> holds.test(answer.getValue()))
                .map(answer -> view.node(answer.getKey()))
                .map(node -> node == null ? "" : node.machine())
                .distinct()
                .count();
    }

    boolean speakForAllOf(int nodes) {
        var proof = new BarProof();
        heard.forEach((node, facts) -> proof.add(node, facts.speaksFor(node, view)));
        return proof.holdsAmong(nodes);
    }

    /**
     * A quorum shares a disk with the one that saved the revocation, or has a member that knows itself to be behind.
     *
     * @param read what a read has shown of the cell since the check began, if the location is more than a route's
     */
    boolean speakForCell(Location cell, @Nullable CellState read, int nodesOfCluster) {
        return areQuorum(cell, read, facts -> true)
                && (speakForAllOf(nodesOfCluster) || areQuorum(cell, read, facts -> !facts.isBehind()));
    }

    /** As a read counts, so a disk whose seat was refilled while it was away is worth nothing. */
    private boolean areQuorum(Location cell, @Nullable CellState read, Predicate<TokenFacts> counts) {
        var seated = new ArrayList<AcceptorState>(Seat.PER_CELL);
        long slot = read == null ? 0 : read.slot();
        for (int member : cell.nodes()) {
            TokenFacts facts = heard.get(member);
            if (facts == null || !counts.test(facts)) {
                continue;
            }
            AcceptorState voter = facts.voterOf(member);
            if (voter.seat() != null
                    && (cell.equals(facts.seatedAt()) || (read != null && isSeatOf(read, member, facts.voter())))) {
                seated.add(voter);
                slot = Math.max(slot, voter.slot());
            }
        }
        return new Tally(slot, cell.generation(), seated).answered();
    }

    /** A member that is past the read may be in a later generation, where it has forgotten the refills. */
    private static boolean isSeatOf(CellState read, int member, @Nullable AcceptorState voter) {
        return voter == null
                || (voter.slot() <= read.slot()
                        && Objects.equals(voter.seat(), read.membership().seatOf(member)));
    }
}
