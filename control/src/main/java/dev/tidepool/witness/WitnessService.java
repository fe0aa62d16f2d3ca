package dev.tidepool.witness;

import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A node as the witness of others: it keeps their newest ticks, and repeats them when asked. */
final class WitnessService {
    static final Method<Report, Nothing> TICK =
            new Method<>(MethodCode.WITNESS_TICK, in -> new Report(in.int32(), Tick.read(in)), Nothing::read);
    static final Method<Subject, Statement> ASK = new Method<>(
            MethodCode.WITNESS_ASK,
            in -> new Subject(in.int32()),
            in -> new Statement(in.bool(), in.bool(), in.list(Heard::read)));

    /** Tells a node of a tick that came after the one it has just sent: in a later branch, or further on in its own. */
    static final Method<Tick, Nothing> SUPERSEDED =
            new Method<>(MethodCode.WITNESS_SUPERSEDED, Tick::read, Nothing::read);

    /** A process that started on the wrong folder must not push out the ticks that would show the right one's age. */
    private static final int BRANCHES_KEPT = 4;

    /** In {@link Table#NODE}: a digest of each node's ticks, as they were at this node's last reboot. */
    private static final long AT_REBOOT_ROW = 30;

    private final Store store;
    private final Rpc rpc;

    /** By node, the branch that began last first: those that have changed since the start. */
    private final Map<Integer, List<Heard>> changed = new HashMap<>();

    /** They are saved with this node's own tick, so hearing one costs no write. */
    private final Set<Integer> unsaved = new LinkedHashSet<>();

    private final Set<Long> atReboot = new LinkedHashSet<>();
    private boolean credible;

    record Report(int node, Tick tick) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int32(node).value(tick);
        }
    }

    record Subject(int node) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int32(node);
        }
    }

    /** Where a witness has a tick from, best first. The order is sent and stored. */
    enum Source {
        /** The running process heard it. */
        MEMORY,
        DISK,
        /** A disk that was restored, perhaps to the same moment as the subject's. */
        RESTORED_DISK;

        private static final List<Source> ALL = List.of(values());
    }

    record Heard(Tick tick, Source source) implements Writable {
        static Heard read(WireReader in) {
            return new Heard(Tick.read(in), in.oneOf(Source.ALL));
        }

        Heard atBest(Source best) {
            return source.compareTo(best) < 0 ? new Heard(tick, best) : this;
        }

        @Override
        public void write(WireWriter out) {
            out.value(tick).varint(Source.ALL.indexOf(source));
        }
    }

    /**
     * @param credible false while the witness's own disk may yet be found old. Its ticks are true either way
     * @param rebooted whether the witness has rebooted since it last heard the subject
     */
    record Statement(boolean credible, boolean rebooted, List<Heard> heard) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.bool(credible).bool(rebooted).list(heard);
        }
    }

    WitnessService(Store store, boolean rebooted, Rpc rpc, Dispatcher dispatcher) {
        this.rpc = rpc;
        this.store = store;
        if (rebooted) {
            noteReboot();
        }
        byte[] row = store.get(Table.NODE, AT_REBOOT_ROW);
        if (row != null) {
            atReboot.addAll(new WireReader(row).whole(in -> in.list(WireReader::int64)));
        }
        dispatcher.serve(TICK, (report, unused) -> heard(report.node(), report.tick()));
        dispatcher.serve(
                ASK,
                (subject, responder) -> responder.answer(
                        new Statement(credible, atReboot.contains(digestOf(subject.node())), ticksOf(subject.node()))));
    }

    /** It must outlast the process, since a node that lost power with this one may return much later. */
    private void noteReboot() {
        var digests = new ArrayList<Long>();
        store.scan(Table.WITNESSED, 0, Integer.MAX_VALUE, (node, row) -> digests.add(digestOf((int) node)));
        store.put(
                Table.NODE,
                AT_REBOOT_ROW,
                new WireWriter().list(digests, WireWriter::int64).toArray());
    }

    /** Branches are drawn at random, and counters only rise. */
    private long digestOf(int node) {
        return ticksOf(node).stream()
                .mapToLong(heard -> heard.tick().branch() + heard.tick().counter())
                .sum();
    }

    boolean isCredible() {
        return credible;
    }

    void becomeCredible() {
        credible = true;
    }

    /** What a restored disk remembers can still expose another that is old, but it must confirm none. */
    void markRestored() {
        store.scan(Table.WITNESSED, 0, Integer.MAX_VALUE, (node, row) -> unsaved.add((int) node));
        for (int node : unsaved) {
            changed.put(
                    node,
                    ticksOf(node).stream()
                            .map(heard -> heard.source() == Source.DISK ? heard.atBest(Source.RESTORED_DISK) : heard)
                            .toList());
        }
        save();
    }

    void save() {
        for (int node : unsaved) {
            store.put(
                    Table.WITNESSED, node, new WireWriter().list(ticksOf(node)).toArray());
        }
        unsaved.clear();
    }

    private void heard(int node, Tick tick) {
        var ticks = new ArrayList<>(ticksOf(node));
        int place = 0;
        while (place < ticks.size() && !ticks.get(place).tick().isInBranchOf(tick)) {
            place++;
        }
        if (place == ticks.size()) {
            ticks.add(0, new Heard(tick, Source.MEMORY));
            ticks.subList(Math.min(BRANCHES_KEPT, ticks.size()), ticks.size()).clear();
        } else if (ticks.get(place).tick().counter() < tick.counter()) {
            ticks.set(place, new Heard(tick, Source.MEMORY));
            for (Heard later : ticks.subList(0, place)) {
                if (later.tick().history() == tick.history()) {
                    rpc.tell(List.of(node), SUPERSEDED, Priority.HEARTBEAT, later.tick());
                }
            }
        } else {
            // Ticks may also pass each other on the way. Only their node knows whether it has made this one.
            rpc.tell(
                    List.of(node),
                    SUPERSEDED,
                    Priority.HEARTBEAT,
                    ticks.get(place).tick());
            return;
        }
        changed.put(node, ticks);
        unsaved.add(node);
    }

    private List<Heard> ticksOf(int node) {
        List<Heard> ticks = changed.get(node);
        if (ticks != null) {
            return ticks;
        }
        byte[] row = store.get(Table.WITNESSED, node);
        return row == null
                ? List.of()
                : new WireReader(row)
                        .whole(in -> in.list(each -> Heard.read(each).atBest(Source.DISK)));
    }
}
