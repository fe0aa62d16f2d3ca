package dev.tidepool.driver;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Claims;
import dev.tidepool.limits.Pressure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a {@link QuorumCall} knows of each node that it may ask, besides its reply. */
final class AskedMembers extends Replies<AskedMembers.Asked> {
    /** One node. */
    static final class Asked extends Replies.Member {
        /** Not asked so far. */
        boolean spared = true;

        long carriedSlot = -1;

        /** The highest of its replies, even of those that no longer count. */
        long shownSlot = Long.MIN_VALUE;

        /** What it has told this call. */
        Pressure pressure = Pressure.NONE;

        /** It has said that it is overloaded. */
        boolean hinted;

        /** It has vetoed the value, and not merely deferred it. */
        boolean vetoes;

        boolean defers;

        /** The first of a leader's callers that it refuses. */
        @Nullable
        Claims deniedAsker;

        long askedNs;

        private boolean putOff;
        private long quietUntilNs;

        Asked(int node) {
            super(node);
        }

        boolean isAwaited() {
            return !spared && reply == null;
        }

        /** A new cell's member that missed the install has no state at all, and may still hold its seat. */
        boolean isBehind(long slot) {
            return reply != null && reply.slot() < slot;
        }

        /** It has asked for that, or has a large request to read. */
        void leaveAloneUntil(long untilNs) {
            putOff = true;
            quietUntilNs = untilNs;
        }

        boolean isLeftAloneAt(long nowNs) {
            return putOff && quietUntilNs - nowNs > 0;
        }
    }

    AskedMembers(List<Integer> nodes) {
        super(new Asked[nodes.size()]);
        for (int i = 0; i < all.length; i++) {
            all[i] = new Asked(nodes.get(i));
        }
    }

    /** Keeps what is known of the nodes that stay. */
    void changeTo(List<Integer> nodes) {
        add(nodes);
        all = nodes.stream().map(this::find).toArray(Asked[]::new);
    }

    void add(List<Integer> nodes) {
        for (int node : nodes) {
            if (find(node) == null) {
                all = Arrays.copyOf(all, all.length + 1);
                all[all.length - 1] = new Asked(node);
            }
        }
    }

    int where(Predicate<Asked> test) {
        int count = 0;
        for (Asked member : all) {
            count += test.test(member) ? 1 : 0;
        }
        return count;
    }

    List<Integer> silentNodes() {
        return nodesWhere(member -> member.reply == null);
    }

    List<Integer> nodesWhere(Predicate<Asked> test) {
        var nodes = new ArrayList<Integer>(Seat.PER_CELL - Seat.MAJORITY);
        for (Asked member : all) {
            if (test.test(member)) {
                nodes.add(member.node);
            }
        }
        return nodes;
    }

    /** How many have said that they know nothing of the cell. */
    int strangers() {
        return count(reply -> reply.slot() < 0);
    }

    /** The worst that members have told this call of. */
    Pressure pressure() {
        Pressure worst = Pressure.NONE;
        for (Asked member : all) {
            worst = worst.atLeast(member.pressure) ? worst : member.pressure;
        }
        return worst;
    }
}
