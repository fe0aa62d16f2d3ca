package dev.tidepool.sim.check;

import dev.tidepool.cell.CellState;
import dev.tidepool.feed.FeedPage;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Listens to one reader of the feed. Each record that it shows was the volume's at some moment of the call, and a page
 * that is current leaves nothing untold that was decided before the call. After a gap the reader lists the volumes.
 */
public final class FeedJudge {

    private final World world;
    private final Tenures tenures;
    private final List<String> names;
    private final Map<String, CellState> atCall = new LinkedHashMap<>();
    private final Map<String, Long> known = new LinkedHashMap<>();
    private boolean current;

    public FeedJudge(World world, Tenures tenures, List<String> names) {
        this.world = world;
        this.tenures = tenures;
        this.names = names;
    }

    public void called() {
        names.forEach(name -> atCall.put(name, tenures.newest(name)));
    }

    public void got(FeedPage page) {
        world.trace.note("FEED %s, current %s, gap %s", page.changes(), page.current(), page.gap());
        for (FeedPage.Change change : page.changes()) {
            world.reach(change.record() == null ? "feed: a deletion" : "feed: a record");
            CellState shown = tenures.since(Objects.requireNonNull(atCall.get(change.volume())))
                    .filter(state -> Objects.equals(change.record(), state.deleted() ? null : state.record()))
                    .reduce((earlier, later) -> later)
                    .orElse(null);
            Violation.unless(
                    shown != null,
                    "the feed showed a stale or undecided record: %s, beside %s",
                    change,
                    atCall.get(change.volume()));
            known.merge(change.volume(), rankOf(shown), Math::max);
        }
        if (page.gap()) {
            world.reach(known.isEmpty() ? "feed: a first page" : "feed: a gap");
            names.forEach(name -> known.put(name, rankOf(tenures.newest(name))));
        }
        current = page.current();
        atCall.forEach((name, state) -> Violation.unless(
                !current || known.getOrDefault(name, 0L) >= rankOf(state),
                "the feed is current, and has missed %s",
                state));
    }

    /** Whether it has told all that there is to tell, and has said so. */
    public boolean isLevel() {
        return current && names.stream().allMatch(name -> known.getOrDefault(name, 0L) == rankOf(tenures.newest(name)));
    }

    private static long rankOf(CellState state) {
        return 2 * state.record().epoch() + (state.deleted() ? 1 : 0);
    }
}
