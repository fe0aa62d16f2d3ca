package dev.tidepool.inspect;

import dev.tidepool.health.Diagnosis;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Predicate;

/**
 * What one node's failure detector makes of the others. Nodes that are up and fit are left out.
 *
 * @param held the nodes whose seats repair leaves alone for now
 * @param badDisk the nodes that report a failed or crawling disk
 */
public record Opinion(List<Integer> down, List<Integer> held, List<Integer> badDisk) implements Writable {
    static final Opinion NONE = new Opinion(List.of(), List.of(), List.of());

    static Opinion of(Health health, List<Integer> nodes) {
        return new Opinion(
                those(nodes, node -> health.state(node) == NodeState.DOWN),
                those(nodes, node -> health.state(node) == NodeState.HELD),
                those(nodes, node -> health.diagnosis(node) == Diagnosis.BAD_DISK));
    }

    private static List<Integer> those(List<Integer> nodes, Predicate<Integer> wanted) {
        return nodes.stream().filter(wanted).toList();
    }

    static Opinion read(WireReader in) {
        return new Opinion(in.list(WireReader::int32), in.list(WireReader::int32), in.list(WireReader::int32));
    }

    @Override
    public void write(WireWriter out) {
        out.list(down, WireWriter::int32).list(held, WireWriter::int32).list(badDisk, WireWriter::int32);
    }
}
