package dev.tidepool.repair.sync;

import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.antientropy.SyncRequest.Known;
import dev.tidepool.antientropy.SyncRequest.Reply;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.Health;
import dev.tidepool.repair.batch.Links;
import dev.tidepool.repair.batch.Relay;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a partner for decided states, and through a third node too if the partner is up but has not been answering. A
 * decided state is true whoever brings it. The third node keeps nothing.
 */
public final class StateRelay {
    public static final Method<Relay.Parcel<SyncRequest>, Reply> METHOD =
            new Method<>(MethodCode.REPAIR_RELAY_STATES, Relay.Parcel.reader(SyncRequest::read), Reply::read);

    private final Rpc rpc;
    private final Health health;
    private final Links links;

    /** The partners that did not answer the last question themselves. */
    private final Set<Integer> silent = new HashSet<>(0);

    /** The questions that this node is passing on, so that one that is repeated is not passed on again. */
    private final Set<Relay.Parcel<SyncRequest>> relayed = new HashSet<>(0);

    /** The node that was last heard from. */
    private @Nullable Integer inReach;

    public StateRelay(Rpc rpc, Dispatcher dispatcher, Health health, Links links) {
        this.rpc = rpc;
        this.health = health;
        this.links = links;
        Relay.serve(dispatcher, links, METHOD, this::passOn);
    }

    /** Whether {@link #ask} is worth trying, and would add to nobody's overload. */
    boolean mayAnswer(int node) {
        return links.isCalm(node) && (!links.isSlow(node) || links.isOutOfReach(node));
    }

    /** Whether this node was just cut off, and still does not hear the partner itself. */
    boolean isStillCutFrom(int partner) {
        return health.rejoining() && silent.contains(partner);
    }

    /** As {@link SyncRequest#askForStates}. */
    void ask(int partner, List<Known> cells, long patienceNs, Consumer<@Nullable Reply> done) {
        boolean cut = silent.contains(partner) || links.isOutOfReach(partner);
        Integer third = cut && links.isCalm(partner) ? thirdNodeFor(partner) : null;
        var first = new FirstAnswer(third == null ? 1 : 2, done);
        SyncRequest.askForStates(rpc, partner, cells, patienceNs, reply -> {
            if (reply == null) {
                silent.add(partner);
            } else {
                silent.remove(partner);
                inReach = partner;
            }
            if (!cut && isStillCutFrom(partner) && links.isCalm(partner)) {
                ask(partner, cells, patienceNs, done); // The cut may have healed only in part.
            } else {
                first.accept(reply);
            }
        });
        if (third != null) {
            var question = new Relay.Parcel<>(partner, SyncRequest.ofFirst(cells));
            rpc.ask(List.of(third), METHOD, Priority.BACKGROUND, question, patienceNs, reply -> {
                if (reply != null) {
                    inReach = third;
                } else if (third.equals(inReach)) {
                    inReach = null;
                }
                first.accept(reply);
            });
        }
    }

    private @Nullable Integer thirdNodeFor(int partner) {
        Integer heard = health.rejoining() ? Integer.valueOf(health.lastHeard()) : inReach;
        if (heard != null && heard != partner && links.isCalm(heard)) {
            return heard;
        }
        return links.thirdNodeFor(partner);
    }

    private void passOn(int partner, SyncRequest request, Consumer<@Nullable Reply> done) {
        var question = new Relay.Parcel<>(partner, request);
        if (!relayed.add(question)) {
            done.accept(null);
            return;
        }
        SyncRequest.askForStates(rpc, partner, request.cells(), Timeouts.SHORT_NS, reply -> {
            relayed.remove(question);
            done.accept(reply);
        });
    }

    /** Passes on the first answer, or null once no way has brought one. */
    private static final class FirstAnswer implements Consumer<@Nullable Reply> {
        private final Consumer<@Nullable Reply> done;
        private int awaited;

        FirstAnswer(int ways, Consumer<@Nullable Reply> done) {
            awaited = ways;
            this.done = done;
        }

        @Override
        public void accept(@Nullable Reply reply) {
            if (awaited > 0 && (--awaited == 0 || reply != null)) {
                awaited = 0;
                done.accept(reply);
            }
        }
    }
}
