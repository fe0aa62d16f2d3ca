package dev.tidepool.roster;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the editors that give a rack or machine its zone take turns, so that each is checked against the others. One raises
 * a flag and then reads all flags, so of two that overlap at least one stands back. See journal/bugs/attach-passes-in-doubt.md.
 */
final class LabelTurn {
    private static final String PREFIX = "labelling.";
    /** Another's flag that stays up this long is taken for a dead editor's. */
    private static final long PATIENCE_NS = 20 * Scheduler.SECOND;

    private static final long FIRST_PAUSE_NS = Scheduler.SECOND / 2;

    /** Silent nodes make each turn longer, so many editors must spread out further. */
    private static final int MAX_DOUBLINGS = 6;

    private final Rpc rpc;
    private final RosterReader reader;
    private final RosterView view;
    private final BiConsumer<RosterChange, Consumer<@Nullable String>> writer;
    private final String flag;
    private final Map<String, Sighting> rivals = new HashMap<>();

    private int collisions;

    private record Sighting(long version, long sinceNs) {}

    LabelTurn(Rpc rpc, RosterReader reader, BiConsumer<RosterChange, Consumer<@Nullable String>> writer) {
        this.rpc = rpc;
        this.reader = reader;
        this.view = reader.view();
        this.writer = writer;
        flag = PREFIX + Long.toHexString(rpc.random().nextLong());
    }

    /** {@code done} hears null, or why the change is not confirmed. */
    void write(RosterChange change, Consumer<@Nullable String> done) {
        writer.accept(new RosterChange().set(flag, "true"), problem -> {
            if (problem != null) {
                done.accept(problem);
                return;
            }
            // It goes on without silent nodes, as new machines are wanted most while others are down.
            reader.fetchConfirmed(() -> {
                var lowering = new RosterChange().set(flag, "false");
                if (hasRival(lowering)) {
                    writer.accept(
                            lowering,
                            ignored -> rpc.scheduler()
                                    .after(
                                            rpc.random()
                                                    .nextLong(FIRST_PAUSE_NS << Math.min(collisions++, MAX_DOUBLINGS)),
                                            () -> write(change, done)));
                } else {
                    writer.accept(change, result -> writer.accept(lowering, ignored -> done.accept(result)));
                }
            });
        });
    }

    private boolean hasRival(RosterChange lowering) {
        List<String> raised = new ArrayList<>();
        view.forEachSetting(name -> {
            if (name.startsWith(PREFIX) && !name.equals(flag) && Boolean.parseBoolean(view.setting(name))) {
                raised.add(name);
            }
        });
        long nowNs = rpc.scheduler().nowNs();
        boolean any = false;
        for (String name : raised) {
            var seen = new Sighting(view.ledger.version(Kind.SETTING.key(name)), nowNs);
            Sighting first = rivals.merge(name, seen, (old, now) -> old.version == now.version ? old : now);
            if (nowNs - first.sinceNs < PATIENCE_NS) {
                any = true;
            } else {
                lowering.set(name, "false");
            }
        }
        return any;
    }
}
