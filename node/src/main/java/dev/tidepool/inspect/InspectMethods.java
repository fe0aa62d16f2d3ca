package dev.tidepool.inspect;

import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** The requests of inspection. */
final class InspectMethods {
    static final Method<Nothing, Vitals> VITALS = new Method<>(88, "inspect.vitals", Nothing::read, Vitals::read);
    static final Method<Nothing, Opinion> OPINION = new Method<>(81, "inspect.opinion", Nothing::read, Opinion::read);
    static final Method<Scenario, Impact> SCAN = new Method<>(82, "inspect.scan", Scenario::read, Impact::read);
    static final Method<Nothing, ShardSizes> SHARD_SIZES =
            new Method<>(87, "inspect.shard-sizes", Nothing::read, ShardSizes::read);
    static final Method<CellId, Holding> HOLDING =
            new Method<>(83, "inspect.holding", in -> new CellId(in.int64()), Holding::read);

    /** Asks a node to survey the cluster from where it stands. */
    static final Method<Nothing, Sighting> SURVEY = new Method<>(89, "inspect.survey", Nothing::read, Sighting::read);

    static final Method<Vouch, Inspector.Vouched> VOUCH =
            new Method<>(85, "inspect.vouch", in -> new Vouch(in.int32(), in.bool()), Inspector.Vouched::read);

    private InspectMethods() {}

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
