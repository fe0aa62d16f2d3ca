package dev.tidepool.inspect;

import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** The requests of inspection. */
final class InspectMethods {
    static final Method<Nothing, Vitals> VITALS = new Method<>(MethodCode.INSPECT_VITALS, Nothing::read, Vitals::read);
    static final Method<Nothing, Opinion> OPINION =
            new Method<>(MethodCode.INSPECT_OPINION, Nothing::read, Opinion::read);
    static final Method<Scenario, Impact> SCAN = new Method<>(
            MethodCode.INSPECT_SCAN, Scenario::read, in -> Impact.read(in).readFlaws(in));
    static final Method<Nothing, ShardSizes> SHARD_SIZES =
            new Method<>(MethodCode.INSPECT_SHARD_SIZES, Nothing::read, ShardSizes::read);
    static final Method<NodeIds, ShardSizes> OUT_OF_REACH =
            new Method<>(MethodCode.INSPECT_OUT_OF_REACH, NodeIds::read, ShardSizes::read);
    static final Method<CellId, Holding> HOLDING =
            new Method<>(MethodCode.INSPECT_HOLDING, in -> new CellId(in.int64()), Holding::read);

    /** Waits longer for the count of single copies. Only for a node that says it is still counting. */
    static final Method<Nothing, Vitals> COUNTED_VITALS =
            new Method<>(MethodCode.INSPECT_COUNTED_VITALS, Nothing::read, Vitals::read);

    /** Asks a node to survey the cluster from where it stands. */
    static final Method<Nothing, Sighting> SURVEY =
            new Method<>(MethodCode.INSPECT_SURVEY, Nothing::read, Sighting::read);

    static final Method<Vouch, Inspector.Vouched> VOUCH =
            new Method<>(MethodCode.INSPECT_VOUCH, in -> new Vouch(in.int32(), in.bool()), Inspector.Vouched::read);

    private InspectMethods() {}

    record NodeIds(List<Integer> nodes) implements Writable {
        static NodeIds read(WireReader in) {
            return new NodeIds(in.list(WireReader::int32));
        }

        @Override
        public void write(WireWriter out) {
            out.list(nodes, WireWriter::int32);
        }
    }

    record CellId(long cell) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int64(cell);
        }
    }

    /** An operator's word for the disk of one running incarnation, and whether it holds for a copied folder too. */
    record Vouch(int incarnation, boolean evenIfCopied) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int32(incarnation).bool(evenIfCopied);
        }
    }
}
