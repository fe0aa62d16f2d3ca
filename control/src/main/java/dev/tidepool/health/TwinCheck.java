package dev.tidepool.health;

import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.NameGuard;
import dev.tidepool.roster.Roster;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has other nodes ping this node's name. If the ping arrives here, the name is this process's. If they get an answer and
 * no ping arrives, it is another's. If they get none, it is free, so replacing a dead machine needs no further step.
 */
final class TwinCheck implements NameGuard {
    private static final int DRAWS = 12;
    private static final int MOST_ASKED = 6;

    private final Rpc rpc;
    private final Roster roster;
    private @Nullable Round round;

    TwinCheck(Rpc rpc, Roster roster) {
        this.rpc = rpc;
        this.roster = roster;
    }

    @Override
    public void check(Consumer<Boolean> taken) {
        begin(taken, false);
    }

    void pinged() {
        if (round != null) {
            round.end(false);
        }
    }

    private void begin(Consumer<Boolean> taken, boolean answeredBefore) {
        var next = new Round(taken, answeredBefore);
        round = next;
        rpc.scheduler().soon(next::ask);
    }

    /** The seeds come first, since they are the nodes whose addresses are surest to be right. */
    private Set<Integer> others() {
        int self = roster.self().id();
        List<Integer> all = roster.view().nodeIds();
        var others = new LinkedHashSet<>(
                roster.seeds().stream().limit(MOST_ASKED / 2).toList());
        int first = rpc.random().nextInt(Math.max(1, all.size()));
        for (int i = 0; i < Math.min(DRAWS, all.size()) && others.size() < MOST_ASKED; i++) {
            others.add(all.get((first + i) % all.size()));
            others.remove(self);
        }
        return others;
    }

    private final class Round {
        private final Consumer<Boolean> taken;
        private final boolean answeredBefore;
        private int awaited;
        private boolean heard;
        private boolean answered;
        private boolean ended;

        Round(Consumer<Boolean> taken, boolean answeredBefore) {
            this.taken = taken;
            this.answeredBefore = answeredBefore;
        }

        void ask() {
            Set<Integer> others = others();
            awaited = others.size();
            var question = new HealthMethods.Suspect(roster.self().id());
            for (int other : others) {
                rpc.ask(
                        List.of(other),
                        HealthMethods.PROBE,
                        Priority.HEARTBEAT,
                        question,
                        HealthTimes.TWIN_PROBE_NS,
                        this::told);
            }
            if (others.isEmpty()) {
                end(false);
            }
        }

        private void told(HealthMethods.@Nullable Testimony testimony) {
            heard |= testimony != null;
            answered |= testimony != null && testimony.reached();
            if (--awaited > 0 || ended) {
                return;
            }
            if (heard && (!answered || answeredBefore)) {
                end(answered);
            } else {
                // One answer may be a late one from this node's last process.
                rpc.scheduler().after(Timeouts.SILENT_NS, () -> {
                    if (!ended) {
                        begin(taken, answered);
                    }
                });
            }
        }

        void end(boolean isTaken) {
            if (!ended) {
                ended = true;
                round = null;
                taken.accept(isTaken);
            }
        }
    }
}
