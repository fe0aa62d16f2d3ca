package dev.tidepool.recovery;

import dev.tidepool.env.Timeouts;
import dev.tidepool.recovery.Turnstile.Holder;
import dev.tidepool.recovery.Turnstile.Push;
import dev.tidepool.recovery.Turnstile.Verb;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Pushes the {@link Turnstile} of many nodes at once. Each answer is the holders at the nodes that were heard. */
final class Turnstiles {

    private final Rpc rpc;
    private final RosterView roster;

    Turnstiles(Rpc rpc, RosterView roster) {
        this.rpc = rpc;
        this.roster = roster;
    }

    void push(Collection<Integer> nodes, Verb verb, Holder by, Consumer<Map<Integer, Holder>> done) {
        FanOut.ask(
                rpc,
                List.copyOf(nodes),
                Turnstile.METHOD,
                Priority.CLIENT,
                new Push(verb, by),
                Timeouts.USUAL_NS,
                done);
    }

    /**
     * Looks at all nodes, and frees those that missed the end of a recovery: one that most nodes say they do not have.
     * Should it be just starting instead, that does no more to it than their restart would. A notice stays, as it is in
     * force however few nodes have it.
     */
    void sweep(Holder by, Consumer<Map<Integer, Holder>> done) {
        List<Integer> all = List.copyOf(roster.nodeIds());
        push(all, Verb.LOOK, by, holders -> {
            List<Holder> ended = holders.values().stream()
                    .distinct()
                    .filter(holder -> holder.isRecovery()
                            && 2 * (holders.size() - Collections.frequency(holders.values(), holder)) > all.size())
                    .toList();
            free(ended, holders, done);
        });
    }

    /** Leaves in the name of each of the {@code ended}, and brings {@code holders} up to date. */
    void free(List<Holder> ended, Map<Integer, Holder> holders, Consumer<Map<Integer, Holder>> done) {
        if (ended.isEmpty()) {
            done.accept(holders);
            return;
        }
        push(heldBy(ended.get(0), holders), Verb.LEAVE, ended.get(0), now -> {
            holders.putAll(now);
            free(ended.subList(1, ended.size()), holders, done);
        });
    }

    static List<Integer> heldBy(Holder holder, Map<Integer, Holder> holders) {
        return holders.keySet().stream()
                .filter(node -> holder.equals(holders.get(node)))
                .toList();
    }
}
