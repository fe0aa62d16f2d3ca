package dev.tidepool.recovery;

import dev.tidepool.recovery.Turnstile.Holder;
import dev.tidepool.recovery.Turnstile.Verb;
import dev.tidepool.roster.RosterView;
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
    private final Turnstiles turnstiles;
    private final RosterView roster;
    private final Holder self;
    private final Holder notice;

    /**
     * What the nodes said.
     *
     * @param rival the description of another run that has the turn somewhere
     * @param unheard the nodes that another run may be about to stop
     * @param inherited the nodes that this rollout held already, whose restart may still come
     * @param added the step's nodes that were free. The caller must {@link #leave} them if it does not take the step
     */
    public record Answer(Optional<String> rival, List<Integer> unheard, List<Integer> inherited, Set<Integer> added) {}

    /** A run with the id and description of an earlier one inherits its turn. */
    public StopTurn(Rpc rpc, RosterView roster, long id, String description) {
        turnstiles = new Turnstiles(rpc, roster);
        this.roster = roster;
        self = Holder.ofRollout(id, description);
        notice = Holder.ofNotice(id, description);
    }

    public void inherited(Consumer<List<Integer>> done) {
        turnstiles.push(roster.nodeIds(), Verb.LOOK, self, holders -> done.accept(Turnstiles.heldBy(self, holders)));
    }

    public void take(Set<Integer> step, Consumer<Answer> done) {
        // A run that was killed may have left its notice.
        turnstiles.sweep(
                self, swept -> turnstiles.free(List.of(notice), swept, before -> take(step, self, before, done)));
    }

    /** For a step of nodes that are down, and so can keep nothing. All others keep the turn, and stay open to seats. */
    public void postNotice(Consumer<Answer> done) {
        turnstiles.sweep(self, before -> take(before.keySet(), notice, before, done));
    }

    private void take(Set<Integer> step, Holder as, Map<Integer, Holder> before, Consumer<Answer> done) {
        List<Integer> all = List.copyOf(roster.nodeIds());
        List<Integer> others = all.stream().filter(node -> !step.contains(node)).toList();
        // At a node that missed the first look, a new hold could not be told from an inherited one.
        List<Integer> asked = before.keySet().stream().filter(step::contains).toList();
        List<Integer> added = Turnstiles.heldBy(Holder.NOBODY, before).stream()
                .filter(step::contains)
                .toList();
        turnstiles.push(
                asked,
                Verb.TAKE,
                as,
                taken -> turnstiles.push(others, Verb.LOOK, self, seen -> {
                    var holders = new TreeMap<>(taken);
                    holders.putAll(seen);
                    done.accept(new Answer(
                            holders.values().stream()
                                    .filter(holder ->
                                            !List.of(self, as, Holder.NOBODY).contains(holder))
                                    .map(Holder::objection)
                                    .findFirst(),
                            all.stream()
                                    .filter(node -> !holders.containsKey(node))
                                    .toList(),
                            Turnstiles.heldBy(self, holders).stream()
                                    .filter(node -> !added.contains(node))
                                    .toList(),
                            Set.copyOf(added)));
                }));
    }

    public void leave(Set<Integer> nodes, Runnable done) {
        turnstiles.push(nodes, Verb.LEAVE, self, left -> done.run());
    }

    public void withdrawNotice(Runnable done) {
        turnstiles.push(roster.nodeIds(), Verb.LEAVE, notice, left -> done.run());
    }

    /** On the operator's word that all other runs have ended, and that no restart is pending. */
    public void freeAll(Runnable done) {
        turnstiles.push(roster.nodeIds(), Verb.TAKE_OVER, Holder.NOBODY, freed -> done.run());
    }
}
