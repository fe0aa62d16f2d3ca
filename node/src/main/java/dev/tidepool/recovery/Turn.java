package dev.tidepool.recovery;

import dev.tidepool.consensus.Install;
import dev.tidepool.creation.Installer;
import dev.tidepool.recovery.Turnstile.Holder;
import dev.tidepool.recovery.Turnstile.Push;
import dev.tidepool.recovery.Turnstile.Verb;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One recovery's sole right to change the cluster, granted by every node. Without it, two runs could each give a shard a
 * new cell. The later would forget the names created in the earlier, and one name could get two cells.
 */
public final class Turn {
    private final RollCall nodes;
    private final Holder self;

    public Turn(RollCall nodes, String description) {
        this.nodes = nodes;
        this.self = Holder.ofRecovery(nodes.rpc.random().nextLong(), description);
    }

    /**
     * {@code done} hears why this run does not have the turn, if it does not. It must {@link #leave} either way.
     *
     * @param takeOver the operator's word that any earlier run has ended
     */
    public void take(boolean takeOver, Consumer<Optional<String>> done) {
        // Two that take over at once are both granted by every node, so only a second look tells who kept it.
        Runnable take = () -> pushAll(takeOver ? Verb.TAKE_OVER : Verb.TAKE, granted -> pushAll(Verb.LOOK, done));
        new Turnstiles(nodes.rpc, nodes.roster).sweep(self, swept -> take.run());
    }

    /** Asks again before a change. One node's word is enough, as a rival does nothing until it has them all. */
    public void confirm(Consumer<Optional<String>> done) {
        List<Integer> all = nodes.roster.nodeIds();
        List<Integer> one = List.of(all.get(nodes.rpc.random().nextInt(all.size())));
        nodes.askAll(one, Turnstile.METHOD, new Push(Verb.LOOK, self), holders -> {
            done.accept(holders.isEmpty() ? Optional.of("a node did not answer") : objection(holders));
        });
    }

    /** Nodes take this run's states only while it has their turn, so a successor finds all that it ever installs. */
    public Installer<?> installer() {
        return new Installer<>(Turnstile.INSTALL, states -> new Turnstile.InTurn(self.id(), new Install(states)));
    }

    public void leave(Runnable done) {
        pushAll(Verb.LEAVE, left -> done.run());
    }

    private void pushAll(Verb verb, Consumer<Optional<String>> done) {
        nodes.askAll(
                nodes.roster.nodeIds(), Turnstile.METHOD, new Push(verb, self), all -> done.accept(objection(all)));
    }

    private Optional<String> objection(List<Holder> holders) {
        return holders.stream()
                .filter(holder -> !holder.equals(self))
                .map(holder -> holder.equals(Holder.NOBODY)
                        ? "a node has restarted, or another recovery has run meanwhile"
                        : holder.objection())
                .min(Comparator.naturalOrder());
    }
}
