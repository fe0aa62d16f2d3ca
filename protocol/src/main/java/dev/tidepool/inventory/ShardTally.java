package dev.tidepool.inventory;

import dev.tidepool.consensus.Quorum;
import dev.tidepool.consensus.Standing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Which catalog shards a quorum of members has checked in one search. Fewer could all have missed a creation. */
final class ShardTally {
    private final Map<Long, List<Standing>> byMembership = new HashMap<>();
    private final BitSet checked = new BitSet();
    private int shards;

    void add(Findings.Catalog part) {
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
        return IntStream.range(0, Math.max(1, shards))
                .filter(shard -> !checked.get(shard))
                .boxed()
                .toList();
    }
}
