package dev.tidepool.repair;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Asks a node for its decided states of some cells, where they are newer than the asker's. */
record Compare(List<Known> cells) implements Writable {
    static final Method<Compare, Newer> METHOD = new Method<>(61, "compare", Compare::read, Newer::read);

    /** Fits one datagram. */
    static final int MAX_CELLS = 100;

    /** The state that passes this is the reply's last. */
    private static final int MAX_REPLY_BYTES = 8 * 1024;

    private static final long ASK_NS = Scheduler.SECOND;

    /** The slot is -1 if the asker has no state. */
    record Known(long cell, long slot) {}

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

    /** Fetches the node's newer states of any number of cells. {@code done} hears whether it answered for all. */
    static void pull(Rpc rpc, int node, List<Known> cells, Consumer<CellState> onNewer, Consumer<Boolean> done) {
        var first = new Compare(cells.subList(0, Math.min(cells.size(), MAX_CELLS)));
        rpc.ask(List.of(node), METHOD, Priority.BACKGROUND, first, ASK_NS, newer -> {
            if (newer == null || newer.compared() == 0) {
                done.accept(false);
                return;
            }
            newer.states().forEach(onNewer);
            if (newer.compared() < cells.size()) {
                pull(rpc, node, cells.subList(newer.compared(), cells.size()), onNewer, done);
            } else {
                done.accept(true);
            }
        });
    }

    Newer answer(Replicas replicas) {
        var states = new ArrayList<CellState>();
        var size = new WireWriter();
        int compared = 0;
        for (; compared < Math.min(cells.size(), MAX_CELLS) && size.size() < MAX_REPLY_BYTES; compared++) {
            CellState state = replicas.state(cells.get(compared).cell());
            if (state != null && state.slot() > cells.get(compared).slot()) {
                states.add(state);
                size.value(state);
            }
        }
        return new Newer(compared, states);
    }

    static Compare read(WireReader in) {
        return new Compare(in.list(each -> new Known(each.int64(), each.varint() - 1)));
    }

    @Override
    public void write(WireWriter out) {
        out.list(cells, (each, known) -> each.int64(known.cell()).varint(known.slot() + 1));
    }
}
