package dev.tidepool.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.testing.SimScheduler;
import dev.tidepool.testing.SimStorage;
import dev.tidepool.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowIndexTest {
    private static final int SELF = 1;
    private static final int NODES = 40;
    private static final int SERVERS = 300;

    private final Random random = new Random(1);
    private final Store store = new SimStorage(1, SELF, new SplittableRandom(1)).open(new SimScheduler());
    private final Replicas replicas = new Replicas(SELF, store);
    private final Map<Long, CellState> states = new HashMap<>();
    private final List<Long> cells = new ArrayList<>();

    @Test
    void selectionsFollowEveryChangeAndAStartBuildsTheSame() {
        IntStream.range(0, 30_000).forEach(i -> changeSomething());

        for (Replicas each : List.of(replicas, new Replicas(SELF, store))) {
            for (int node = 2; node <= NODES; node++) {
                int partner = node;
                List<Long> naming = cellsWhere(state -> state.membership().seatOf(partner) != null);
                assertThat(visited(each, each.index().select().naming(node))).hasSameElementsAs(naming);
                assertThat(each.index().countNaming(node)).isEqualTo(naming.size());
            }
            List<Long> ofServer = cellsWhere(state -> state.record().hasCopyOn("s7"));
            assertThat(visited(each, each.index().select().ofServer(Bytes.utf8("s7"))))
                    .containsAll(ofServer)
                    .hasSizeLessThan(4 * ofServer.size());
            assertThat(visited(each, each.index().select().of(RowIndex.Kind.ONE_COPY)))
                    .hasSameElementsAs(cellsWhere(state -> state.record().secondary() == null));
            assertThat(each.index().holders())
                    .hasSameElementsAs(states.values().stream()
                            .flatMap(state -> state.membership().seats().stream())
                            .distinct()
                            .toList());
        }
    }

    @Test
    void aRowThatCannotBeReadIsInEverySelection() {
        IntStream.range(0, 100).forEach(i -> changeSomething());
        store.put(Table.REPLICAS, 5, new byte[] {0, 1, 7});
        var restarted = new Replicas(SELF, store);

        assertThat(visited(restarted, restarted.index().select().naming(NODES + 1)))
                .containsExactly(5L);
    }

    /** The view is a set of nodes, and the sum is of the seats on them. */
    @Test
    void aSumStaysExactThoughRowsChangeAmidItsPasses() {
        long[] seats = {0};
        var sum = new RowSum<List<Integer>>(
                replicas,
                store,
                (row, fills, view, weight) -> seats[0] += weight * seatsOn(view, row.seats()),
                ReplicaRow::hasSeatsOf);
        var slices = new ArrayDeque<IntConsumer>();
        List<Integer> view = List.of();
        for (int round = 0; round < 30; round++) {
            List<Integer> next = List.of(2 + random.nextInt(NODES - 1), 2 + random.nextInt(NODES - 1));
            sum.pass(
                    next,
                    replicas.index().select().naming(view).naming(next),
                    slices::add,
                    (cell, row) -> {},
                    () -> {});
            while (!slices.isEmpty()) {
                IntStream.range(0, 40).forEach(i -> changeSomething());
                slices.remove().accept(20);
            }
            view = next;
            assertThat(seats[0])
                    .isEqualTo(states.values().stream()
                            .mapToLong(state -> seatsOn(next, state.membership().seats()))
                            .sum());
        }
        assertThat(seats[0]).isGreaterThan(100);
    }

    private static long seatsOn(List<Integer> nodes, List<Seat> seats) {
        return seats.stream().filter(seat -> nodes.contains(seat.node())).count();
    }

    private void changeSomething() {
        int choice = cells.size() < 10 ? 0 : random.nextInt(10);
        if (choice < 3) {
            cells.add(random.nextLong());
            write(cells.get(cells.size() - 1), true);
        } else if (choice < 9) {
            write(cells.get(random.nextInt(cells.size())), choice < 6);
        } else {
            long cell = cells.remove(random.nextInt(cells.size()));
            states.remove(cell);
            replicas.drop(cell);
        }
    }

    private void write(long cell, boolean reseats) {
        CellState old = states.get(cell);
        long step = old == null ? 1 : old.slot() + 1;
        Membership seats = reseats || old == null ? drawSeats(step) : old.membership();
        String secondary = random.nextInt(5) == 0 ? null : "t" + random.nextInt(SERVERS);
        var record = new VolumeRecord(step, "s" + random.nextInt(SERVERS), secondary);
        var state = new CellState(cell, step, seats, "v" + cell, record, 0, false, Keys.NONE, Receipts.NONE);
        states.put(cell, state);
        replicas.put(cell, Replica.NOTHING, new Replica(List.of(new Replica.Grant(1, 0, 0)), state));
    }

    private Membership drawSeats(long generation) {
        var seats = new ArrayList<>(List.of(new Seat(SELF, 1, 0)));
        random.ints(2, NODES + 1)
                .distinct()
                .limit(Seat.PER_CELL - 1)
                .forEach(node -> seats.add(new Seat(node, 1 + random.nextInt(2), 0)));
        Collections.shuffle(seats, random);
        return new Membership(generation, seats);
    }

    private List<Long> cellsWhere(Predicate<CellState> test) {
        return states.values().stream().filter(test).map(CellState::cell).toList();
    }

    private static List<Long> visited(Replicas of, Selection selection) {
        var seen = new ArrayList<Long>();
        long cursor = 0;
        do {
            cursor = of.scan(selection, cursor, 16, (cell, row) -> seen.add(cell));
        } while (cursor != 0);
        assertThat(seen).doesNotHaveDuplicates();
        return seen;
    }
}
