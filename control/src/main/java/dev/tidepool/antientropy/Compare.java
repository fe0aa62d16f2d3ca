package dev.tidepool.antientropy;

import dev.tidepool.antientropy.SyncRequest.Known;
import dev.tidepool.antientropy.SyncRequest.News;
import dev.tidepool.antientropy.SyncRequest.Reply;
import dev.tidepool.cell.CellState;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link SyncRequest} for decided states alone, in a form that every release reads. A slot of -1 is no state. */
public record Compare(List<Known> cells) implements Writable {
    public static final Method<Compare, Newer> METHOD = new Method<>(61, "compare", Compare::read, Newer::read);

    /** Fits one datagram. */
    private static final int MAX_CELLS = 100;

    /** Answers for the first {@code compared} cells. */
    public record Newer(int compared, List<CellState> states) implements Writable {
        static Newer read(WireReader in) {
            return new Newer(in.upTo(MAX_CELLS), in.list(CellState::read));
        }

        @Override
        public void write(WireWriter out) {
            out.varint(compared).list(states);
        }
    }

    public static void ask(Rpc rpc, int node, List<Known> cells, long patienceNs, Consumer<@Nullable Reply> done) {
        var first = new Compare(cells.subList(0, Math.min(cells.size(), MAX_CELLS)));
        rpc.ask(
                List.of(node),
                METHOD,
                Priority.BACKGROUND,
                first,
                patienceNs,
                newer -> done.accept(
                        newer == null
                                ? null
                                : new Reply(
                                        newer.compared(),
                                        newer.states().stream()
                                                .map(state -> new News(state.cell(), state, null))
                                                .toList())));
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
