package dev.tidepool.creation;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One try at making a volume's cell: seats from 7 nodes, or as many as answer, and then its first state on them. */
final class NewCell implements Courier.Recipient<Optional<Seat>> {
    /** Each round replaces the nodes that were silent in the one before. */
    private static final int MAX_ROUNDS = 3;

    private final Seeder seeder;
    private final Placer placer;
    private final Plan plan;
    private final Consumer<@Nullable CellState> done;
    private final @Nullable Seat[] granted = new Seat[Seat.PER_CELL];
    private List<Integer> nodes = List.of();
    private int awaited;
    private int rounds;

    /** {@code receipts} keep a request that an earlier volume of the name applied from being applied again. */
    record Plan(
            long cell,
            String name,
            VolumeRecord record,
            Receipts receipts,
            Keys keys,
            Site primary,
            @Nullable Site secondary) {}

    /** {@code done} hears the first state once a majority has synced it, or else null. */
    NewCell(Seeder seeder, Placer placer, Plan plan, Consumer<@Nullable CellState> done) {
        this.seeder = seeder;
        this.placer = placer;
        this.plan = plan;
        this.done = done;
    }

    void start() {
        nodes = placer.place(plan.cell(), plan.primary(), plan.secondary());
        askForSeats();
    }

    /** Whether a full node is among those chosen, as it is when none can replace it. */
    private boolean lacksRoom() {
        return placer.anyFull(nodes);
    }

    private void askForSeats() {
        if (lacksRoom()) {
            done.accept(null);
            return;
        }
        rounds++;
        for (int i = 0; i < granted.length; i++) {
            if (granted[i] == null && !placer.isSilent(nodes.get(i))) {
                awaited++;
                seeder.offer(nodes.get(i), plan.cell(), this);
            }
        }
        if (awaited == 0) {
            install();
        }
    }

    @Override
    @SuppressWarnings("NullableOptional") // Null is a silent node, and empty is a refusal.
    public void heard(int node, @Nullable Optional<Seat> seat) {
        granted[nodes.indexOf(node)] = seat == null ? null : seat.orElse(null);
        if (--awaited > 0) {
            return;
        }
        if (rounds == MAX_ROUNDS) {
            install();
            return;
        }
        List<Integer> before = nodes;
        nodes = placer.replaceUnfit(plan.cell(), plan.primary(), plan.secondary(), before);
        for (int i = 0; i < granted.length; i++) {
            if (!nodes.get(i).equals(before.get(i))) {
                granted[i] = null;
            }
        }
        askForSeats();
    }

    /** A node that gave no seat is named with one of no incarnation. That never votes, and repair replaces it. */
    private void install() {
        var seats = new ArrayList<Seat>(granted.length);
        var seated = new ArrayList<Integer>(granted.length);
        for (int i = 0; i < granted.length; i++) {
            Seat seat = granted[i];
            seats.add(seat == null ? new Seat(nodes.get(i), 0, 0) : seat);
            if (seat != null) {
                seated.add(nodes.get(i));
            }
        }
        if (seated.size() < Seat.MAJORITY || (seated.size() < seats.size() && lacksRoom())) {
            done.accept(null);
            return;
        }

        var first = new CellState(
                plan.cell(),
                0,
                new Membership(0, seats),
                plan.name(),
                plan.record(),
                0,
                false,
                plan.keys(),
                plan.receipts());
        seeder.install(seated, first, synced -> done.accept(synced >= Seat.MAJORITY ? first : null));
    }
}
