package dev.tidepool.creation;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one shard's cell, or finishes making it. A first state is not decided by consensus, so rival founders must not
 * build two whose quorums miss each other. Each collects the seats until two rounds agree, which shows a moment when all
 * seven were held and no node had a state. A rival that saw an earlier moment can differ only in seats that were wiped
 * by then, so its quorums are quorums here too, and the first change of seats makes the two states one.
 */
final class NewShard implements Courier.Recipient<Optional<Seat>> {
    /** Two, and a third if a node was wiped between them. */
    private static final int MAX_ROUNDS = 3;

    /** A system cell has no copies, but every cell has a record. */
    private static final VolumeRecord NO_COPIES = new VolumeRecord(1, "", null);

    private final Rpc rpc;
    private final Seeder seeder;
    private final Plan plan;
    private final List<Integer> nodes;
    private final Consumer<@Nullable Location> done;
    private final Map<Integer, Seat> seats = new HashMap<>();
    private final List<Integer> holders = new ArrayList<>();
    private Map<Integer, Seat> seatsOfLastRound = Map.of();
    private int heard;
    private int rounds;

    record Plan(int shard, long cell, long generation, Keys entries) {}

    /** {@code done} hears null unless every member that still has its seat has synced the state. */
    NewShard(Rpc rpc, Seeder seeder, Plan plan, List<Integer> nodes, Consumer<@Nullable Location> done) {
        this.rpc = rpc;
        this.seeder = seeder;
        this.plan = plan;
        this.nodes = nodes;
        this.done = done;
    }

    void start() {
        rounds++;
        heard = 0;
        seatsOfLastRound = Map.copyOf(seats);
        seats.clear();
        nodes.forEach(node -> seeder.offer(node, plan.cell(), this));
    }

    @Override
    @SuppressWarnings("NullableOptional") // Null is a silent node, and empty is a refusal.
    public void heard(int node, @Nullable Optional<Seat> seat) {
        if (seat != null) {
            seat.ifPresentOrElse(granted -> seats.put(node, granted), () -> holders.add(node));
        }
        if (++heard < nodes.size()) {
            return;
        }
        if (!holders.isEmpty()) {
            var query = new Prepare(plan.cell(), -1, Ballot.NONE, 0, null, null);
            rpc.ask(holders, Consensus.PREPARE, Priority.CLIENT, query, Timeouts.SLOW_NS, status -> {
                install(status == null ? null : status.state());
            });
        } else if (seats.size() == nodes.size() && !seats.equals(seatsOfLastRound) && rounds < MAX_ROUNDS) {
            start();
        } else if (seats.size() == nodes.size() && seats.equals(seatsOfLastRound)) {
            var members = new Membership(
                    plan.generation(), nodes.stream().map(seats::get).toList());
            String name = Shards.cellName(plan.shard());
            install(new CellState(plan.cell(), 0, members, name, NO_COPIES, 0, false, plan.entries(), Receipts.NONE));
        } else {
            done.accept(null); // The silent node may hold a state already.
        }
    }

    /** A cell that an earlier run began may have lost disks since, which is for repair to mend. */
    private void install(@Nullable CellState state) {
        if (state == null) {
            done.accept(null);
        } else {
            int needed = holders.isEmpty() ? Seat.PER_CELL : Seat.MAJORITY;
            seeder.install(
                    state,
                    (answered, synced) ->
                            done.accept(answered == Seat.PER_CELL && synced >= needed ? state.location() : null));
        }
    }
}
