package dev.tidepool.sim.check;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import dev.tidepool.watch.Watcher;
import org.jspecify.annotations.Nullable;

/** Listens to one watch. It shows only decided records of one volume, from the current one on, and never goes back. */
public final class WatchJudge implements Watcher.Listener {
    public final String name;
    private final World world;
    private final Chronicle chronicle;
    private final Tenures tenures;
    private final CellState atStart;
    private @Nullable CellState shown;
    private boolean ended;

    public WatchJudge(World world, Chronicle chronicle, Tenures tenures, String name) {
        this.name = name;
        this.world = world;
        this.chronicle = chronicle;
        this.tenures = tenures;
        atStart = tenures.newest(name);
    }

    @Override
    public void changed(VolumeRecord record) {
        world.trace.note("WATCH %s: %s", name, record);
        world.reach(shown == null ? "watch: a first record" : "watch: a later record");
        Violation.unless(!ended, "a watch spoke after its end: %s of %s", record, name);
        Violation.unless(
                shown == null || record.epoch() > shown.record().epoch(),
                "a watch went back: to %s, from %s",
                record,
                shown);
        CellState decided = tenures.since(shown == null ? atStart : shown)
                .filter(state -> state.record().equals(record))
                .findFirst()
                .orElse(null);
        Violation.unless(
                decided != null,
                "a watch showed a stale or undecided record: %s, beside %s",
                record,
                tenures.newest(name));
        Violation.unless(
                shown == null || shown.cell() == decided.cell(),
                "a watch missed a deletion: it went on to %s",
                decided);
        shown = decided;
    }

    @Override
    public void deleted() {
        world.trace.note("WATCH %s: deleted", name);
        world.reach("watch: a deletion");
        boolean gone = shown == null
                ? tenures.since(atStart).anyMatch(CellState::deleted)
                : chronicle.newest(shown.cell()).deleted();
        Violation.unless(gone && !ended, "a watch told of a deletion that was none: %s", tenures.newest(name));
        ended = true;
    }

    /** Whether it has told all that there is to tell. */
    public boolean isLevel() {
        CellState newest = tenures.newest(name);
        return ended || (shown != null && !newest.deleted() && shown.record().equals(newest.record()));
    }
}
