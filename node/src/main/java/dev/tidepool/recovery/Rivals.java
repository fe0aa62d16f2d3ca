package dev.tidepool.recovery;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Narrows the cells of one name to those that can have had it last. Each holder of a name starts above the epochs of the
 * one before, so the cells that are known to have had it are in order, sealed or not. Any other may have lost its claim,
 * and is in the running only if it can have followed the last of them.
 */
final class Rivals {
    /** More epochs than any survivor has missed, and fewer than lie between two eras, which count microseconds. */
    private static final long ERA_GAP = 1 << 14;

    private final List<CellState> candidates = new ArrayList<>();
    private final CatalogEntry old;
    private final boolean namedLeftNoTrace;
    private List<CellState> tied = List.of();
    private boolean contested;

    /** {@code kept} are the cells that had their names by the operator's word, which settles only a tie. */
    Rivals(CatalogEntry old, List<Wreck> cells, Set<Long> kept) {
        this.old = old;
        namedLeftNoTrace = old.location() != null && cells.stream().noneMatch(cell -> old.names(cell.cell()));
        Wreck holder = cells.stream()
                .filter(this::hadTheName)
                .max(Comparator.comparing((Wreck cell) -> old.names(cell.cell()) && goesOn(cell))
                        .thenComparingLong(Rivals::epochOf)
                        .thenComparing(cell -> old.names(cell.cell()))
                        .thenComparingLong(cell -> decided(cell).receipts().nextStamp()))
                .orElse(null);
        cells.stream()
                .filter(cell -> cell.equals(holder) || (decided(cell).deleted() && !goesOn(holder)))
                .forEach(cell -> candidates.add(decided(cell)));
        if (holder != null && old.names(holder.cell()) && goesOn(holder)) {
            return;
        }
        long floor = Math.max(old.epoch(), holder == null ? 0 : epochOf(holder));
        List<CellState> later = cells.stream()
                .filter(cell -> !hadTheName(cell) && epochOf(cell) > floor)
                .map(Rivals::decided)
                .toList();
        List<CellState> heirs =
                later.stream().filter(cell -> canFollow(cell, holder)).toList();
        List<CellState> open =
                heirs.stream().filter(cell -> !cell.membership().isSealed()).toList();
        if (open.stream().map(Rivals::contents).distinct().count() > 1) {
            List<CellState> chosen =
                    open.stream().filter(cell -> kept.contains(cell.cell())).toList();
            if (chosen.size() == 1) {
                candidates.addAll(chosen);
            } else {
                tied = open;
            }
            return;
        }
        candidates.addAll(heirs);
        long kinds = heirs.stream()
                .map(cell -> List.of(cell.record(), cell.keys()))
                .distinct()
                .count();
        contested = heirs.size() < later.size() || kinds > 1 || (kinds == 1 && holder != null && !hasEnded(holder));
    }

    /** With the deleted ones, whose epochs a later volume must pass. */
    List<CellState> candidates() {
        return candidates;
    }

    /** Whether only the lost members knew which cell had the name. */
    boolean isContested() {
        return contested;
    }

    /** The unwritten cells, with different copies or keys, of which any can have had the name. */
    List<CellState> tied() {
        return tied;
    }

    private static List<Object> contents(CellState cell) {
        return List.of(
                cell.record().primary(),
                Objects.requireNonNullElse(cell.record().secondary(), ""),
                cell.keys());
    }

    private boolean hadTheName(Wreck cell) {
        return old.names(cell.cell()) || (cell.wasUsed() && epochOf(cell) > old.epoch());
    }

    /** A name passes on only when its cell ends, and a majority would show that. */
    private static boolean goesOn(@Nullable Wreck holder) {
        return holder != null && !holder.isLost() && !holder.deleted();
    }

    private static boolean hasEnded(Wreck holder) {
        return holder.deleted() || decided(holder).membership().isSealed();
    }

    /**
     * An heir takes over the stamps of the cell before it, and the time of its seal. And an epoch from the clock is also what
     * a restore gives a cell that then loses its claim, so it displaces no holder that shows no sign of having ended.
     */
    private boolean canFollow(CellState cell, @Nullable Wreck holder) {
        long earlierEra = cell.record().epoch() - ERA_GAP;
        if (goesOn(holder) || (namedLeftNoTrace && old.epoch() < earlierEra)) {
            return false;
        }
        return holder == null
                || decided(holder).deleted()
                || (cell.receipts().nextStamp() >= decided(holder).receipts().nextStamp()
                        && (hasEnded(holder) || epochOf(holder) >= earlierEra));
    }

    private static long epochOf(Wreck cell) {
        return decided(cell).record().epoch();
    }

    /** A deletion that was only voted for may have lost, and must not cost a volume its name. */
    private static CellState decided(Wreck cell) {
        return Objects.requireNonNull(cell.newest());
    }
}
