package dev.tidepool.antientropy;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Run;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.LongMap;
import dev.tidepool.member.KnownBoots;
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
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a partner for all that it has of some cells beyond the asker's states.
 *
 * @param claims the boots under which the asker holds its seats in them, if it is rejoining
 * @param fills those under which it holds any of these seats, since a partner may have missed them
 * @param runs those under which it wants to anchor any of them
 */
public record SyncRequest(List<Known> cells, Boots claims, FillNews fills, List<Run> runs) implements Writable {
    public static final Method<SyncRequest, Reply> METHOD =
            new Method<>(19, "witness.sync", SyncRequest::read, Reply::read);

    /** Four datagrams, for the background and for slow links. It is also the most that a node of 0.8.0 answers. */
    public static final int FEW_CELLS = 500;

    /** A partner is asked one request at a time, so a rebooted node's wait follows their number. */
    static final int MAX_CELLS = 4 * FEW_CELLS;

    private static final int ROWS_FETCHED_TOGETHER = 32;

    /** The news that passes this is the reply's last. */
    private static final int MAX_REPLY_BYTES = 32 * 1024;

    private static final int BOOTS_TAG = 0;
    private static final int SEATS_TAG = 1;
    private static final int FILLS_TAG = 2;
    private static final int ROWLESS_TAG = 3;
    private static final int RUNS_TAG = 4;

    /** A slot of -1 is no state. */
    public record Known(long cell, long slot) {
        public static Known in(Replicas replicas, long cell) {
            ReplicaRow row = replicas.quarantine().callOrNull(cell, () -> replicas.row(cell));
            return new Known(cell, row == null ? -1 : row.slot());
        }
    }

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

    /** The partner's seat in one cell, in the state of this generation and slot. */
    public record Seated(Standing standing, long generation, long slot) implements Writable {
        /** It has no seat, or cannot read the row. */
        static final Seated NOT = new Seated(Standing.VOID, 0, 0);

        static Seated read(WireReader in) {
            return new Seated(in.oneOf(Standing.ALL), in.varint(), in.varint());
        }

        @Override
        public void write(WireWriter out) {
            out.varint(Standing.ALL.indexOf(standing)).varint(generation).varint(slot);
        }
    }

    /**
     * Answers for the first {@code compared} cells.
     *
     * @param seats one for each of them, if the asker has claimed a boot or a run
     * @param boots all that the partner knows of their seats, and has synced
     * @param rowless the places of those that the asker has a state of, and the partner has not
     * @param runs all that the partner knows of their anchors, and has synced
     */
    public record Reply(
            int compared,
            List<News> news,
            List<Seated> seats,
            Boots boots,
            FillNews fills,
            List<Integer> rowless,
            List<Run> runs)
            implements Writable {
        public static Reply read(WireReader in) {
            int compared = in.upTo(MAX_CELLS);
            List<News> news = in.list(News::read);
            Fields fields = Fields.readTrailing(in);
            List<Seated> seats = fields.get(SEATS_TAG, list -> list.list(Seated::read));

            List<Integer> rowless = fields.get(ROWLESS_TAG, list -> list.list(place -> place.upTo(MAX_CELLS)));
            return new Reply(
                    compared,
                    news,
                    seats == null ? List.of() : seats,
                    bootsIn(fields),
                    fillsIn(fields),
                    rowless == null ? List.of() : rowless,
                    runsIn(fields));
        }

        /** By cell, its fills with the boots of these two nodes. */
        LongFunction<Boots> livesOf(int one, int other) {
            var usual = new Boots(boots.claims().stream()
                    .filter(claim -> claim.node() == one || claim.node() == other)
                    .toList());
            var filled = new LongMap<Boots>();
            fills.cells().forEach(each -> filled.put(each.cell(), new Boots(usual.claims(), each.fills())));
            return cell -> Objects.requireNonNullElse(filled.get(cell), usual);
        }

        private Reply withoutPledges() {
            List<News> states = news.stream()
                    .filter(each -> each.state() != null)
                    .map(each -> new News(each.cell(), each.state(), null))
                    .toList();
            return new Reply(compared, states, seats, boots, fills, rowless, runs);
        }

        @Override
        public void write(WireWriter out) {
            out.varint(compared).list(news);
            fieldsOf(boots, fills, runs)
                    .with(SEATS_TAG, seats.isEmpty() ? null : list -> list.list(seats))
                    .with(
                            ROWLESS_TAG,
                            rowless.isEmpty() ? null : list -> list.list(rowless, (each, at) -> each.varint(at)))
                    .writeTrailing(out);
        }
    }

    /** For as many of the cells as one request takes. */
    public static SyncRequest ofFirst(List<Known> cells) {
        return new SyncRequest(
                cells.subList(0, Math.min(cells.size(), FEW_CELLS)), Boots.NONE, FillNews.NONE, List.of());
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

    /** The listener hears of each asker's claims, once they are kept. */
    public static void serve(Dispatcher dispatcher, Store store, Replicas replicas, Consumer<Boots> onClaims) {
        dispatcher.serveRefills(METHOD, (request, responder) -> {
            replicas.boots().learn(request.claims);
            request.fills.tell(replicas);
            replicas.lives().runs().learn(request.runs);
            Reply reply = request.answer(store, replicas);
            if ((reply.boots.isEmpty() && reply.runs.isEmpty()) || !replicas.canVote()) {
                responder.answer(new Reply(
                        reply.compared, reply.news, List.of(), Boots.NONE, reply.fills, reply.rowless, List.of()));
            } else {
                store.whenDurable(() -> responder.answer(reply));
            }
            if (!request.claims.isEmpty()) {
                onClaims.accept(request.claims);
            }
        });
    }

    private Reply answer(Store store, Replicas replicas) {
        var found = new ArrayList<News>();
        var seats = new ArrayList<Seated>();
        KnownBoots.Gathering boots = replicas.boots().gather();
        var filled = new ArrayList<FillNews.OfCell>();
        var rowless = new ArrayList<Integer>();
        var anchors = new LinkedHashSet<Run>();
        var size = new WireWriter();
        while (seats.size() < Math.min(cells.size(), MAX_CELLS) && size.size() < MAX_REPLY_BYTES) {
            if (seats.size() % ROWS_FETCHED_TOGETHER == 0) {
                prefetch(replicas, seats.size());
            }
            Known known = cells.get(seats.size());
            Supplier<Seated> compare = () -> {
                ReplicaRow row = replicas.row(known.cell());
                if (row == null) {
                    if (known.slot() >= 0) {
                        rowless.add(seats.size());
                    }
                    return Seated.NOT;
                }
                byte[] pledge = row.slot() < known.slot() ? null : store.get(Table.PLEDGES, known.cell());
                if (row.slot() > known.slot() || pledge != null) {
                    var news = new News(
                            known.cell(),
                            row.slot() > known.slot() ? row.state() : null,
                            pledge == null ? null : Pledge.decode(pledge));
                    size.value(news);
                    found.add(news);
                }
                Fills fillsOfCell = replicas.fills().in(row);
                boots.add(fillsOfCell.withHolders(row.seats()));
                replicas.lives().addRunOfAnchor(row, anchors);
                if (!fillsOfCell.isEmpty()) {
                    filled.add(new FillNews.OfCell(known.cell(), fillsOfCell));
                    size.value(fillsOfCell);
                }
                return new Seated(replicas.standing(row), row.generation(), row.slot());
            };
            seats.add(replicas.quarantine().call(known.cell(), compare, Seated.NOT));
        }
        return new Reply(
                seats.size(),
                found,
                claims.isEmpty() && runs.isEmpty() ? List.of() : seats,
                boots.all(),
                new FillNews(filled),
                rowless,
                List.copyOf(anchors));
    }

    private void prefetch(Replicas replicas, int from) {
        long[] next = new long[Math.min(ROWS_FETCHED_TOGETHER, cells.size() - from)];
        Arrays.setAll(next, i -> cells.get(from + i).cell());
        replicas.prefetch(next, next.length);
    }

    public static SyncRequest read(WireReader in) {
        List<Known> cells = in.list(each -> new Known(each.int64(), each.varint()));
        Fields fields = Fields.readTrailing(in);
        return new SyncRequest(cells, bootsIn(fields), fillsIn(fields), runsIn(fields));
    }

    @Override
    public void write(WireWriter out) {
        out.list(cells, (each, known) -> each.int64(known.cell()).varint(known.slot()));
        fieldsOf(claims, fills, runs).writeTrailing(out);
    }

    private static Fields fieldsOf(Boots boots, FillNews fills, List<Run> runs) {
        return Fields.NONE
                .with(BOOTS_TAG, boots.isEmpty() ? null : boots)
                .with(FILLS_TAG, fills.cells().isEmpty() ? null : fills)
                .with(RUNS_TAG, runs.isEmpty() ? null : list -> list.list(runs));
    }

    private static List<Run> runsIn(Fields fields) {
        return Objects.requireNonNullElse(fields.get(RUNS_TAG, list -> list.list(Run::read)), List.of());
    }

    private static FillNews fillsIn(Fields fields) {
        return Objects.requireNonNullElse(fields.get(FILLS_TAG, FillNews::read), FillNews.NONE);
    }

    private static Boots bootsIn(Fields fields) {
        return Objects.requireNonNullElse(fields.get(BOOTS_TAG, Boots::read), Boots.NONE);
    }
}
