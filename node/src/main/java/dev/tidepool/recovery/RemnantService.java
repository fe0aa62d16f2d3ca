package dev.tidepool.recovery;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.FaultHandler;
import dev.tidepool.env.RetryHints;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Responder;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** A node's part in a recovery: it shows what it has of some cells, a page at a time, and changes nothing. */
public final class RemnantService {
    /** Wants cell ids. The cursor is a position among them. */
    static final Method<Search, Finds> BY_CELL = new Method<>(MethodCode.RECOVERY_BY_CELL, Search::read, Finds::read);

    /** The same, but a row that throws is shown by its head. It votes in nothing, so this is for recovery only. */
    static final Method<Search, Finds> BY_CELL_OR_HEAD =
            new Method<>(MethodCode.RECOVERY_BY_CELL_OR_HEAD, Search::read, Finds::read);

    /** Wants the volumes of some shards, by number. The cursor is the store's. */
    static final Method<Search, Finds> BY_SHARD = new Method<>(MethodCode.RECOVERY_BY_SHARD, Search::read, Finds::read);

    /** With the largest state and vote on top, a page still fits one message. */
    private static final int PAGE_BYTES = 64 * 1024;

    /** About a millisecond of the loop. */
    private static final int PAGE_ROWS = 512;

    private final Store store;
    private final Replicas replicas;
    private final RosterView roster;
    private final FaultHandler faults;

    record Search(List<Long> wanted, long cursor) implements Writable {
        static Search read(WireReader in) {
            return new Search(in.list(WireReader::int64), in.int64());
        }

        @Override
        public void write(WireWriter out) {
            out.list(wanted, WireWriter::int64).int64(cursor);
        }
    }

    /** The cursor is 0 after the last page. */
    record Finds(List<Remnant> remnants, long cursor) implements Writable {
        static Finds read(WireReader in) {
            return new Finds(in.list(Remnant::read), in.int64());
        }

        @Override
        public void write(WireWriter out) {
            out.list(remnants).int64(cursor);
        }
    }

    public RemnantService(Store store, Replicas replicas, RosterView roster, FaultHandler faults) {
        this.faults = faults;
        this.store = store;
        this.replicas = replicas;
        this.roster = roster;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serve(BY_CELL, (search, responder) -> answer(() -> byCell(search, false), responder));
        dispatcher.serve(BY_CELL_OR_HEAD, (search, responder) -> answer(() -> byCell(search, true), responder));
        dispatcher.serve(BY_SHARD, (search, responder) -> {
            if (Shards.count(roster) == 0) {
                responder.busy(RetryHints.BUSY_MS);
            } else {
                answer(() -> byShard(search), responder);
            }
        });
    }

    /** A page that left out an unreadable row would have recovery take a live cell for lost. */
    private void answer(Supplier<Finds> page, Responder<Finds> responder) {
        try {
            responder.answer(page.get());
        } catch (RuntimeException | AssertionError fault) {
            faults.contain("a search for what is left of cells is refused", fault);
            responder.busy(RetryHints.BUSY_MS);
        }
    }

    private Finds byCell(Search search, boolean orHead) {
        var page = new Gathering();
        long at = Math.max(0, search.cursor());
        for (; at < search.wanted().size() && page.sizeBytes < PAGE_BYTES; at++) {
            long cell = search.wanted().get((int) at);
            byte[] row = store.get(Table.REPLICAS, cell);
            Replica replica = row == null ? null : orHead ? wholeOrHead(row) : Replica.decode(row);
            if (replica != null) {
                page.add(cell, replica);
            }
        }
        return new Finds(page.remnants, at < search.wanted().size() ? at : 0);
    }

    private Finds byShard(Search search) {
        var wanted = new HashSet<>(search.wanted());
        long shards = Shards.count(roster);
        var page = new Gathering();
        long cursor = search.cursor();
        int rows = 0;
        do {
            cursor = store.scan(Table.REPLICAS, cursor, 1, (cell, row) -> {
                Replica replica = wholeOrHead(row);
                CellState state = replica.state();
                if (state != null && !state.isSystem() && wanted.contains(Shards.keyOf(state.name()) % shards)) {
                    page.add(cell, replica);
                }
            });
        } while (cursor != 0 && ++rows < PAGE_ROWS && page.sizeBytes < PAGE_BYTES);
        return new Finds(page.remnants, cursor);
    }

    /** One cell whose state throws must not keep all others from being recovered. Its seats still count as survivors. */
    private Replica wholeOrHead(byte[] row) {
        try {
            return Replica.decode(row);
        } catch (RuntimeException | AssertionError fault) {
            faults.contain("a recovery is shown only the head of a row", fault);
            return Objects.requireNonNull(ReplicaRow.of(row, replicas.node())).headOnly();
        }
    }

    private final class Gathering {
        final List<Remnant> remnants = new ArrayList<>();
        int sizeBytes;

        void add(long cell, Replica replica) {
            List<Replica.Grant> usable = replica.grants().stream()
                    .filter(grant -> replicas.standingOfDisk(replica, grant) != Standing.VOID)
                    .toList();
            CellState state = replica.state();
            Pledge pledge = state == null ? null : replicas.pledge(state);
            Vote vote = pledge == null ? null : pledge.highestKnown();
            var remnant = new Remnant(replicas.node(), cell, new Replica(usable, state), vote);
            remnants.add(remnant);
            sizeBytes += remnant.encode().length;
        }
    }
}
