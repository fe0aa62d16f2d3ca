package dev.tidepool.recovery;

import dev.tidepool.consensus.Install;
import dev.tidepool.creation.Installer;
import dev.tidepool.recovery.Turnstile.Holder;
import dev.tidepool.recovery.Turnstile.Push;
import dev.tidepool.recovery.Turnstile.Verb;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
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
        nodes.ask(
                all.get(nodes.rpc.random().nextInt(all.size())),
                Turnstile.METHOD,
                new Push(Verb.LOOK, self),
                holder -> done.accept(objection(holder)),
                () -> done.accept(Optional.of("a node did not answer")));
    }

    /** Nodes take this run's states only while it has their turn, so a successor finds all that it ever installs. */
    public Installer<?> installer() {
        return new Installer<>(Turnstile.INSTALL, states -> new Turnstile.InTurn(self.id(), new Install(states)));
    }

    public void leave(Runnable done) {
        pushAll(Verb.LEAVE, left -> done.run());
    }

    private void pushAll(Verb verb, Consumer<Optional<String>> done) {
        var objections = new TreeSet<String>();
        nodes.over(
                nodes.roster.nodeIds(),
                (node, next) -> nodes.ask(
                        node,
                        Turnstile.METHOD,
                        new Push(verb, self),
                        holder -> {
                            objection(holder).ifPresent(objections::add);
                            next.run();
                        },
                        next),
                () -> done.accept(objections.stream().findFirst()));
    }

    private Optional<String> objection(Holder holder) {
        if (holder.equals(self)) {
            return Optional.empty();
        }
        return Optional.of(
                holder.equals(Holder.NOBODY)
                        ? "a node has restarted, or another recovery has run meanwhile"
                        : holder.objection());
    }
}
