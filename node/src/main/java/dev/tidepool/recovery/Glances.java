package dev.tidepool.recovery;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.driver.Tally;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Role;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Answer;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads cells in bulk. Each member is sent the question of an ordinary read for hundreds of cells at once, and a {@link
 * Tally} counts each cell's replies. It finishes no slot, so a cell that is not quiet needs a read of its own. See
 * journal/glances.md.
 */
public final class Glances {
    private static final Method<Query, Replies> METHOD =
            new Method<>(MethodCode.GLANCE, Query::read, Replies::read).openTo(Role.BACKUP);

    /** They hold up a promote for a few tenths of a millisecond. */
    private static final int CELLS_PER_QUERY = 256;

    /** A reply ends with the state that passes this, and the rest is asked for again. */
    private static final int REPLY_BYTES = 32 * 1024;

    private static final int QUERIES_PER_NODE = 2;

    private final Rpc rpc;
    private final LongMap<Lane> lanes = new LongMap<>();

    private record Wanted(long cell, boolean withState) {}

    private record Query(List<Wanted> cells) implements Writable {
        static Query read(WireReader in) {
            var query = new Query(in.list(each -> new Wanted(each.int64(), each.bool())));
            WireReader.require(query.cells.size() <= CELLS_PER_QUERY, "a glance is at too many cells");
            return query;
        }

        @Override
        public void write(WireWriter out) {
            out.list(cells, (to, wanted) -> to.int64(wanted.cell).bool(wanted.withState));
        }
    }

    /** To the first cells of a query. Each has its length before it, as it reads on to the end of its input. */
    private record Replies(List<AcceptorState> list) implements Writable {
        static Replies read(WireReader in) {
            var list = new ArrayList<AcceptorState>();
            do {
                list.add(new WireReader(in.byteArray()).whole(AcceptorState::read));
            } while (in.hasMore());
            return new Replies(list);
        }

        @Override
        public void write(WireWriter out) {
            list.forEach(reply -> append(reply, out, new WireWriter()));
        }

        static void append(Writable reply, WireWriter out, WireWriter scratch) {
            out.varint(scratch.clear().value(reply).size()).value(scratch);
        }
    }

    private record Question(Wanted wanted, Consumer<AcceptorState> heard) {}

    public Glances(Rpc rpc) {
        this.rpc = rpc;
    }

    public static void serve(Dispatcher dispatcher, Replicas replicas, Acceptor acceptor) {
        dispatcher.serve(METHOD, replicas.unlessFaulty((query, asker) -> answer(query, asker, replicas, acceptor)));
    }

    private static void answer(Query query, Responder<Replies> asker, Replicas replicas, Acceptor acceptor) {
        long[] cells = query.cells.stream().mapToLong(Wanted::cell).toArray();
        replicas.prefetch(cells, cells.length);
        var out = new WireWriter(REPLY_BYTES / 2);
        var scratch = new WireWriter();
        for (int i = 0; i < cells.length && out.size() < REPLY_BYTES; i++) {
            long knownSlot = query.cells.get(i).withState ? -1 : Long.MAX_VALUE;
            Answer answer = acceptor.prepare(new Prepare(cells[i], knownSlot, Ballot.NONE, 0, null, null), false);
            Replies.append(answer.when() == Answer.When.NOW ? answer : AcceptorState.NO_SUCH_CELL, out, scratch);
        }
        asker.answerEncoded(out);
    }

    /** Gives, later, a state that was the cell's newest at some moment of this call, or null if no quorum shows that. */
    void read(Location location, Consumer<@Nullable CellState> done) {
        new Read(location, done).askMore(Seat.MAJORITY);
    }

    /** Tells, later, whether one member that is worth asking has a seat that votes. */
    void seekSeat(Location location, IntPredicate worthAsking, Consumer<Boolean> done) {
        var question = new Question(new Wanted(location.cell(), false), reply -> done.accept(reply.seat() != null));
        // On a fleet each member is another node, and one that is asked anyway costs no message.
        for (int node : location.nodes()) {
            Lane asked = lanes.get(node);
            if (asked != null && !asked.waiting.isEmpty() && worthAsking.test(node) && asked.add(question)) {
                return;
            }
        }
        for (int node : location.nodes()) {
            if (worthAsking.test(node) && laneOf(node).add(question)) {
                return;
            }
        }
        rpc.scheduler().soon(() -> done.accept(false));
    }

    private Lane laneOf(int node) {
        Lane lane = lanes.get(node);
        if (lane == null) {
            lane = new Lane(node);
            lanes.put(node, lane);
        }
        return lane;
    }

    /** Asks four members, and the others only if those do not suffice. */
    private final class Read {
        private final Location location;
        private final Consumer<@Nullable CellState> done;
        private final @Nullable AcceptorState[] replies = new AcceptorState[Seat.PER_CELL];
        private @Nullable CellState state;
        private long highestSlot = -1;
        private int passed;
        private int awaited;

        Read(Location location, Consumer<@Nullable CellState> done) {
            this.location = location;
            this.done = done;
        }

        void askMore(int most) {
            for (; passed < Seat.PER_CELL && awaited < most; passed++) {
                int at = Math.floorMod(location.cell() % Seat.PER_CELL + passed, Seat.PER_CELL);
                var wanted = new Wanted(location.cell(), state == null && (awaited == 0 || most == Seat.PER_CELL));
                awaited +=
                        laneOf(location.nodes().get(at)).add(new Question(wanted, reply -> heard(at, reply))) ? 1 : 0;
            }
            if (awaited == 0) {
                rpc.scheduler().soon(() -> done.accept(null));
            }
        }

        private void heard(int at, AcceptorState reply) {
            replies[at] = reply;
            highestSlot = Math.max(highestSlot, reply.slot());
            state = reply.state() == null ? state : reply.state();
            if (--awaited > 0) {
                return;
            }
            if (state != null && state.slot() == highestSlot && new Tally(state, this::replyOf).quiet()) {
                done.accept(state);
            } else {
                state = state != null && state.slot() == highestSlot ? state : null;
                askMore(Seat.PER_CELL);
            }
        }

        private @Nullable AcceptorState replyOf(int node) {
            int at = location.nodes().indexOf(node);
            return at < 0 ? null : replies[at];
        }
    }

    /** The questions for one node. Those that it leaves unanswered end as if it had no such cell. */
    private final class Lane {
        private final int node;
        private final ArrayDeque<Question> waiting = new ArrayDeque<>();
        private int open;
        private long silentUntilNs = rpc.scheduler().nowNs();

        Lane(int node) {
            this.node = node;
        }

        /** Returns false, and does nothing, if the node has lately been silent. */
        boolean add(Question question) {
            if (silentUntilNs - rpc.scheduler().nowNs() > 0) {
                return false;
            }
            if (waiting.isEmpty()) {
                rpc.scheduler().soon(this::send);
            }
            return waiting.add(question);
        }

        private void send() {
            while (open < QUERIES_PER_NODE && !waiting.isEmpty()) {
                var batch = new ArrayList<Question>();
                while (batch.size() < CELLS_PER_QUERY && !waiting.isEmpty()) {
                    batch.add(waiting.remove());
                }
                open++;
                var query = new Query(batch.stream().map(Question::wanted).toList());
                Consumer<@Nullable Replies> heard = replies -> heard(batch, replies);
                rpc.askOrElse(
                        node, METHOD, Priority.BACKGROUND, query, Timeouts.SHORT_NS, heard, () -> heard.accept(null));
            }
        }

        private void heard(List<Question> batch, @Nullable Replies replies) {
            open--;
            if (replies == null) {
                silentUntilNs = rpc.scheduler().nowNs() + Timeouts.PATIENT_NS;
                batch.addAll(waiting);
                waiting.clear();
                batch.forEach(question -> question.heard.accept(AcceptorState.NO_SUCH_CELL));
                return;
            }
            int answered = Math.min(batch.size(), replies.list.size());
            for (int i = batch.size() - 1; i >= answered; i--) {
                waiting.addFirst(batch.get(i));
            }
            send();
            for (int i = 0; i < answered; i++) {
                batch.get(i).heard.accept(replies.list.get(i));
            }
        }
    }
}
