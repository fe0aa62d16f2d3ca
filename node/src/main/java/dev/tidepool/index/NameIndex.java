package dev.tidepool.index;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.NamedCells;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the catalog about each of a node's cells once, in the background, and saves those that it names. */
public final class NameIndex implements Replicas.Listener {
    private static final int NAMES_PER_LOOK_UP = 64;

    /** Several, so that a silent shard does not hold the others up. */
    private static final int MAX_LOOK_UPS = 4;

    /** A creator claims the name just after its cell's members have the state. The wait doubles with each try. */
    private static final long CLAIM_NS = 200 * Scheduler.MS;

    private static final int MAX_DOUBLINGS = 7;

    private final Store store;
    private final Replicas replicas;
    private final RosterView roster;
    private final CatalogClient catalog;
    private final Scheduler scheduler;
    private final PassPace pace;
    private final Consumer<Runnable> whenSettled;
    private final NamedCells saved;
    private final CellsByName named = new CellsByName();
    private final Map<Integer, List<Unconfirmed>> byShard = new LinkedHashMap<>();

    /** The cells that repair has brought. Their other members know their names, so they can wait for its end. */
    private final List<Unconfirmed> joined = new ArrayList<>(0);

    private boolean scanning = true;
    private boolean unsaved;
    private int lookUps;

    private record Unconfirmed(long cell, int tries) {}

    public NameIndex(
            Store store,
            Replicas replicas,
            RosterView roster,
            CatalogClient catalog,
            Scheduler scheduler,
            PassPace pace,
            Consumer<Runnable> whenSettled) {
        this.whenSettled = whenSettled;
        this.store = store;
        this.replicas = replicas;
        this.roster = roster;
        this.catalog = catalog;
        this.scheduler = scheduler;
        this.pace = pace;
        replicas.listen(this);
        saved = new NamedCells(store);
        saved.load().forEach(this::recall); // At once, as a node that starts behind a cut may never settle.
    }

    private boolean recall(long cell) {
        Integer hash = saved.nameHashOf(cell);
        if (hash != null) {
            named.add(hash, cell);
        }
        return hash != null;
    }

    /** Where a cell is that has had this name. Like any cached location, it may be stale. */
    public @Nullable Location find(String name) {
        for (long cell : named.candidates(name)) {
            CellState state = replicas.state(cell);
            if (state != null && state.name().equals(name) && isInUse(state)) {
                return state.location();
            }
        }
        return null;
    }

    public int size() {
        return named.size();
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState state = after.state();
        if (before.state() != null || state == null) {
            return;
        }
        var unconfirmed = new Unconfirmed(state.cell(), 0);
        if (!before.grants().isEmpty()) {
            confirmLater(List.of(unconfirmed)); // Only a creation's seat comes before its state.
            return;
        }
        joined.add(unconfirmed);
        if (joined.size() == 1) {
            scheduler.after(CLAIM_NS, () -> whenSettled.accept(this::confirmJoined));
        }
    }

    private void confirmJoined() {
        pace.whenDue(most -> {
            List<Unconfirmed> slice = joined.subList(Math.max(0, joined.size() - most), joined.size());
            slice.forEach(this::enqueue);
            slice.clear();
            if (joined.isEmpty()) {
                askMore();
            } else {
                confirmJoined();
            }
        });
    }

    @Override
    public void dropped(long cell, Replica before) {
        CellState state = before.state();
        if (state != null) {
            named.remove(state.name(), cell);
        }
        saved.remove(cell);
    }

    /** Begins its work. Nothing is asked until the end of the scan, so that each shard is asked about all its cells at once. */
    public void scan() {
        if (Shards.count(roster) == 0) {
            scheduler.after(CLAIM_NS, this::scan);
            return;
        }
        replicas.pass(pace, (cell, row) -> enqueue(new Unconfirmed(cell, 0)), () -> {
            scanning = false;
            askMore();
        });
    }

    private void confirmLater(List<Unconfirmed> cells) {
        scheduler.after(CLAIM_NS << Math.min(cells.get(0).tries(), MAX_DOUBLINGS), () -> {
            cells.forEach(this::enqueue);
            scheduler.soon(this::askMore);
        });
    }

    /** While the roster has no catalog the scan has not begun, and it will find the cell. */
    private void enqueue(Unconfirmed each) {
        CellState state = replicas.state(each.cell());
        int shards = Shards.count(roster);
        if (!recall(each.cell()) && state != null && isInUse(state) && shards > 0) {
            byShard.computeIfAbsent(Shards.keyOf(state.name()) % shards, shard -> new ArrayList<>())
                    .add(each);
        }
    }

    private void askMore() {
        while (!scanning && lookUps < MAX_LOOK_UPS && !byShard.isEmpty()) {
            Map.Entry<Integer, List<Unconfirmed>> shard =
                    byShard.entrySet().iterator().next();
            List<Unconfirmed> waiting = shard.getValue();
            List<Unconfirmed> batch = waiting.subList(Math.max(0, waiting.size() - NAMES_PER_LOOK_UP), waiting.size());
            ask(batch);
            batch.clear();
            if (waiting.isEmpty()) {
                byShard.remove(shard.getKey());
            }
        }
    }

    private void ask(List<Unconfirmed> batch) {
        var asked = new ArrayList<Unconfirmed>();
        var names = new ArrayList<String>();
        for (Unconfirmed each : batch) {
            CellState state = replicas.state(each.cell());
            if (state != null) {
                asked.add(each);
                names.add(state.name());
            }
        }
        if (asked.isEmpty()) {
            return;
        }
        lookUps++;
        catalog.lookUp(names, false, Priority.BACKGROUND, Timeouts.SHORT_NS, reply -> {
            take(asked, names, reply.answer());
            scheduler.after(Pauses.BACKGROUND_SLICE_NS, () -> {
                lookUps--;
                askMore();
            });
        });
    }

    private void take(List<Unconfirmed> asked, List<String> names, @Nullable Entries entries) {
        var again = new LinkedHashMap<Integer, List<Unconfirmed>>();
        for (int i = 0; i < asked.size(); i++) {
            Unconfirmed each = asked.get(i);
            if (entries == null || !entries.list().get(i).names(each.cell())) {
                if (entries != null && each.tries() + 1 >= MAX_DOUBLINGS) {
                    replicas.leftovers().doubt(each.cell()); // Its creator has had 25 s.
                }
                again.computeIfAbsent(each.tries(), tries -> new ArrayList<>())
                        .add(new Unconfirmed(each.cell(), each.tries() + 1));
            } else if (store.get(Table.REPLICAS, each.cell()) != null) {
                replicas.leftovers().takeBack(each.cell());
                remember(CellsByName.hashOf(names.get(i)), each.cell());
            }
        }
        again.values().forEach(this::confirmLater);
    }

    private void remember(int hash, long cell) {
        named.add(hash, cell);
        if (canSave()) {
            saved.save(cell, hash);
        } else if (!unsaved) {
            unsaved = true;
            scanOnceAbleToSave();
        }
    }

    private boolean canSave() {
        return replicas.maySaveNames(roster.protocol());
    }

    private void scanOnceAbleToSave() {
        if (canSave() && !scanning) {
            unsaved = false;
            scanning = true;
            scan();
        } else {
            scheduler.after(Pauses.CHORE_RETRY_NS, this::scanOnceAbleToSave);
        }
    }

    private static boolean isInUse(CellState state) {
        return !state.isSystem() && !state.deleted() && !state.membership().isSealed();
    }
}
