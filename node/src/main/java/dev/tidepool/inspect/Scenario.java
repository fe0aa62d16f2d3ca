package dev.tidepool.inspect;

import dev.tidepool.consensus.Standing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * The world in which nodes are asked to judge their cells. The asker supplies it, so that all nodes judge by the same
 * one, even while their own failure detectors disagree.
 *
 * @param absent the nodes that did not answer, or whose disks take no writes
 * @param stopping what would be stopped on top of that
 */
record Scenario(List<Integer> absent, List<Earlier> earlier, List<Scope> stopping) implements Writable {
    /**
     * An incarnation of which a node holds seats. {@link dev.tidepool.cell.Membership#NO_INCARNATION} stands for all that
     * are not listed. Without it, the judge's roster says which one is the node's own.
     */
    record Earlier(int node, int incarnation, Standing standing) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int32(node).int32(incarnation).varint(Standing.ALL.indexOf(standing));
        }
    }

    static Scenario read(WireReader in) {
        return new Scenario(
                in.list(WireReader::int32),
                in.list(each -> new Earlier(each.int32(), each.int32(), each.oneOf(Standing.ALL))),
                in.list(Scope::read));
    }

    @Override
    public void write(WireWriter out) {
        out.list(absent, WireWriter::int32).list(earlier).list(stopping);
    }
}
