package dev.tidepool.feed;

import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Deadline;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One volume's hints in one step of the feed, and the read that judges them. */
final class Inquiry {

    /** Reads share datagrams only if many are under way. */
    static final int READS_AT_ONCE = 512;

    /** A vote that is still undecided by then has no proposer. */
    private static final long CLOSE_SLOT_AFTER_S = 5;

    /** Nor has a cell that is still unnamed a creator, unless that is held up. Such a one starts again. */
    private static final long DISOWN_AFTER_S = 30;

    private final Inventory inventory;
    private final String volume;
    private final List<Hint> hints = new ArrayList<>(2);
    private boolean isNew;
    private long disowned;
    private @Nullable Outcome read;

    Inquiry(Inventory inventory, String volume) {
        this.inventory = inventory;
        this.volume = volume;
    }

    /** Returns the hint that stands for it. */
    Hint add(Hint hint, boolean fromNotes) {
        isNew |= fromNotes;
        for (Hint known : hints) {
            if (known.cell() == hint.cell() && known.slot() == hint.slot()) {
                return known;
            }
        }
        hints.add(hint);
        return hint;
    }

    /** News does not wait long for the volumes that earlier steps could not settle, which may have no quorum. */
    static void runAll(Collection<Inquiry> all, Scheduler scheduler, long nowS, long timeoutNs, Runnable done) {
        List<Inquiry> fresh = all.stream().filter(each -> each.isNew).toList();
        List<Inquiry> old = all.stream().filter(each -> !each.isNew).toList();
        var end = new Deadline<>(scheduler, timeoutNs, false, whole -> done.run());
        int[] running = {2};
        Runnable partEnded = () -> {
            if (--running[0] == 0) {
                end.accept(true);
            }
        };
        BiConsumer<Inquiry, Runnable> run = (each, then) -> {
            if (end.leftNs() > 0) {
                each.read(nowS, true, then);
            }
        };
        BoundedWork.over(old, READS_AT_ONCE, run, partEnded);
        BoundedWork.over(fresh, READS_AT_ONCE, run, () -> {
            partEnded.run();
            if (!fresh.isEmpty() && running[0] > 0) {
                scheduler.after(Timeouts.PROMPT_NS, () -> end.accept(false));
            }
        });
    }

    private void read(long nowS, boolean mayHurry, Runnable then) {
        submit(new Request(Transaction.READ, Priority.BACKGROUND, Timeouts.USUAL_NS), outcome -> {
            read = outcome;
            for (Hint hint : hints) {
                if (mayHurry && isAnswered() && !settles(hint) && hurry(hint, nowS, () -> read(nowS, false, then))) {
                    return;
                }
            }
            then.run();
        });
    }

    /** A lone vote, or a cell that nobody has claimed, could take effect at any time. Returns whether it ends that. */
    private boolean hurry(Hint hint, long nowS, Runnable then) {
        if (hint.firstEpoch() > 0 && hint.isOlderThan(DISOWN_AFTER_S, nowS)) {
            var disown = new Amendment.Disown(volume, hint.cell());
            inventory.volumes().catalog().amend(List.of(disown), Priority.BACKGROUND, Timeouts.USUAL_NS, reply -> {
                Entries entries = reply.answer();
                disowned = entries == null || entries.full() ? 0 : hint.cell();
                read = null; // The catalog may have named it just before.
                then.run();
            });
            return true;
        }
        if (hint.isOlderThan(CLOSE_SLOT_AFTER_S, nowS)
                && read instanceof Outcome.Answered answered
                && answered.state().cell() == hint.cell()
                && answered.state().slot() + 1 == hint.slot()) {
            long id = inventory.rpc().random().nextLong() | 1;
            submit(Request.closingSlotAfter(answered.state(), Timeouts.USUAL_NS, id), ended -> then.run());
            return true;
        }
        return false;
    }

    private void submit(Request request, Consumer<Outcome> done) {
        inventory.volumes().submit(volume, request, done);
    }

    boolean isAnswered() {
        // Its state may be from a later slot, and a deletion counts only once the name is free.
        return (read instanceof Outcome.Answered answered && !answered.state().deleted())
                || (read instanceof Outcome.NotApplied && read.reason() == Outcome.Reason.GONE);
    }

    boolean settles(Hint hint) {
        return read != null && isAnswered() && (hint.isSettledBy(read) || (disowned != 0 && hint.cell() == disowned));
    }

    /** Shows what was read, if that settles any hint. */
    void show(ReaderMemory reader, Consumer<FeedPage.Change> page) {
        CellState state = read instanceof Outcome.Answered answered ? answered.state() : null;
        List<Hint> settled = hints.stream().filter(this::settles).toList();
        if (!settled.isEmpty()) {
            settled.forEach(hint -> reader.showed(
                    hint.cell(), state != null && state.cell() == hint.cell() ? state.slot() : hint.slot()));
            page.accept(new FeedPage.Change(volume, state == null ? null : state.record()));
        }
    }
}
