package dev.tidepool.antientropy;

import dev.tidepool.cell.CellState;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks a partner for all that it has of some cells beyond the asker's states. */
public record SyncRequest(List<Known> cells) implements Writable {
    public static final Method<SyncRequest, Reply> METHOD =
            new Method<>(19, "witness.sync", SyncRequest::read, Reply::read);

    /** Four datagrams. A partner is asked one request at a time, so a rebooted node's wait follows their number. */
    public static final int MAX_CELLS = 500;

    /** The news that passes this is the reply's last. */
    private static final int MAX_REPLY_BYTES = 8 * 1024;

    /** A slot of -1 is no state. */
    public record Known(long cell, long slot) {}

    /** The state is there if it is newer, and the pledge if a slot is open. */
    public record News(
            long cell, @Nullable CellState state, @Nullable Pledge pledge) implements Writable {
        static News read(WireReader in) {
            return new News(
                    in.int64(),
                    in.optional(CellState::read),
                    in.optional(each -> each.bytes().reader().whole(Pledge::read)));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).optional(state, WireWriter::value);
            out.optional(pledge, (each, value) -> each.bytes(Bytes.wrap(value.encode())));
        }
    }

    /** Answers for the first {@code compared} cells. */
    public record Reply(int compared, List<News> news) implements Writable {
        public static Reply read(WireReader in) {
            return new Reply(in.upTo(MAX_CELLS), in.list(News::read));
        }

        private Reply withoutPledges() {
            return new Reply(
                    compared,
                    news.stream()
                            .filter(each -> each.state() != null)
                            .map(each -> new News(each.cell(), each.state(), null))
                            .toList());
        }

        @Override
        public void write(WireWriter out) {
            out.varint(compared).list(news);
        }
    }

    /** For as many of the cells as one request takes. */
    public static SyncRequest ofFirst(List<Known> cells) {
        return new SyncRequest(cells.subList(0, Math.min(cells.size(), MAX_CELLS)));
    }

    /** Asks in the background, for decided states alone. {@code done} hears null if the node does not answer in time. */
    public static void askForStates(
            Rpc rpc, int node, List<Known> cells, long patienceNs, Consumer<@Nullable Reply> done) {
        rpc.ask(
                List.of(node),
                METHOD,
                Priority.BACKGROUND,
                ofFirst(cells),
                patienceNs,
                reply -> done.accept(reply == null ? null : reply.withoutPledges()));
    }

    public static void serve(Dispatcher dispatcher, Store store, Replicas replicas) {
        dispatcher.serve(METHOD, (request, responder) -> responder.answer(request.answer(store, replicas)));
    }

    private Reply answer(Store store, Replicas replicas) {
        var found = new ArrayList<News>();
        var size = new WireWriter();
        int compared = 0;
        for (; compared < Math.min(cells.size(), MAX_CELLS) && size.size() < MAX_REPLY_BYTES; compared++) {
            Known known = cells.get(compared);
            replicas.quarantine().run(known.cell(), () -> {
                ReplicaRow row = ReplicaRow.of(store.get(Table.REPLICAS, known.cell()), replicas.node());
                long slot = row == null ? -1 : row.slot();
                byte[] pledge = slot < known.slot() ? null : store.get(Table.PLEDGES, known.cell());
                if (slot > known.slot() || pledge != null) {
                    var news = new News(
                            known.cell(),
                            row != null && slot > known.slot() ? row.state() : null,
                            pledge == null ? null : Pledge.decode(pledge));
                    size.value(news);
                    found.add(news);
                }
            });
        }
        return new Reply(compared, found);
    }

    public static SyncRequest read(WireReader in) {
        return new SyncRequest(in.list(each -> new Known(each.int64(), each.varint())));
    }

    @Override
    public void write(WireWriter out) {
        out.list(cells, (each, known) -> each.int64(known.cell()).varint(known.slot()));
    }
}
