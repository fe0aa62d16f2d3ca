package dev.tidepool.creation;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.FenceHold;
import dev.tidepool.catalog.Vacancies;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.BeganIn;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeIdentity;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation.Status;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Creates volumes of one shard: reads their entries, makes cells for the free names, and claims them in one write. */
final class ShardJob {
    /** A name is tried again, with a new cell, if its cell got too few seats. */
    private static final int MAX_SEATLESS_TRIES = 3;

    /** And also if its entry changed meanwhile, as each fence and each clean-up of an earlier cell makes it do. */
    private static final int MAX_TRIES = 16;

    private static final int QUICK_TRIES = 4;
    private static final long FIRST_PAUSE_NS = 25 * Scheduler.MS;

    private static final long NS_PER_US = 1_000;

    private static final String NO_CATALOG = "the catalog did not answer";
    private static final String SHARD_FULL =
            "its catalog shard is full: the cluster was founded for fewer volumes than this";

    private final Workshop shop;
    private final LongSupplier timeoutNs;
    private final Consumer<Boolean> onEnd;
    private final boolean revives;
    private final List<Made> made = new ArrayList<>();

    private List<Order> open;

    private long shardEra;
    private long foldedAgoUs;
    private int building;
    private int tries;
    private int seatlessTries;
    private boolean lackedSeats;

    /** A cell that waits for its name, the version of the name's entry before it was made, and what would win the name. */
    private record Made(
            Order order,
            CellState first,
            long seenVersion,
            @Nullable Amendment burial,
            Amendment claim) {}

    /** A volume whose input is valid, and who hears how it ended. */
    static final class Order {
        final NewVolume volume;
        final long leastEpoch;
        final @Nullable Site primary;
        final @Nullable Site secondary;
        final Request.@Nullable Key key;
        final Requester requester;
        final Consumer<Creation> done;

        /** The cell that had the name, or had it last, when this order first looked. */
        @Nullable
        Long firstSeenCell;

        /** The name's last cell, once it is known not to be the work of another try. A later fence casts no doubt on that. */
        long clearedCell;

        Order(
                NewVolume volume,
                long leastEpoch,
                @Nullable Site primary,
                @Nullable Site secondary,
                Request.@Nullable Key key,
                Requester requester,
                Consumer<Creation> done) {
            this.requester = requester;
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

        boolean isRevival() {
            return !volume.heritage().equals(Heritage.NONE);
        }

        VolumeRecord record(long epoch) {
            return new VolumeRecord(epoch, volume.primary(), volume.secondary());
        }
    }

    /**
     * {@code timeoutNs} gives the time for the next question to the catalog, and at 0 the job begins nothing more.
     * {@code onEnd} hears false if the job failed for want of nodes.
     */
    ShardJob(Workshop shop, List<Order> orders, LongSupplier timeoutNs, Consumer<Boolean> onEnd) {
        this.timeoutNs = timeoutNs;
        this.shop = shop;
        this.open = orders;
        this.onEnd = onEnd;
        this.revives = revives(orders);
    }

    private static boolean revives(List<Order> orders) {
        return !orders.isEmpty() && orders.get(0).isRevival();
    }

    static boolean hasRoomAfter(List<Order> orders) {
        return orders.size() + (revives(orders) ? 1 : 0) < Amend.MAX_AMENDMENTS;
    }

    void run() {
        if (open.isEmpty()) {
            onEnd.accept(true);
        } else if (tries > 0 && shop.placer().isFull()) {
            fail(Creation.FULL.problem());
        } else if (lackedSeats && ++seatlessTries == MAX_SEATLESS_TRIES) {
            fail("a new volume needs " + Seat.PER_CELL + " nodes that answer and take it, and fewer did;"
                    + " or one of its servers has just been barred");
        } else if (++tries > MAX_TRIES) {
            fail("its name kept changing in the catalog");
        } else if (timeoutNs.getAsLong() == 0) {
            fail("its time ran out");
        } else {
            lookUp(open.stream().map(order -> order.volume.name()).toList());
        }
    }

    private void lookUp(List<String> names) {
        shop.catalog().vacancies(names, shop.priority(), timeoutNs.getAsLong(), reply -> {
            Vacancies found = reply.answer();
            shardEra = found == null ? shardEra : found.leastEpoch();
            foldedAgoUs = found == null ? 0 : found.foldedAgoUs();
            build(found == null ? null : found.entries());
        });
    }

    private void fail(String problem) {
        open.forEach(order -> order.done.accept(Creation.without(Status.FAILED, problem)));
        onEnd.accept(false);
    }

    private void build(@Nullable Entries entries) {
        if (entries == null) {
            fail(NO_CATALOG);
            return;
        }
        if (!shop.placer().canPlace()) {
            fail("the cluster has fewer than " + Seat.PER_CELL + " active nodes");
            return;
        }
        if (lackedSeats) {
            lackedSeats = false;
            shop.placer().pardon();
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
        Heritage heritage = order.volume.heritage();
        boolean replaces = entry.names(heritage.replaces());
        if (order.firstSeenCell == null) {
            order.firstSeenCell = entry.cell();
        }
        if (entry.location() != null && !replaces) {
            meetIncumbent(order, entry.location());
            return;
        }
        if (heritage.replaces() != 0 && !replaces) {
            order.done.accept(Creation.without(Status.FAILED, "it has been deleted since it was found lost"));
            return;
        }
        // Only a run that was suspended finds a deletion in its own era: another run has brought the volume back since.
        if (!replaces
                && order.isRevival()
                && entry.epoch() > order.volume.leastEpoch()
                && entry.horizon() >= heritage.horizon()) {
            order.done.accept(Creation.without(Status.FAILED, "it has been deleted since this run began"));
            return;
        }
        if (entry.cell() == order.clearedCell) {
            makeUnlessRefused(order, entry, 0);
        } else if (order.key == null) {
            reuseUnlessLate(order, entry);
        } else if (entry.mayHaveApplied(order.key.stamp())) {
            order.done.accept(Creation.FORGOTTEN);
        } else {
            makeCell(order, entry);
        }
    }

    /** A refusal is recorded before the name is fenced, so one that this misses defeats the claim. */
    private void makeUnlessRefused(Order order, CatalogEntry entry, int spelling) {
        Request.Key key = order.key;
        if (key == null
                || key.stamp() > entry.horizon()
                || spelling == key.spellings().size()) {
            makeCell(order, entry);
            return;
        }
        building++;
        List<String> names = List.of(Creator.refusalName(key.spellings().get(spelling)));
        shop.catalog().lookUp(names, true, shop.priority(), Math.max(1, timeoutNs.getAsLong()), reply -> {
            Entries refusals = reply.answer();
            if (refusals == null) {
                order.done.accept(Creation.without(Status.FAILED, NO_CATALOG));
            } else if (refusals.first().horizon() >= key.stamp()) {
                order.done.accept(Creation.FORGOTTEN);
            } else {
                makeUnlessRefused(order, entry, spelling + 1);
            }
            built();
        });
    }

    /** The claim holds only for this version of the entry, so no delay after this can revive a later volume. */
    private void reuseUnlessLate(Order order, CatalogEntry entry) {
        Requester requester = order.requester;
        if (requester.askedNs().isEmpty()) {
            order.done.accept(Creation.OVERTAKEN);
            return;
        }
        long ageUs = (shop.rpc().scheduler().nowNs() - requester.askedNs().getAsLong()) / NS_PER_US;
        // A folded name looks like a new one, and counts as new for a request that came after every folded deletion.
        if ((entry.isFolded() && ageUs < foldedAgoUs)
                || (Objects.equals(order.firstSeenCell, entry.cell())
                        && requester.mayReuseName().getAsBoolean())) {
            makeCell(order, entry);
        } else {
            order.done.accept(entry.isFolded() ? Creation.OVERTAKEN_BY_FOLD : Creation.OVERTAKEN);
        }
    }

    private void makeCell(Order order, CatalogEntry entry) {
        String name = order.volume.name();
        Heritage heritage = order.volume.heritage();
        boolean replaces = entry.names(heritage.replaces());
        order.clearedCell = entry.cell();
        long epoch = Math.max(Math.max(order.leastEpoch, shardEra), entry.nextEpoch());
        long random = shop.rpc().random().nextLong();
        long cell = replaces
                ? VolumeIdentity.keptFrom(heritage.source(), random)
                : VolumeIdentity.otherThan(entry.cell(), random);
        long horizon = Math.max(entry.horizon(), heritage.horizon());
        // A volume that comes back keeps its earlier epochs, unless the name has been freed since.
        long beganIn = replaces ? 0 : order.isRevival() ? entry.nextEpoch() : epoch;
        var plan = new NewCell.Plan(
                cell,
                name,
                order.record(epoch),
                order.receipts(horizon, epoch),
                BeganIn.raised(order.volume.firstKeys(), beganIn),
                order.primary,
                order.secondary);
        building++;
        var newCell = new NewCell(shop, plan, first -> {
            if (first == null) {
                lackedSeats = true;
                open.add(order);
            } else {
                made.add(
                        replaces
                                ? replacement(order, entry, first)
                                : new Made(order, first, entry.version(), null, claim(order, entry, first)));
            }
            built();
        });
        newCell.start();
    }

    private void meetIncumbent(Order order, Location location) {
        String name = order.volume.name();
        building++;
        shop.incumbents().ask(name, location, shop.priority(), Math.max(1, timeoutNs.getAsLong()), state -> {
            switch (state) {
                case ALIVE -> order.done.accept(Creation.existing(name, location));
                case SILENT -> order.done.accept(Creation.existingUnheard(name, location));
                case DELETED -> open.add(order);
            }
            built();
        });
    }

    /**
     * A revived volume's epoch is 7 bytes longer than the one that it had, and its shard may lack the room. Any epoch
     * above the last volume's will do for {@link CatalogEntry#succeeds}.
     */
    private static Amendment claim(Order order, CatalogEntry entry, CellState first) {
        long epoch = order.isRevival() || entry.epoch() > 0
                ? entry.nextEpoch()
                : first.record().epoch();
        return new Amendment.Claim(first.name(), entry.version(), epoch, first.location());
    }

    /** A backup may hold a later volume of the name than the sealed cell does. The sealed one was deleted, then. */
    private static Made replacement(Order order, CatalogEntry entry, CellState first) {
        String name = first.name();
        if (VolumeIdentity.isSame(entry.cell(), first.cell())) {
            return new Made(
                    order, first, entry.version(), null, new Amendment.Replace(name, entry.cell(), first.location()));
        }
        var burial = new Amendment.Bury(
                name, entry.cell(), entry.epoch() - 1, first.receipts().horizon());
        var claim = new Amendment.Claim(name, entry.version(), entry.epoch(), first.location());
        return new Made(order, first, entry.version(), burial, claim);
    }

    private void built() {
        if (--building > 0) {
            return;
        }
        List<Made> cells = List.copyOf(made);
        made.clear();
        if (!cells.isEmpty() && timeoutNs.getAsLong() > 0) {
            amend(cells, cells.size(), false);
            return;
        }
        for (Made unclaimed : cells) {
            shop.seeder().abandon(unclaimed.first().location());
            open.add(unclaimed.order());
        }
        run();
    }

    /** The last amendments are those for the cells, in order. */
    private List<Amendment> claims(List<Made> cells) {
        var amendments = new ArrayList<Amendment>();
        cells.stream().map(Made::burial).filter(Objects::nonNull).forEach(amendments::add);
        if (revives && shardEra > 0) {
            // It changes nothing, but gives the claims the room that the era takes.
            amendments.add(new Amendment.BeginEra(cells.get(0).first().name(), shardEra));
        }
        cells.forEach(cell -> amendments.add(cell.claim()));
        return amendments;
    }

    /** A shard takes all of a write or none, so claims that find no room go in halves, and only the rest is withdrawn. */
    private void amend(List<Made> left, int count, boolean withdrawing) {
        List<Made> cells = left.subList(0, count);
        List<Amendment> amendments =
                withdrawing ? cells.stream().map(ShardJob::withdrawal).toList() : claims(cells);
        Consumer<CatalogReply<Entries>> heard = reply -> {
            Entries entries = reply.answer();
            if (entries != null && entries.full() && !withdrawing) {
                amend(left, count > 1 ? count / 2 : left.size(), count == 1);
                return;
            }
            int index = amendments.size() - cells.size();
            if (entries != null && tries > 1) {
                holdFences(cells, entries.list().subList(index, amendments.size()));
            }
            for (Made cell : cells) {
                Creation creation = entries == null
                        ? Creation.without(
                                Status.UNKNOWN, withdrawing ? SHARD_FULL : "the catalog did not confirm it in time")
                        : judge(cell, entries.list().get(index++), withdrawing || entries.full());
                if (creation == null) {
                    open.add(cell.order());
                } else {
                    cell.order().done.accept(creation);
                }
            }
            List<Made> rest = left.subList(count, left.size());
            if (rest.isEmpty()) {
                runAfterPause();
            } else {
                amend(rest, Math.min(count, rest.size()), false);
            }
        };
        shop.catalog().claim(amendments, shop.priority(), timeoutNs.getAsLong(), heard);
    }

    /** Fences leave a creation only half a second, so a slower one could lose to every one of them. */
    private void holdFences(List<Made> cells, List<CatalogEntry> entries) {
        for (int i = 0; i < cells.size(); i++) {
            CellState first = cells.get(i).first();
            CatalogEntry entry = entries.get(i);
            if (entry.location() == null
                    && entry.cell() == cells.get(i).order().clearedCell
                    && entry.horizon() > first.receipts().horizon()) {
                new FenceHold(first.name(), entry.cell()).tell(shop.rpc(), shop.roster());
                return;
            }
        }
    }

    /** The clean-up of a cell that lost can defeat the next one, so tries in quick succession could all lose. */
    private void runAfterPause() {
        if (open.isEmpty() || tries < QUICK_TRIES || tries == MAX_TRIES) {
            run();
        } else {
            long pauseNs = RetryPauses.doubledNs(FIRST_PAUSE_NS, tries - QUICK_TRIES, RetryPauses.LONGEST_NS);
            // Half of the time is kept for the next try.
            shop.rpc().scheduler().after(Math.min(pauseNs, timeoutNs.getAsLong() / 2), this::run);
        }
    }

    /** A refusal for want of room leaves a claim valid, so a late copy of it could yet win the name. */
    private static Amendment withdrawal(Made cell) {
        return new Amendment.Disown(cell.first().name(), cell.first().cell());
    }

    /** Null if the claim is lost for good, the name is still free and the shard may have room. */
    private @Nullable Creation judge(Made cell, CatalogEntry entry, boolean full) {
        CellState first = cell.first();
        if (entry.cell() == first.cell()) {
            return new Creation(Status.CREATED, new Route(first.name(), first.location(), first.record()), "");
        }
        boolean lost = entry.version() > cell.seenVersion();
        if (lost) {
            shop.seeder().abandon(first.location());
        }
        if (entry.version() > cell.seenVersion() + 1
                && entry.epoch() > first.record().epoch()) {
            return Creation.without(Status.UNKNOWN, "the name may have been created and deleted meanwhile");
        }
        if (entry.location() != null
                && !(full && entry.names(cell.order().volume.heritage().replaces()))) {
            return Creation.existing(first.name(), entry.location());
        }
        return full ? Creation.without(lost ? Status.FAILED : Status.UNKNOWN, SHARD_FULL) : null;
    }
}
