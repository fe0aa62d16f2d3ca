package dev.tidepool.antientropy;

import dev.tidepool.consensus.Fills;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;

/** The fills that one node knows in some cells. Repair and status go by them, but no vote depends on their arrival. */
public record FillNews(List<OfCell> cells) implements Writable {
    public static final FillNews NONE = new FillNews(List.of());

    /** The reply has the cells of which the partner knows more. */
    public static final Method<FillNews, FillNews> METHOD =
            new Method<>(MethodCode.REFILL_NEWS, FillNews::read, FillNews::read);

    /** Those of one cell. */
    public record OfCell(long cell, Fills fills) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int64(cell).value(fills);
        }

        /** Returns all that the node then knows. */
        public Fills tell(Replicas replicas) {
            return replicas.quarantine().call(cell, () -> merge(replicas), Fills.NONE);
        }

        private Fills merge(Replicas replicas) {
            ReplicaRow row = replicas.row(cell);
            return row == null ? Fills.NONE : replicas.fills().learn(row, fills);
        }
    }

    public static FillNews read(WireReader in) {
        return new FillNews(in.list(each -> new OfCell(each.int64(), Fills.read(each))));
    }

    @Override
    public void write(WireWriter out) {
        out.list(cells);
    }

    /** Returns what the node knows beyond them. */
    public FillNews tell(Replicas replicas) {
        var more = new ArrayList<OfCell>();
        for (OfCell told : cells) {
            Fills known = told.tell(replicas);
            if (!told.fills.covers(known)) {
                more.add(new OfCell(told.cell, known));
            }
        }
        return new FillNews(more);
    }
}
