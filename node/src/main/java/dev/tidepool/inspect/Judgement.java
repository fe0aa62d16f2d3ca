package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.health.CellHealth;
import dev.tidepool.health.Presence;
import dev.tidepool.health.Prognosis;
import dev.tidepool.inspect.Impact.Count;
import java.util.Collections;
import java.util.List;

/**
 * What becomes of one cell in a {@link World}. Every count of a survey is a sum of these.
 *
 * @param nodes in the order of the cell's seats
 * @param then once the scenario's scopes have stopped
 */
record Judgement(
        String name, boolean deleted, List<Integer> nodes, CellHealth now, CellHealth then, CopiesLost copiesLost) {
    /** How many of a volume's copies the stop takes. */
    enum CopiesLost {
        NONE,
        ONE_OF_TWO,
        ALL
    }

    /** Of a cell that has no seat on any node that answers. */
    static Judgement ofUnseated(String name, List<Integer> silent) {
        var health = new CellHealth(Collections.nCopies(silent.size(), Presence.ABSENT));
        return new Judgement(name, false, silent, health, health, CopiesLost.NONE);
    }

    /** The node that counts the cell, or -1 if no member runs. */
    int counter() {
        int position = now.counter();
        return position < 0 ? -1 : nodes.get(position);
    }

    boolean losesAllCopies() {
        return copiesLost == CopiesLost.ALL && !isShard() && !deleted;
    }

    /** Whether the stop would take a volume's last copy, or its cell's quorum. */
    boolean isHarmed() {
        return losesAllCopies() || (!isShard() && !deleted && !then.commits() && now.commits());
    }

    /** The slack that the stop would leave, or the loss of the quorum. */
    Count margin() {
        if (then.commits()) {
            return Count.BY_SLACK.get(then.slack());
        }
        return isShard() ? Count.SHARDS_LOSE_QUORUM : Count.LOSE_QUORUM;
    }

    void addTo(Impact impact) {
        impact.count(
                switch (then.prognosis()) {
                    case COMMITS -> margin();
                    case NEEDS_PROOF -> Count.NEEDS_PROOF;
                    case NEEDS_NODES -> Count.NEEDS_NODES;
                    case NEEDS_RECOVERY -> Count.NEEDS_RECOVERY;
                });
        if (!now.commits()) {
            impact.count(Count.STUCK_ALREADY);
            addWaits(impact);
        }
        if (!isShard()) {
            addVolume(impact, then.commits());
        } else if (!then.commits()) {
            impact.count(Count.SHARDS_LOSE_QUORUM);
        }
    }

    private void addVolume(Impact impact, boolean commits) {
        impact.count(Count.VOLUMES);
        if (losesAllCopies()) {
            impact.count(Count.LOSE_ALL_COPIES);
        } else if (copiesLost != CopiesLost.NONE) {
            impact.count(commits ? Count.FAIL_OVER : Count.CANNOT_FAIL_OVER);
        } else if (!commits) {
            impact.count(Count.LOSE_QUORUM);
        }
        if (losesAllCopies() || !commits) {
            impact.example(name);
        }
    }

    private void addWaits(Impact impact) {
        for (int i = 0; i < nodes.size(); i++) {
            Presence member = now.members().get(i);
            if (member == Presence.ABSENT) {
                impact.awaited.add(nodes.get(i));
            } else if (member.isUnproven() && now.prognosis() == Prognosis.NEEDS_PROOF) {
                impact.unproven.add(nodes.get(i));
            }
        }
    }

    private boolean isShard() {
        return name.startsWith(CellState.SYSTEM_PREFIX);
    }
}
