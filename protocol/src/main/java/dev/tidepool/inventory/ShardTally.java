package dev.tidepool.inventory;

import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Quorum;
import dev.tidepool.consensus.Standing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Which catalog shards a quorum of members has checked in one search. Fewer could all have missed a creation. */
final class ShardTally {
    private final Map<Long, List<Standing>> byMembership = new HashMap<>();
    private final BitSet checked = new BitSet();
    private int shards;

    private long sum;

    /**
     * A member's term in a sum over all nodes. If every member that is not silent has checked the same membership, and they
     * are a quorum, their terms leave just the shard's own mark. Otherwise they leave nothing, or a random number.
     */
    static long shareOf(Findings.ShardSeat seat, List<Integer> members, Set<Integer> silent, int self) {
        List<Integer> asked = silent.isEmpty()
                ? members
                : members.stream().filter(node -> !silent.contains(node)).toList();
        int count = asked.size();
        // The member whose standing is worst makes this hold for them all.
        Standing standing = seat.standing();
        if (!asked.contains(self)
                || !standing.votes()
                || !Quorum.reached(
                        count,
                        standing == Standing.SUSPECT ? count : 0,
                        standing == Standing.UNWITNESSED ? count : 0)) {
            return 0;
        }
        long agreed = markOf(seat.membership()) | 1;
        return asked.get(0) == self ? markOf(seat.shard()) - (count - 1) * agreed : agreed;
    }

    private static long markOf(long number) {
        return Boots.mix(Boots.mix(number + 1));
    }

    /** Whether the nodes' sums alone show that every shard is checked. */
    boolean addsUp() {
        return shards > 0
                && sum == LongStream.range(0, shards).map(ShardTally::markOf).sum();
    }

    void add(Findings.Catalog part, long shardSum) {
        sum += shardSum;
        shards = Math.max(shards, part.shards());
        for (Findings.ShardSeat seat : part.checked()) {
            if (seat.standing().votes()) {
                List<Standing> members = byMembership.computeIfAbsent(seat.membership(), first -> new ArrayList<>());
                members.add(seat.standing());
                if (Quorum.reached(
                        members.size(),
                        Collections.frequency(members, Standing.SUSPECT),
                        Collections.frequency(members, Standing.UNWITNESSED))) {
                    checked.set(seat.shard());
                }
            }
        }
    }

    /** A catalog has at least one shard, also if no node has told of it. */
    List<Integer> unchecked() {
        return IntStream.range(0, addsUp() ? 0 : Math.max(1, shards))
                .filter(shard -> !checked.get(shard))
                .boxed()
                .toList();
    }
}
