package dev.tidepool.driver;

import dev.tidepool.cell.Seat;
import dev.tidepool.driver.AskedMembers.Asked;
import dev.tidepool.env.LongMap;
import dev.tidepool.rpc.RpcTimes;
import java.util.List;

/**
 * The nodes that are overdue with a party's earlier promotes or attaches. They are still asked, but not counted on, or
 * every promote of a storm would wait for the same dead member. See journal/faults-at-the-peak.md.
 */
final class Absentees {
    /** In multiples of what the slowest reply of the last decision took. */
    private static final int OVERDUE = 2;

    /** By node, when it was first asked since it last helped to decide. A slow disk's node still promises quickly. */
    private LongMap<Long> askedNs = new LongMap<>();

    private long overdueNs = Long.MAX_VALUE;
    private long usedNs;

    /** Returns those of the spares that a quorum can do without if no absentee answers. The others count as asked. */
    List<Integer> askAllBut(List<Integer> spares, List<Integer> members, long nowNs) {
        if (nowNs - usedNs > RpcTimes.LULL_NS && !askedNs.isEmpty()) {
            askedNs = new LongMap<>(); // Outside a storm, these were only the slowest of five or six.
        }
        usedNs = nowNs;
        int present = 0;
        for (int i = 0; i < members.size(); i++) {
            present += isAbsent(members.get(i), nowNs) ? 0 : 1;
        }
        int surplus = Math.max(0, present - Seat.MAJORITY);
        // If all that were asked are overdue, that is a queue, which more requests would only lengthen.
        List<Integer> left = present <= spares.size() || surplus >= spares.size() ? spares : spares.subList(0, surplus);
        for (int i = 0; i < members.size(); i++) {
            if (!left.contains(members.get(i)) && askedNs.get(members.get(i)) == null) {
                askedNs.put(members.get(i), nowNs);
            }
        }
        return left;
    }

    void decidedBy(QuorumCall<?> call) {
        overdueNs = OVERDUE * call.pace.slowestReplyNs();
        for (Asked member : call.members.all) {
            if (member.reply != null) {
                askedNs.remove(member.node);
            }
        }
    }

    private boolean isAbsent(int node, long nowNs) {
        Long sinceNs = askedNs.get(node);
        return sinceNs != null && nowNs - sinceNs > overdueNs;
    }
}
