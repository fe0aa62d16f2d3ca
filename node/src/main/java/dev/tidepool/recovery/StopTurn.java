package dev.tidepool.recovery;

import dev.tidepool.env.Scheduler;
import dev.tidepool.recovery.Turnstile.Holder;
import dev.tidepool.recovery.Turnstile.Push;
import dev.tidepool.recovery.Turnstile.Verb;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A rollout's sole right to stop nodes. It takes the turn at the nodes of its step, and only then looks at all others, so
 * of two rollouts at least one sees the other. A node keeps the turn until its restart, which is just as long as needed.
 */
public final class StopTurn {
    private static final long PATIENCE_NS = 2 * Scheduler.SECOND;

    private final Rpc rpc;
    private final RosterView roster;
    private final Holder self;

    /**
     * What the nodes said.
     *
     * @param rival the description of another run that has the turn somewhere
     * @param unheard the nodes that another run may be about to stop
     */
    public record Answer(Optional<String> rival, List<Integer> unheard) {}

    /** A run with the id and description of one that was killed inherits its turn. */
    public StopTurn(Rpc rpc, RosterView roster, long id, String description) {
        this.rpc = rpc;
        this.roster = roster;
        self = Holder.ofRollout(id, description);
    }

    /** The caller must {@link #leave} the nodes that it then does not stop. */
    public void take(Set<Integer> step, Consumer<Answer> done) {
        List<Integer> all = List.copyOf(roster.nodeIds());
        List<Integer> others = all.stream().filter(node -> !step.contains(node)).toList();
        push(
                List.copyOf(step),
                new Push(Verb.TAKE, self),
                taken -> push(others, new Push(Verb.LEAVE, self), seen -> {
                    var holders = new TreeMap<>(taken);
                    holders.putAll(seen);
                    done.accept(new Answer(
                            holders.values().stream()
                                    .filter(holder -> !holder.equals(self) && !holder.equals(Holder.NOBODY))
                                    .map(Holder::objection)
                                    .findFirst(),
                            all.stream()
                                    .filter(node -> !holders.containsKey(node))
                                    .toList()));
                }));
    }

    public void leave(Set<Integer> step, Runnable done) {
        push(List.copyOf(step), new Push(Verb.LEAVE, self), left -> done.run());
    }

    /** On the operator's word that all other runs have ended. */
    public void freeAll(Runnable done) {
        push(List.copyOf(roster.nodeIds()), new Push(Verb.TAKE_OVER, Holder.NOBODY), freed -> done.run());
    }

    private void push(List<Integer> nodes, Push push, Consumer<Map<Integer, Holder>> done) {
        FanOut.ask(rpc, nodes, Turnstile.METHOD, Priority.CLIENT, push, PATIENCE_NS, done);
    }
}
