package dev.tidepool.creation;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.limits.Shortages;
import dev.tidepool.roster.Protocol;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.Bytes;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One try at making a volume's cell: seats from 7 nodes, and then its first state on all of them. With fewer, the loss
 * of 3 disks could end it. See journal/seven-seats.md.
 */
final class NewCell implements Courier.Recipient<Optional<Seat>> {
    /** Each round replaces the nodes that were silent in the one before. */
    private static final int MAX_ROUNDS = 10;
    /** A creator that has no majority by then is probably cut off from the volume's racks. */
    private static final int ROUNDS_FOR_MAJORITY = 3;

    private final Seeder seeder;
    private final Placer placer;
    private final Shortages shortages;
    private final boolean anchors;
    private final long startNs;
    private final Plan plan;
    private final Consumer<@Nullable CellState> done;
    private final @Nullable Seat[] granted = new Seat[Seat.PER_CELL];
    private final Set<Integer> unhelpful = new HashSet<>();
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
            @Nullable Site primary,
            @Nullable Site secondary) {}

    /** {@code done} hears the first state once every member has synced it, or else null. */
    NewCell(Workshop shop, Plan plan, Consumer<@Nullable CellState> done) {
        this.seeder = shop.seeder();
        this.placer = shop.placer();
        this.shortages = shop.rpc().shortages();
        this.startNs = shop.rpc().scheduler().nowNs();
        this.anchors = shop.roster().protocol() >= Protocol.V7;
        this.plan = plan;
        this.done = done;
    }

    void start() {
        nodes = placer.place(plan.cell(), plan.primary(), plan.secondary());
        askForSeats();
    }

    private void askForSeats() {
        // An unfit node is among those chosen only if none can replace it.
        if (!nodes.stream().allMatch(this::mayBeFit)) {
            done.accept(null);
            return;
        }
        // Those that were full go first, so that a creation which they refuse leaves no rows on the others.
        // That counts as no round, or many that are still full would hide the few that have room again.
        offerTo(node -> !placer.isFit(node));
        if (awaited == 0) {
            rounds++;
            offerTo(node -> true);
        }
    }

    private void offerTo(IntPredicate asked) {
        for (int i = 0; i < granted.length; i++) {
            if (granted[i] == null && asked.test(nodes.get(i))) {
                awaited++;
                seeder.offer(nodes.get(i), plan.cell(), this);
            }
        }
    }

    private boolean mayBeFit(int node) {
        return placer.mayBeFit(node, startNs) && (placer.isFit(node) || !unhelpful.contains(node));
    }

    @Override
    @SuppressWarnings("NullableOptional") // Null is a silent node, and empty is a refusal.
    public void heard(int node, @Nullable Optional<Seat> seat) {
        granted[nodes.indexOf(node)] = seat == null ? null : seat.orElse(null);
        if (seat != null && seat.isEmpty() && placer.isFit(node)) {
            placer.avoid(node); // It has room, so it may have begun to drain since the roster was fetched.
        }
        if (seat != null && seat.isPresent()) {
            shortages.forgetUpTo(node, startNs);
        } else {
            unhelpful.add(node);
        }
        if (--awaited > 0) {
            return;
        }
        List<Seat> seats = Arrays.stream(granted).filter(Objects::nonNull).toList();
        if (seats.size() == Seat.PER_CELL && nodes.stream().allMatch(placer::isFit)) {
            install(seats);
            return;
        }
        if (rounds >= (seats.size() < Seat.MAJORITY ? ROUNDS_FOR_MAJORITY : MAX_ROUNDS)) {
            done.accept(null);
            return;
        }
        List<Integer> before = nodes;
        nodes = placer.replaceUnfit(plan.cell(), plan.primary(), plan.secondary(), before, placer::isFit);
        nodes = placer.replaceUnfit(plan.cell(), plan.primary(), plan.secondary(), nodes, this::mayBeFit);
        for (int i = 0; i < granted.length; i++) {
            if (!nodes.get(i).equals(before.get(i))) {
                granted[i] = null;
            }
        }
        askForSeats();
    }

    private void install(List<Seat> seats) {
        var first = new CellState(
                plan.cell(),
                0,
                new Membership(0, seats),
                plan.name(),
                plan.record(),
                0,
                false,
                plan.keys(),
                plan.receipts(),
                anchors ? 0 : CellState.NOT_ANCHORED,
                Bytes.EMPTY);
        seeder.install(first, (answered, synced) -> {
            if (synced < Seat.PER_CELL) {
                seeder.abandon(first.location());
            }
            done.accept(synced == Seat.PER_CELL ? first : null);
        });
    }
}
