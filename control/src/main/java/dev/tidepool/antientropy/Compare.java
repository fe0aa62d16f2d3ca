package dev.tidepool.antientropy;

import dev.tidepool.antientropy.SyncRequest.Known;
import dev.tidepool.antientropy.SyncRequest.Reply;
import dev.tidepool.cell.CellState;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Method;
import dev.tidepool.store.Store;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;

/** A {@link SyncRequest} for decided states alone, which only 0.4.0 sends. A slot of -1 is no state. */
record Compare(List<Known> cells) implements Writable {
    static final Method<Compare, Newer> METHOD = new Method<>(61, "compare", Compare::read, Newer::read);

    /** Fits one datagram. */
    private static final int MAX_CELLS = 100;

    /** Answers for the first {@code compared} cells. */
    record Newer(int compared, List<CellState> states) implements Writable {
        static Newer read(WireReader in) {
            return new Newer(in.upTo(MAX_CELLS), in.list(CellState::read));
        }

        @Override
        public void write(WireWriter out) {
            out.varint(compared).list(states);
        }
    }

    Newer answer(Store store, Replicas replicas) {
        Reply reply = new SyncRequest(cells).answer(store, replicas, false);
        return new Newer(
                reply.compared(),
                reply.news().stream()
                        .map(news -> Objects.requireNonNull(news.state()))
                        .toList());
    }

    private static Compare read(WireReader in) {
        return new Compare(in.list(each -> new Known(each.int64(), each.varint() - 1)));
    }

    @Override
    public void write(WireWriter out) {
        out.list(cells, (each, known) -> each.int64(known.cell()).varint(known.slot() + 1));
    }
}
