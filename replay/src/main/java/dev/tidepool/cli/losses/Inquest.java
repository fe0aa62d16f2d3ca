package dev.tidepool.cli.losses;

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.losses.NodeTrace.Frame;
import dev.tidepool.cli.losses.NodeTrace.Row;
import dev.tidepool.workload.format.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Plays the nodes' traces and the faults back together. */
public final class Inquest {
    /** The file that has the machine's time at the workload's start. */
    public static final String ORIGIN = "origin";

    private static final int STEP_MS = 100;

    /** How much a story tells of the time before and after its cell's decline. */
    private static final int CONTEXT_MS = 6_000;

    private final Path folder;
    private final List<String> nodes;
    private final List<Fault> faults;

    public Inquest(Path folder, List<String> nodes, List<Fault> faults) {
        this.folder = folder;
        this.nodes = nodes;
        this.faults = faults;
    }

    /** Of every cell, as the traces end. */
    public Collection<Fate> fates() throws IOException {
        return new Playback(cell -> true, List.of()).run();
    }

    /** For each cell, the faults and the changes to its seats that led to its weakest moment. */
    public List<String> stories(List<Fate> fates) throws IOException {
        List<Story> stories = fates.stream().map(Story::new).toList();
        new Playback(fates.stream().map(Fate::cell).collect(Collectors.toSet())::contains, stories).run();
        return stories.stream().map(story -> story.text.toString()).toList();
    }

    private final class Playback {
        private final LongPredicate wanted;
        private final List<Story> stories;
        private final Reach reach = new Reach(nodes);
        private final ArrayDeque<Fault> due = new ArrayDeque<>(faults);
        private final Map<Long, Fate> fates = new HashMap<>();
        private final Set<Fate> changed = new HashSet<>();
        private Set<BitSet> circles = Set.of();

        Playback(LongPredicate wanted, List<Story> stories) {
            this.wanted = wanted;
            this.stories = stories;
        }

        Collection<Fate> run() throws IOException {
            long originNs = Long.parseLong(Files.readString(folder.resolve(ORIGIN)));
            var traces = new ArrayList<NodeTrace>();
            for (int node = 0; node < nodes.size(); node++) {
                traces.add(new NodeTrace(folder, reach.idOf(node), originNs));
            }
            for (long atMs = 0; !changed.isEmpty() || !traces.stream().allMatch(NodeTrace::hasEnded); atMs += STEP_MS) {
                for (int node = 0; node < nodes.size(); node++) {
                    NodeTrace trace = traces.get(node);
                    for (Frame frame = trace.takeBy(atMs); frame != null; frame = trace.takeBy(atMs)) {
                        take(node, frame);
                    }
                }
                takeFaultsBy(atMs);
                review(atMs);
            }
            return fates.values();
        }

        private void take(int node, Frame frame) {
            reach.heard(node, frame.atMs());
            if (frame.first()) {
                fates.forEach((cell, fate) -> fate.take(node, Row.gone(cell), frame.atMs()));
                changed.addAll(fates.values());
            }
            for (Row row : frame.rows()) {
                if (wanted.test(row.cell()) && (row.generation() >= 0 || fates.containsKey(row.cell()))) {
                    Fate fate = fates.computeIfAbsent(row.cell(), cell -> new Fate(cell, nodes.size(), reach));
                    fate.take(node, row, frame.atMs());
                    changed.add(fate);
                }
            }
        }

        private void takeFaultsBy(long atMs) {
            while (!due.isEmpty() && due.getFirst().atMs() <= atMs) {
                Fault fault = due.removeFirst();
                reach.take(fault);
                String words = fault.action() + " " + fault.target().selector() + " "
                        + fault.peer().selector();
                stories.forEach(story -> story.add(atMs, "* " + words.strip()));
            }
        }

        private void review(long atMs) {
            Set<BitSet> before = circles;
            circles = reach.circlesAt(atMs);
            List<BitSet> reaches = circles.stream()
                    .filter(each -> each.cardinality() >= Seat.MAJORITY)
                    .toList();
            (circles.equals(before) ? changed : fates.values())
                    .stream().filter(fate -> !fate.awaitsFramesAt(atMs)).forEach(fate -> fate.review(atMs, reaches));
            changed.removeIf(fate -> !fate.awaitsFramesAt(atMs));
            for (Story story : stories) {
                Fate fate = fates.get(story.cell);
                if (fate != null) {
                    story.addIfNew(atMs, fate.describe());
                }
            }
        }
    }

    private static final class Story {
        private final long cell;
        private final Fate.Span span;
        private final StringBuilder text = new StringBuilder();
        private String seats = "";

        Story(Fate fate) {
            cell = fate.cell();
            span = fate.worst();
        }

        void addIfNew(long atMs, String now) {
            if (!now.equals(seats) && add(atMs, now)) {
                seats = now;
            }
        }

        boolean add(long atMs, String line) {
            boolean told = atMs >= span.fromMs() - CONTEXT_MS && atMs <= span.toMs() + CONTEXT_MS;
            if (told) {
                text.append(String.format(Locale.ROOT, "%8.1f s  %s%n", atMs / 1e3, line));
            }
            return told;
        }
    }
}
