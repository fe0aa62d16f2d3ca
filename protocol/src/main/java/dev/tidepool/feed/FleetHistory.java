package dev.tidepool.feed;

import dev.tidepool.cell.RecordNote;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Request;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds the changes of all records in a period that ends now, from the notes that nodes still have. It runs once. */
public final class FleetHistory {

    /** Members learn of a change up to half a minute after their votes, which date it. */
    private static final long MARGIN_MS = 60_000;

    private static final long LONGEST_NS = 10 * Scheduler.MINUTE;

    private final Inventory inventory;
    private final NoteQuery query;
    private final long ageMs;
    private final LongMap<CellPast> cells = new LongMap<>();
    private final Map<String, String> servers = new HashMap<>();
    private final Map<Integer, Long> keptMs = new HashMap<>();

    /**
     * A granted change.
     *
     * @param timeMs by nodes' clocks, of the first vote; or, unless {@code timeExact}, a time by which it had been made
     * @param was null for a creation
     * @param record null for a deletion
     * @param latest the volume's last known record, or null if it has been deleted
     */
    public record Change(
            long timeMs,
            boolean timeExact,
            String volume,
            RecordNote.Kind kind,
            @Nullable VolumeRecord was,
            @Nullable VolumeRecord record,
            @Nullable VolumeRecord latest) {}

    /**
     * All that the nodes could tell.
     *
     * @param changes the oldest first. Some are from just before the period
     * @param unread the volumes that may have changed again, and do not answer
     * @param completeMs for how long back no change is missing, at most the period
     */
    public record Found(List<Change> changes, List<String> unread, Set<Integer> silentNodes, long completeMs) {}

    /** With {@code oneIn} at 0 it finds all changes. Otherwise it looks at one volume in so many, and leaves out creations. */
    public FleetHistory(Inventory inventory, long ageMs, String prefix, int oneIn) {
        this.inventory = inventory;
        this.ageMs = ageMs;
        query = new NoteQuery(Position.NONE, ageMs + MARGIN_MS, prefix, oneIn, NoteQuery.MOST_NOTES);
    }

    /** The inventory must know the nodes. {@code done} runs once, later. */
    public void find(Consumer<Found> done) {
        new NotePull(inventory.rpc(), new TreeSet<>(), LONGEST_NS, this::take, silent -> read(silent, done))
                .start(inventory.nodes(), node -> query);
    }

    private boolean take(int node, NoteQuery.Page page) {
        if (page.skips()) {
            keptMs.merge(node, page.keptMs(), (first, again) -> 0L); // It has lost notes while they were read.
        }
        for (RecordNote note : page.notes()) {
            if (note.kind() == RecordNote.Kind.CLAIM) {
                continue;
            }
            CellPast past = cells.get(note.cell());
            if (past == null) {
                past = new CellPast(note.volume(), note.cell(), this::shared);
                cells.put(note.cell(), past);
            }
            past.add(note, page.zeroMs() + note.atMs());
        }
        return true;
    }

    /** A zone's death has millions of records, and they name a few thousand servers. */
    private VolumeRecord shared(VolumeRecord record) {
        String secondary = record.secondary();
        return new VolumeRecord(
                record.epoch(),
                servers.computeIfAbsent(record.primary(), same -> same),
                secondary == null ? null : servers.computeIfAbsent(secondary, same -> same));
    }

    private void read(Set<Integer> silent, Consumer<Found> done) {
        var unread = new ArrayList<String>();
        var request = new Request(Transaction.READ, Priority.CLIENT, Timeouts.SLOW_NS);
        BiConsumer<CellPast, Runnable> read =
                (past, then) -> inventory.volumes().submit(past.volume, request, outcome -> {
                    if (!past.take(outcome)) {
                        unread.add(past.volume);
                    }
                    then.run();
                });
        List<CellPast> open =
                cells.values().stream().filter(CellPast::needsRead).toList();
        BoundedWork.over(
                open,
                Inquiry.READS_AT_ONCE,
                read,
                () -> judge(silent, completeMs -> {
                    var changes = new ArrayList<Change>();
                    cells.values().forEach(past -> past.addChangesTo(changes));
                    changes.sort(Comparator.comparingLong(Change::timeMs).thenComparing(Change::volume));
                    done.accept(new Found(changes, unread, silent, completeMs));
                }));
    }

    /** Each change has four voters, so three nodes may lack any notes. More may if they are a majority of no cell. */
    private void judge(Set<Integer> silent, LongConsumer done) {
        silent.forEach(node -> keptMs.put(node, 0L));
        keptMs.values().removeIf(ms -> ms >= ageMs);
        List<Long> shortest = keptMs.values().stream().sorted().toList();
        if (shortest.size() < Seat.MAJORITY) {
            done.accept(ageMs);
            return;
        }
        long surelyMs = shortest.get(Seat.MAJORITY - 1);
        Runnable sinceOnlyTheSilentLack =
                () -> ifSpared(silent, () -> done.accept(shortest.get(silent.size())), () -> done.accept(surelyMs));
        ifSpared(
                keptMs.keySet(),
                () -> done.accept(ageMs),
                silent.size() >= Seat.MAJORITY && silent.size() < shortest.size()
                        ? sinceOnlyTheSilentLack
                        : () -> done.accept(surelyMs));
    }

    private void ifSpared(Set<Integer> nodes, Runnable then, Runnable otherwise) {
        if (nodes.size() > inventory.nodes().size() - Seat.MAJORITY) {
            otherwise.run();
        } else {
            inventory.canDoWithout(nodes, query.prefix(), doubtful -> {}, holds -> (holds ? then : otherwise).run());
        }
    }
}
