package dev.tidepool.inspect;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.ShardSizes.Size;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Responder;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts the volumes that this node's catalog shards list on too few of the nodes that a survey can ask. A survey's totals
 * cannot show those that no member counted, since a cell that never won its name is counted in their place.
 */
final class OutOfReach {
    static final Method<Present, ShardSizes> METHOD = new Method<>(
            MethodCode.INSPECT_OUT_OF_REACH, in -> new Present(in.list(WireReader::int32)), ShardSizes::read);

    private final Replicas replicas;
    private final RosterView roster;
    private final Scheduler scheduler;
    private final ArrayDeque<Responder<ShardSizes>> waiters = new ArrayDeque<>();
    private int sliceWeight;
    private @Nullable Present underWay;

    record Present(List<Integer> nodes) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.list(nodes, WireWriter::int32);
        }
    }

    OutOfReach(Replicas replicas, RosterView roster, Scheduler scheduler) {
        this.replicas = replicas;
        this.roster = roster;
        this.scheduler = scheduler;
    }

    void count(Present present, Responder<ShardSizes> responder) {
        if (underWay != null && !underWay.equals(present)) {
            responder.busy(Scanner.BUSY_RETRY_MS);
            return;
        }
        Scanner.join(waiters, responder);
        if (underWay == null) {
            underWay = present;
            countFrom(0, new HashSet<>(present.nodes), new ArrayList<>());
        }
    }

    private void countFrom(int first, Set<Integer> present, List<Size> sizes) {
        int shards = Shards.count(roster);
        int shard = first;
        for (sliceWeight = 0; shard < shards && sliceWeight < ShardCounter.SLICE_WEIGHT; shard++) {
            Location location = roster.shard(shard);
            if (location != null && location.nodes().contains(replicas.node())) {
                sliceWeight += ShardCounter.LEAST_WEIGHT;
                int number = shard;
                Size size = replicas.quarantine().callOrNull(location.cell(), () -> measure(number, location, present));
                if (size != null) {
                    sizes.add(size);
                }
            }
        }
        if (shard < shards) {
            int next = shard;
            scheduler.after(Scheduler.MS, () -> countFrom(next, present, sizes));
        } else {
            underWay = null;
            while (!waiters.isEmpty()) {
                waiters.remove().answer(new ShardSizes(sizes));
            }
        }
    }

    private @Nullable Size measure(int shard, Location location, Set<Integer> present) {
        CellState decided = replicas.state(location.cell());
        sliceWeight += decided == null ? 0 : decided.keys().sizeBytes();
        return decided == null
                ? null
                : Size.of(
                        shard,
                        Scanner.asVotedFor(replicas, decided),
                        listed -> listed.nodes().stream()
                                        .filter(present::contains)
                                        .count()
                                < Seat.MAJORITY);
    }
}
