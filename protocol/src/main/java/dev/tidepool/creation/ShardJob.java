package dev.tidepool.creation;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation.Status;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.roster.Protocol;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates volumes of one shard: reads their entries, makes cells for the free names, and claims them in one write. */
final class ShardJob {
    /** A name is tried again, with a new cell, if its cell got too few seats or its entry changed meanwhile. */
    private static final int MAX_TRIES = 3;

    private final Workshop shop;
    private final Consumer<Boolean> onEnd;
    private final List<Made> made = new ArrayList<>();
    private final List<Amendment> claims = new ArrayList<>();

    /** They go before the claims, in the same write, so a name that changes cells is never free. */
    private final List<Amendment> burials = new ArrayList<>();

    private List<Order> open;
    private int building;
    private int tries;

    /** A cell that waits for its name, and the version of the name's entry before it was made. */
    private record Made(Order order, CellState first, long seenVersion) {}

    /** A volume whose input is valid, and who hears how it ended. */
    static final class Order {
        final NewVolume volume;
        final long leastEpoch;
        final @Nullable Site primary;
        final @Nullable Site secondary;
        final Request.@Nullable Key key;
        final Consumer<Creation> done;

        /** The name's last cell, once it is known not to have seen the key. A later fence casts no doubt on that. */
        long clearedCell;

        Order(
                NewVolume volume,
                long leastEpoch,
                @Nullable Site primary,
                @Nullable Site secondary,
                Request.@Nullable Key key,
                Consumer<Creation> done) {
            this.key = key;
            this.volume = volume;
            this.leastEpoch = leastEpoch;
            this.primary = primary;
            this.secondary = secondary;
            this.done = done;
        }

        /** The creation's own receipt puts its stamp under the horizon that the volume leaves when it is deleted. */
        Receipts receipts(long horizon, long epoch) {
            var created = new Result(Verdict.OK, record(epoch), List.of());
            return new Receipts(
                    horizon, key == null ? List.of() : List.of(new Receipts.Receipt(key.id(), key.stamp(), created)));
        }

        VolumeRecord record(long epoch) {
            return new VolumeRecord(epoch, volume.primary(), volume.secondary());
        }
    }

    /** {@code onEnd} hears false if the job failed for want of nodes. */
    ShardJob(Workshop shop, List<Order> orders, Consumer<Boolean> onEnd) {
        this.shop = shop;
        this.open = orders;
        this.onEnd = onEnd;
    }

    void run() {
        if (open.isEmpty()) {
            onEnd.accept(true);
        } else if (tries > 0 && shop.placer().isFull()) {
            fail(Creation.FULL.problem());
        } else if (++tries > MAX_TRIES) {
            fail("a new volume needs " + Seat.PER_CELL + " nodes that answer and take it, and fewer did;"
                    + " or one of its servers has just been barred, or its name kept changing hands");
        } else {
            List<String> names = open.stream().map(order -> order.volume.name()).toList();
            shop.catalog().lookUp(names, true, shop.priority(), shop.timeoutNs(), reply -> build(reply.answer()));
        }
    }

    private void fail(String problem) {
        open.forEach(order -> order.done.accept(Creation.without(Status.FAILED, problem)));
        onEnd.accept(false);
    }

    private void build(@Nullable Entries entries) {
        if (entries == null) {
            fail("the catalog did not answer");
            return;
        }
        if (!shop.placer().canPlace()) {
            fail("the cluster has fewer than " + Seat.PER_CELL + " active nodes");
            return;
        }
        if (tries > 1) {
            shop.placer().pardonAll();
        }
        List<Order> orders = open;
        open = new ArrayList<>();
        building = 1;
        for (int i = 0; i < orders.size(); i++) {
            build(orders.get(i), entries.list().get(i));
        }
        built();
    }

    private void build(Order order, CatalogEntry entry) {
        String name = order.volume.name();
        Heritage heritage = order.volume.heritage();
        boolean replaces = entry.names(heritage.replaces());
        if (entry.location() != null && !replaces) {
            order.done.accept(Creation.existing(name, entry.location()));
            return;
        }
        if (heritage.replaces() != 0 && entry.cell() != heritage.replaces()) {
            order.done.accept(Creation.without(Status.FAILED, "it was recovered by another run, and deleted since"));
            return;
        }
        if (order.key != null && entry.cell() != order.clearedCell && entry.mayHaveApplied(order.key.stamp())) {
            order.done.accept(Creation.FORGOTTEN);
            return;
        }
        order.clearedCell = entry.cell();
        long epoch = Math.max(order.leastEpoch, entry.nextEpoch());
        long cell = shop.rpc().random().nextLong();
        long horizon = Math.max(entry.horizon(), heritage.horizon());
        var plan = new NewCell.Plan(
                cell,
                name,
                order.record(epoch),
                order.receipts(horizon, epoch),
                heritage.keys(),
                order.primary,
                order.secondary);
        building++;
        var newCell = new NewCell(shop.seeder(), shop.placer(), plan, first -> {
            if (first == null) {
                open.add(order);
            } else {
                made.add(new Made(order, first, entry.version()));
                claims.add(replaces ? replacement(entry, first) : claim(order, entry, first));
            }
            built();
        });
        newCell.start();
    }

    /** A revived volume's epoch is 7 bytes longer than the one that it had, and its shard may lack the room. */
    private static Amendment claim(Order order, CatalogEntry entry, CellState first) {
        boolean revived = !order.volume.heritage().equals(Heritage.NONE);
        long epoch = revived ? entry.nextEpoch() : first.record().epoch();
        return new Amendment.Claim(first.name(), entry.version(), epoch, first.location());
    }

    private Amendment replacement(CatalogEntry entry, CellState first) {
        if (shop.roster().protocol() >= Protocol.V4) {
            return new Amendment.Replace(first.name(), entry.cell(), first.location());
        }
        burials.add(new Amendment.Bury(
                first.name(), entry.cell(), entry.epoch() - 1, first.receipts().horizon()));
        return new Amendment.Claim(first.name(), entry.version(), entry.epoch(), first.location());
    }

    private void built() {
        if (--building > 0) {
            return;
        }
        if (claims.isEmpty()) {
            run();
            return;
        }
        var amendments = new ArrayList<>(burials);
        amendments.addAll(claims);
        shop.catalog().amend(amendments, shop.priority(), shop.timeoutNs(), reply -> {
            for (int i = 0; i < made.size(); i++) {
                Creation creation = judge(made.get(i), reply, burials.size() + i);
                if (creation == null) {
                    open.add(made.get(i).order());
                } else {
                    made.get(i).order().done.accept(creation);
                }
            }
            made.clear();
            claims.clear();
            burials.clear();
            run();
        });
    }

    /** Null if the claim is lost for good and the name is still free. */
    private @Nullable Creation judge(Made cell, CatalogReply<Entries> reply, int index) {
        Entries entries = reply.answer();
        if (entries == null) {
            return Creation.without(Status.UNKNOWN, "the catalog did not confirm it in time");
        }
        CatalogEntry entry = entries.list().get(index);
        CellState first = cell.first();
        if (entry.cell() == first.cell()) {
            return new Creation(Status.CREATED, new Route(first.name(), first.location(), first.record()), "");
        }
        long replaces = cell.order().volume.heritage().replaces();
        if (entry.version() > cell.seenVersion()) {
            shop.seeder().abandon(first.location());
        }
        if (entry.version() > cell.seenVersion() + 1
                && entry.epoch() > first.record().epoch()) {
            return Creation.without(Status.UNKNOWN, "the name was deleted and created again meanwhile");
        }
        if (entry.location() != null && !(entries.full() && entry.names(replaces))) {
            return Creation.existing(first.name(), entry.location());
        }
        if (!entries.full()) {
            return null;
        }
        // A refusal for want of room leaves the claim valid, so a copy that another member holds may yet find room.
        return Creation.without(
                reply.effort().attempts() == 0 ? Status.FAILED : Status.UNKNOWN,
                "its catalog shard is full: the cluster was founded for fewer volumes than this");
    }
}
