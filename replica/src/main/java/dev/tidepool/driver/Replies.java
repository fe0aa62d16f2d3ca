package dev.tidepool.driver;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The replies to one phase of a {@link Round}: at most one from each member, and none that is too old. */
public class Replies<M extends Replies.Member> implements Round.Heard {

    /** One node, and its reply if it has one that counts. */
    public static class Member {
        public final int node;

        @Nullable
        AcceptorState reply;

        long heardNs;

        /** The same, or when it was asked for if a carrier brought it. */
        long datedNs;

        Member(int node) {
            this.node = node;
        }
    }

    M[] all;
    private long lifeNs = DriverTimes.FIRST_REPLY_LIFE_NS;

    Replies(M[] members) {
        all = members;
    }

    public static Replies<Member> from(List<Integer> nodes) {
        return new Replies<>(nodes.stream().map(Member::new).toArray(Member[]::new));
    }

    /** Ignores a node that is no member, and a reply of an earlier slot than the member has shown. */
    public final void keep(int node, AcceptorState reply, long nowNs) {
        keep(node, reply, nowNs, nowNs);
    }

    /** A reply that a carrier has kept displaces no later one. */
    final void keep(int node, AcceptorState reply, long nowNs, long datedNs) {
        Member member = find(node);
        if (member != null
                && (member.reply == null
                        || member.reply.slot() < reply.slot()
                        || (member.reply.slot() == reply.slot() && datedNs - member.datedNs >= 0))) {
            member.datedNs = datedNs;
            member.reply = reply;
            member.heardNs = nowNs;
        }
    }

    /**
     * Forgets the replies that are too old to count, and returns the members that must be asked again. The limit doubles
     * each time that it bites, so that members with very slow disks still make a quorum.
     */
    public final List<M> dropOld(long nowNs) {
        List<M> dropped = List.of();
        for (M member : all) {
            if (member.reply != null
                    && (nowNs - member.heardNs > lifeNs
                            || nowNs - member.datedNs > DriverTimes.CARRIED_REPLY_LIFE_NS)) {
                member.reply = null;
                dropped = new ArrayList<>(dropped);
                dropped.add(member);
            }
        }
        if (!dropped.isEmpty()) {
            lifeNs = Math.min(2 * lifeNs, DriverTimes.LONGEST_REPLY_LIFE_NS);
        }
        return dropped;
    }

    @Override
    public final boolean areMajority() {
        return heard() >= Seat.MAJORITY;
    }

    final int heard() {
        int heard = 0;
        for (Member member : all) {
            heard += member.reply == null ? 0 : 1;
        }
        return heard;
    }

    public final int count(Predicate<AcceptorState> test) {
        int count = 0;
        for (Member member : all) {
            count += member.reply != null && test.test(member.reply) ? 1 : 0;
        }
        return count;
    }

    @Override
    public final @Nullable AcceptorState of(int node) {
        Member member = find(node);
        return member == null ? null : member.reply;
    }

    final @Nullable M find(int node) {
        for (M member : all) {
            if (member.node == node) {
                return member;
            }
        }
        return null;
    }
}
