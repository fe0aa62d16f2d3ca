package dev.tidepool.retry;

import dev.tidepool.cell.Result;
import dev.tidepool.cell.Seat;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Offers a refusal to a cell's members. Each keeps the first that it hears of, so at most one gets a majority. */
final class NotePoll {
    private final Rpc rpc;
    private final KeyNote.Offer offer;
    private final Consumer<@Nullable KeyNote> done;
    private final Map<Result, Integer> keepers = new HashMap<>();

    /** Those that have not answered, and might at another try. */
    private int unheard = Seat.PER_CELL;

    private int awaited = Seat.PER_CELL;

    /** Members of 0.5.0 keep no notes, and must not cost a deposed server its answer. */
    private int outdated;

    private boolean restamped;
    private boolean ended;

    /** {@code done} hears the majority's note, which has no refusal if none can win; or null if too few answered. */
    NotePoll(Rpc rpc, KeyNote.Offer offer, Consumer<@Nullable KeyNote> done) {
        this.rpc = rpc;
        this.offer = offer;
        this.done = done;
    }

    void start(List<Integer> members, Priority priority, long timeoutNs) {
        for (int node : members) {
            rpc.askOrElse(node, KeyNote.METHOD, priority, offer, timeoutNs, this::heard, () -> {
                outdated++;
                heard(KeyNote.BLANK);
            });
        }
    }

    private void heard(@Nullable KeyNote note) {
        awaited--;
        if (note != null) {
            unheard--;
            restamped |= note.restamped();
            if (note.refusal() != null) {
                keepers.merge(note.refusal(), 1, Integer::sum);
            }
        }
        Map.Entry<Result, Integer> leader =
                keepers.entrySet().stream().max(Map.Entry.comparingByValue()).orElse(null);
        int support = outdated + (leader == null ? 0 : leader.getValue());
        if (support >= Seat.MAJORITY) {
            end(new KeyNote(leader == null ? offer.note().refusal() : leader.getKey(), restamped));
        } else if (support + unheard < Seat.MAJORITY) {
            end(KeyNote.BLANK);
        } else if (awaited == 0) {
            end(null);
        }
    }

    private void end(@Nullable KeyNote note) {
        if (!ended) {
            ended = true;
            done.accept(note);
        }
    }
}
