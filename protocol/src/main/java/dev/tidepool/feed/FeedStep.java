package dev.tidepool.feed;

import dev.tidepool.cell.RecordNote;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Deadline;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a reader from one bookmark to the next: it pulls notes, and reads the volumes that they name. */
final class FeedStep {

    /** With one more page of notes and the open hints, the longest names still fit gRPC's usual 4 MiB. */
    private static final int MOST_VOLUMES = 5_000;

    /** They lengthen the bookmark, which must fit a request. */
    static final int MOST_OPEN = 512;

    /** So old a hint is given up, as a gap, if it keeps the reader from going on. */
    private static final long STUCK_AFTER_S = 60;

    private final Inventory inventory;
    private final Scheduler scheduler;
    private final Bookmark from;
    private final ReaderMemory reader;
    private final long deadlineNs;
    private final long nowS;
    private final Map<Integer, Position> positions = new TreeMap<>();
    private final Set<Integer> lost;
    private final List<Pulled> pulled = new ArrayList<>();
    private final Map<String, Inquiry> inquiries = new LinkedHashMap<>();
    private boolean gap;

    /** Until it has brought news, which should not wait for a node that has just died. */
    private @Nullable NotePull pull;

    interface Result {
        void accept(Bookmark to, List<FeedPage.Change> changes, boolean gap);
    }

    /** One page of a node's notes, less those that the reader has been shown. */
    private record Pulled(int node, Position next, boolean skips, List<Hint> hints) {}

    FeedStep(Inventory inventory, Bookmark from, ReaderMemory reader, long deadlineNs) {
        this.inventory = inventory;
        this.from = from;
        this.reader = reader;
        this.deadlineNs = deadlineNs;
        scheduler = inventory.rpc().scheduler();
        nowS = Math.abs(scheduler.nowNs() + scheduler.wallOffsetNs()) / Scheduler.SECOND;
        lost = new TreeSet<>(from.lost());
    }

    /** A check of the cover comes before the pull, which then has the notes of all that members learned meanwhile. */
    void run(Result done) {
        List<NodeInfo> nodes = inventory.nodes();
        nodes.forEach(node -> positions.put(node.id(), from.positions().getOrDefault(node.id(), Position.NONE)));
        reader.silent.retainAll(positions.keySet());
        List<Integer> removed = from.positions().keySet().stream()
                .filter(node -> !positions.containsKey(node))
                .toList();
        removed.forEach(this::lose);
        // A cell may have moved off those altogether, and then no node tells of it.
        gap = removed.size() >= Seat.PER_CELL;

        Set<Integer> missed = missed();
        Cover last = reader.cover;
        if (missed.size() >= Seat.MAJORITY && reader.caughtUp && (last == null || !last.servesFor(missed))) {
            var then = new Deadline<>(scheduler, leftNs() / 3, false, ended -> pull(nodes, done));
            reader.cover = new Cover(inventory, missed, from.prefix(), () -> then.accept(true));
        } else {
            pull(nodes, done);
        }
    }

    private void pull(List<NodeInfo> nodes, Result done) {
        Cover cover = reader.cover;
        Set<Integer> spared = cover != null && cover.holdsFor(cover.nodes) ? cover.nodes : Set.of();
        var open = new ArrayList<>(from.open());
        if (cover != null && !spared.isEmpty()) {
            cover.doubtful.forEach(name -> open.add(new Hint(name, 0, 0, 0, nowS)));
            cover.doubtful.clear();
        }
        gap |= cover != null && cover.hasFailed() && lost.size() >= Seat.MAJORITY;
        if (gap) {
            lost.clear();
        }

        open.forEach(hint -> inquire(hint, false));
        Consumer<Set<Integer>> read = undrained -> {
            Set<Integer> unheard = new TreeSet<>(undrained);
            reader.caughtUp = reader.silent.containsAll(unheard);
            Inquiry.runAll(inquiries.values(), scheduler, nowS, leftNs(), () -> end(open, unheard, spared, done));
        };
        pull = new NotePull(inventory.rpc(), reader.silent, Math.min(leftNs() / 2, Timeouts.BUSY_NS), this::take, read);
        pull.start(
                nodes,
                node -> new NoteQuery(
                        positions.getOrDefault(node, Position.NONE),
                        NoteQuery.ANY_AGE,
                        from.prefix(),
                        0,
                        NoteQuery.MOST_NOTES));
    }

    private boolean take(int node, NoteQuery.Page page) {
        var hints = new ArrayList<Hint>();
        for (RecordNote note : page.notes()) {
            if (!reader.hasShown(note.cell(), note.slot())) {
                hints.add(inquire(Hint.of(note, nowS), true));
            }
        }
        if (pull != null && !hints.isEmpty()) {
            pull.hurry();
            pull = null;
        }
        pulled.add(new Pulled(node, page.next(), page.skips(), hints));
        return inquiries.size() < MOST_VOLUMES;
    }

    private Hint inquire(Hint hint, boolean isNew) {
        return inquiries
                .computeIfAbsent(hint.volume(), name -> new Inquiry(inventory, name))
                .add(hint, isNew);
    }

    /** A position passes a hint only once that is settled, or is in the bookmark. */
    private void end(List<Hint> carried, Set<Integer> unheard, Set<Integer> spared, Result done) {
        var open = new LinkedHashSet<>(stillOpen(carried));
        if (open.size() > 2 * MOST_OPEN) {
            gap |= open.removeIf(hint -> hint.cell() == 0);
        }
        var heldUp = new HashSet<Integer>();
        for (Pulled page : pulled) {
            List<Hint> more = stillOpen(page.hints());
            if (!more.isEmpty() && open.size() + more.size() > MOST_OPEN) {
                gap |= open.removeIf(hint -> hint.isOlderThan(STUCK_AFTER_S, nowS));
                heldUp.add(page.node());
            }
            if (!heldUp.contains(page.node())) {
                open.addAll(more);
                positions.put(page.node(), page.next());
                if (page.skips()) {
                    lose(page.node());
                }
            }
        }

        var changes = new ArrayList<FeedPage.Change>();
        inquiries.values().forEach(inquiry -> inquiry.show(reader, changes::add));
        unheard.addAll(lost);
        Cover cover = reader.cover;
        boolean covered = reader.caughtUp
                && heldUp.isEmpty()
                && (unheard.size() < Seat.MAJORITY || (cover != null && spared.containsAll(unheard)));
        if (covered) {
            lost.clear();
        }
        boolean current = covered && open.stream().noneMatch(this::hasFailed);
        long id = inventory.rpc().random().nextLong();
        done.accept(new Bookmark(id, from.prefix(), current, positions, lost, List.copyOf(open)), changes, gap);
    }

    /** No check that began before the loss was known speaks for it. */
    private void lose(int node) {
        lost.add(node);
        reader.cover = null;
    }

    private List<Hint> stillOpen(List<Hint> hints) {
        return hints.stream().filter(hint -> !inquiryOf(hint).settles(hint)).toList();
    }

    private boolean hasFailed(Hint hint) {
        return !inquiryOf(hint).isAnswered();
    }

    private Inquiry inquiryOf(Hint hint) {
        return Objects.requireNonNull(inquiries.get(hint.volume()));
    }

    private Set<Integer> missed() {
        var missed = new TreeSet<>(lost);
        missed.addAll(reader.silent);
        return missed;
    }

    private long leftNs() {
        return Math.max(0, deadlineNs - scheduler.nowNs());
    }
}
