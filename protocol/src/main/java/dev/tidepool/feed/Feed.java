package dev.tidepool.feed;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.VolumeQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Gives the changed records of the whole fleet in pages, for a party with the cluster key and any number of readers. */
public final class Feed {

    /** A reader that is forgotten goes on from its bookmark, and only sees more records twice. */
    public static final int MOST_READERS = 16;

    /** A change that is under way at the first page, and that the reader's list misses, then has all its voters' notes. */
    private static final long HEAD_START_MS = 5_000;

    /** An idle reader asks 3,000 nodes about once a second. */
    private static final long PAUSE_PER_NODE_NS = Scheduler.MS / 3;

    private final Inventory inventory;
    private final Scheduler scheduler;
    private final int mostRemembered;
    private final Map<Long, ReaderMemory> readers = new LinkedHashMap<>();

    /** Its readers' memories stay within about so many bytes. */
    public Feed(Inventory inventory, long bytesPerReader) {
        this.inventory = inventory;
        scheduler = inventory.rpc().scheduler();
        mostRemembered = (int) Math.min(Integer.MAX_VALUE, bytesPerReader / ReaderMemory.BYTES_PER_CELL);
    }

    /** Throws {@link IllegalArgumentException} unless {@link #next} takes these. Any thread may call it. */
    public static void check(String prefix, String after) {
        VolumeQuery.ALL.withPrefix(prefix);
        Bookmark.parse(after, prefix);
    }

    /** Waits until there is something to tell, or the time is nearly up. {@code done} runs once, later. */
    public void next(String prefix, String after, long timeoutNs, Consumer<FeedPage> done) {
        Bookmark mark = Bookmark.parse(after, prefix);
        long deadlineNs = scheduler.nowNs() + timeoutNs;
        if (inventory.nodes().isEmpty()) {
            boolean waits = timeoutNs > Pauses.POLL_NS;
            scheduler.after(
                    Pauses.POLL_NS,
                    waits
                            ? () -> next(prefix, after, deadlineNs - scheduler.nowNs(), done)
                            : () -> done.accept(FeedPage.stillAt(after)));
        } else if (mark == null) {
            begin(prefix, timeoutNs, done);
        } else {
            ReaderMemory reader = Objects.requireNonNullElseGet(readers.remove(mark.id()), this::newReader);
            // Another party may hear more, and would not take its own silence for a gap.
            step(mark, reader, deadlineNs, page -> done.accept(isCutOff(reader) ? FeedPage.stillAt(after) : page));
        }
    }

    private boolean isCutOff(ReaderMemory reader) {
        return inventory.nodes().size() - reader.silent.size() < Seat.MAJORITY;
    }

    private ReaderMemory newReader() {
        return new ReaderMemory(mostRemembered);
    }

    private void begin(String prefix, long timeoutNs, Consumer<FeedPage> done) {
        ReaderMemory reader = newReader();
        var positions = new TreeMap<Integer, Position>();
        inventory.nodes().forEach(node -> positions.put(node.id(), Position.NONE));
        NotePull.Taker place = (node, page) -> {
            positions.put(node, page.next());
            return true;
        };
        Consumer<Set<Integer>> end = unheard -> {
            var mark = new Bookmark(inventory.rpc().random().nextLong(), prefix, false, positions, Set.of(), List.of());
            done.accept(
                    positions.size() - unheard.size() < Seat.MAJORITY
                            ? FeedPage.stillAt("")
                            : new FeedPage(List.of(), remember(mark, reader), false, true, null));
        };
        new NotePull(inventory.rpc(), reader.silent, timeoutNs, place, end)
                .start(inventory.nodes(), node -> new NoteQuery(Position.NONE, HEAD_START_MS, prefix, 0, 0));
    }

    private void step(Bookmark from, ReaderMemory reader, long deadlineNs, Consumer<FeedPage> done) {
        long startNs = scheduler.nowNs();
        new FeedStep(inventory, from, reader, deadlineNs).run((to, changes, gap) -> {
            long pauseNs = Math.max(
                    Pauses.ASK_AGAIN_NS, PAUSE_PER_NODE_NS * to.positions().size());
            long spareNs = deadlineNs - scheduler.nowNs() - pauseNs;
            // A step that is short of time would take slow nodes for silent.
            boolean hasTime = spareNs > Math.max(Timeouts.SHORT_NS, scheduler.nowNs() - startNs);
            if (changes.isEmpty() && !gap && to.current() == from.current() && hasTime && !isCutOff(reader)) {
                scheduler.after(pauseNs, () -> step(to, reader, deadlineNs, done));
            } else {
                done.accept(new FeedPage(changes, remember(to, reader), to.current(), gap, null));
            }
        });
    }

    private String remember(Bookmark mark, ReaderMemory reader) {
        readers.put(mark.id(), reader);
        if (readers.size() > MOST_READERS) {
            readers.remove(readers.keySet().iterator().next());
        }
        scheduler.after(Scheduler.MINUTE, forgetting(mark.id()));
        return mark.text();
    }

    /** Apart, so that the timer holds no bookmark. */
    private Runnable forgetting(long id) {
        return () -> readers.remove(id);
    }
}
