package dev.tidepool.workload.verify;

import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Outcome;
import dev.tidepool.workload.verify.Finding.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of all operations on a name that is created or deleted. "No such volume" and "exists" show no
 * epoch, so such a history does not split by epoch and key as the others do.
 */
final class NameSearch {
    /** About how many ints it takes to remember one position. */
    private static final int POSITION_COST = 64;

    /** By start. */
    private final List<Entry> answers;
    /** The writes whose outcome is unknown, by start. */
    private final List<Entry> doubts;
    /** The lowest epoch that the answers from each index on show. */
    private final long[] lowestFrom;
    /** A create that got no answer matters only if it began in one of these, or as low as it could. */
    private final NavigableSet<Long> mentionedEpochs = new TreeSet<>();

    /** The sets of doubts with which each position was reached. */
    private final Map<Position, List<BitSet>> visited = new HashMap<>();

    /** The furthest first, so a doubt is spent only where the answers alone lead nowhere. */
    private final Queue<Step> open = new PriorityQueue<>(Comparator.comparingInt((Step step) -> -step.position.placed())
            .thenComparingInt(step -> step.spent.cardinality()));

    /** The answers before {@code first} are placed, and so is the one at {@code first} plus each bit of {@code later}. */
    private record Position(int first, BitSet later, NameState state) {
        int placed() {
            return first + later.cardinality();
        }

        Position after(int answer, NameState next) {
            var placed = (BitSet) later.clone();
            placed.set(answer - first);
            int run = placed.nextClearBit(0);
            return new Position(first + run, placed.get(run, Math.max(run, placed.length())), next);
        }
    }

    /** A position, the doubts that took effect on the way, and the last operation placed. */
    private record Step(
            Position position,
            BitSet spent,
            @Nullable Entry entry,
            @Nullable Step before) {}

    /** The answers that can come next, and the one of them that ends first. */
    private record Frontier(List<Integer> ready, Entry urgent, long lowestEpoch) {}

    private NameSearch(List<Entry> entries) {
        List<Entry> byStart = entries.stream()
                .sorted(Comparator.comparingLong(Entry::earliestUs))
                .toList();
        answers = byStart.stream().filter(Entry::isAnswer).toList();
        doubts = byStart.stream()
                .filter(entry -> entry.row().outcome() == Outcome.UNKNOWN
                        && entry.row().op().writes())
                .toList();
        lowestFrom = new long[answers.size() + 1];
        lowestFrom[answers.size()] = Long.MAX_VALUE;
        for (int i = answers.size() - 1; i >= 0; i--) {
            lowestFrom[i] = Math.min(lowestFrom[i + 1], shownEpoch(answers.get(i)));
        }
        answers.forEach(answer -> mentionedEpochs.add(answer.row().gotEpoch()));
        entries.forEach(entry -> mentionedEpochs.add(entry.row().epoch()));
    }

    /** @param initial null if the name starts with no volume */
    static void check(@Nullable VolumeRecord initial, List<Entry> entries, long budget) throws Refutation {
        var start = new Position(0, new BitSet(), new NameState(initial, NameState.NEVER_DELETED, Map.of()));
        new NameSearch(entries).run(new Step(start, new BitSet(), null, null), entries.size() + budget / POSITION_COST);
    }

    private static long shownEpoch(Entry answer) {
        return answer.row().gotEpoch() == Operation.NO_EPOCH
                ? Long.MAX_VALUE
                : answer.row().gotEpoch();
    }

    private void run(Step start, long mostSteps) throws Refutation {
        Step furthest = start;
        open.add(start);
        for (long steps = 0; !open.isEmpty(); steps++) {
            Step step = open.remove();
            if (step.position.first == answers.size()) {
                return;
            }
            if (steps > mostSteps) {
                throw stuckAt(furthest, Kind.UNDECIDED, "the search ran out of budget. Its best order");
            }
            furthest = step.position.placed() > furthest.position.placed() ? step : furthest;
            extend(step);
        }
        throw stuckAt(furthest, Kind.NAME_NOT_LINEARIZABLE, "no order explains every answer. The best");
    }

    private Frontier frontier(Position position) {
        var ready = new ArrayList<Integer>();
        Entry urgent = answers.get(position.first);
        long lowestEpoch = Long.MAX_VALUE;
        int next = position.first;
        for (; next < answers.size() && answers.get(next).earliestUs() <= urgent.latestUs(); next++) {
            Entry answer = answers.get(next);
            if (!position.later.get(next - position.first)) {
                ready.add(next);
                urgent = answer.latestUs() < urgent.latestUs() ? answer : urgent;
                lowestEpoch = Math.min(lowestEpoch, shownEpoch(answer));
            }
        }
        return new Frontier(ready, urgent, Math.min(lowestEpoch, lowestFrom[next]));
    }

    private void extend(Step step) {
        Position position = step.position;
        Frontier frontier = frontier(position);
        var moves = new ArrayList<Step>();
        for (int index : frontier.ready) {
            Entry answer = answers.get(index);
            NameState after = position.state.explain(answer);
            if (after == null) {
                continue;
            }
            var move = new Step(position.after(index, after), step.spent, answer, step);
            if (!answer.isOk() || !answer.row().op().writes()) {
                // It changes nothing, so no order is lost by placing it now.
                if (isNew(move)) {
                    open.add(move);
                }
                return;
            }
            moves.add(move);
        }
        moves.stream().filter(this::isNew).forEach(open::add);
        tryDoubts(step, frontier);
    }

    private void tryDoubts(Step step, Frontier frontier) {
        NameState state = step.position.state;
        // Of two doubts that have begun and ask the same, either can stand in for the other.
        Set<List<Object>> tried = new HashSet<>();
        for (int i = 0; i < doubts.size() && doubts.get(i).earliestUs() <= frontier.urgent.latestUs(); i++) {
            HistoryRow row = doubts.get(i).row();
            if (step.spent.get(i) || !tried.add(requestOf(row))) {
                continue;
            }
            for (long firstEpoch : firstEpochs(row, state, frontier.lowestEpoch)) {
                NameState after = state.grant(row, firstEpoch);
                if (after != null && after.leastEpoch() <= frontier.lowestEpoch) {
                    var spent = (BitSet) step.spent.clone();
                    spent.set(i);
                    var move = new Step(
                            new Position(step.position.first, step.position.later, after), spent, doubts.get(i), step);
                    if (isNew(move)) {
                        open.add(move);
                    }
                }
            }
        }
    }

    private static List<Object> requestOf(HistoryRow row) {
        return row.op() == Op.DELETE
                ? List.of(row.op())
                : List.of(
                        row.op(),
                        row.server(),
                        row.op().usesEpoch() ? row.epoch() : 0L,
                        row.key(),
                        row.expect(),
                        row.value());
    }

    private List<Long> firstEpochs(HistoryRow row, NameState state, long highest) {
        var epochs = new ArrayList<>(List.of(state.leastEpoch()));
        if (row.op() == Op.CREATE && state.record() == null && state.leastEpoch() < highest) {
            epochs.addAll(mentionedEpochs.subSet(state.leastEpoch(), false, highest, true));
        }
        return epochs;
    }

    /** A position that was reached with fewer doubts spent can go wherever this step could. */
    private boolean isNew(Step step) {
        List<BitSet> earlier = visited.computeIfAbsent(step.position, first -> new ArrayList<>(1));
        return earlier.stream().noneMatch(spent -> spent.stream().allMatch(step.spent::get)) && earlier.add(step.spent);
    }

    private Refutation stuckAt(Step furthest, Kind kind, String opening) {
        var evidence = new ArrayDeque<>(List.of(frontier(furthest.position).urgent));
        for (Step step = furthest; step != null && step.entry != null; step = step.before) {
            evidence.addFirst(step.entry);
            if (evidence.size() == Verifier.MAX_EVIDENCE) {
                break;
            }
        }
        return new Refutation(
                kind,
                opening + " ends with these rows, and cannot place the last: the name has " + furthest.position.state,
                List.copyOf(evidence));
    }
}
