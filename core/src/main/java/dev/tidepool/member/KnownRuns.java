package dev.tidepool.member;

import dev.tidepool.consensus.Run;
import dev.tidepool.env.Invariant;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest run that a node knows of each anchor's incarnation, its own among them. */
public final class KnownRuns {
    private final int self;
    private final Store store;

    /** By incarnation, those that this process has begun. */
    private final Map<Integer, Run> begun = new LinkedHashMap<>(0);

    /** Where the log holds the last of them. */
    private long position;

    KnownRuns(int self, Store store) {
        this.self = self;
        this.store = store;
    }

    @Nullable
    Run of(int node, int incarnation) {
        byte[] row = isEmpty() ? null : store.get(Table.RUNS, KnownBoots.key(node, incarnation));
        return row == null ? null : new WireReader(row).whole(Run::read);
    }

    boolean isEmpty() {
        return store.size(Table.RUNS) == 0;
    }

    /** It never takes a run of this node itself, or two copies of its disk would pass for one. */
    public void learn(List<Run> runs) {
        for (Run run : runs) {
            Run known = of(run.node(), run.incarnation());
            if (run.node() != self && (known == null || run.isAfter(known))) {
                keep(run);
            }
        }
    }

    /** This process's run for the incarnation's seats, which is above every earlier process's. */
    Run begin(int incarnation, long boot) {
        Run run = begun.get(incarnation);
        if (run == null || run.boot() != boot) {
            Run last = of(self, incarnation);
            run = new Run(self, incarnation, boot, last == null ? 1 : last.count() + 1);
            Invariant.check(last == null || run.isAfter(last), "a process begins a life that is not above its last");
            keep(run);
            begun.put(incarnation, run);
            position = store.position();
        }
        return run;
    }

    /** They may be sent only once they are {@linkplain #areSynced synced}. */
    public List<Run> begun() {
        return List.copyOf(begun.values());
    }

    /** A run that a crash can lose would be begun twice, and give its ballot two values. */
    public boolean areSynced() {
        return begun.isEmpty() || store.isDurable(position);
    }

    private void keep(Run run) {
        store.put(Table.RUNS, KnownBoots.key(run.node(), run.incarnation()), run.encode());
    }
}
