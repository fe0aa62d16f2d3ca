package dev.tidepool.recovery;

import dev.tidepool.consensus.Install;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Responder;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A node's memory of which recovery has the {@link Turn}. It never expires, since a paused run looks like a dead one. It
 * is not saved: a restart frees this node, but a rival needs all of them. A rollout's {@link StopTurn} is kept
 * here too.
 */
public final class Turnstile {
    static final Method<Push, Holder> METHOD = new Method<>(MethodCode.RECOVERY_TURN, Push::read, Holder::read);

    /** A node at which the sender does not have the turn reports no holdings. */
    static final Method<InTurn, Install.Report> INSTALL =
            new Method<>(MethodCode.RECOVERY_INSTALL, InTurn::read, Install.Report::read);

    /** A rollout that was killed must not keep seats from a node for good. */
    static final long STOP_EXPECTED_NS = 600 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private final Runnable onRecovery;
    private Holder holder = Holder.NOBODY;
    private long pushedNs;

    /** {@code onRecovery} runs when one begins or ends. */
    public Turnstile(Scheduler scheduler, Runnable onRecovery) {
        this.onRecovery = onRecovery;
        this.scheduler = scheduler;
    }

    enum Verb {
        LOOK,
        TAKE,
        TAKE_OVER,
        LEAVE;

        static final List<Verb> ALL = List.of(values());
    }

    /** One run, with a random id, and a description by which an operator can find it. */
    record Holder(long id, String description) implements Writable {
        static final Holder NOBODY = new Holder(0, "");

        static Holder ofRecovery(long random, String description) {
            return new Holder(random | 1, description);
        }

        static Holder ofRollout(long random, String description) {
            return new Holder((random << 2) | 2, description);
        }

        /** A rollout's, at a node that it does not mean to stop. */
        static Holder ofNotice(long random, String description) {
            return new Holder(random << 2, description);
        }

        boolean stopsNode() {
            return (id & 3) == 2;
        }

        boolean isRecovery() {
            return (id & 1) == 1;
        }

        String objection() {
            return (isRecovery() ? "another recovery has not finished: " : "a rollout is taking a step: ")
                    + description;
        }

        static Holder read(WireReader in) {
            return new Holder(in.int64(), in.text());
        }

        @Override
        public void write(WireWriter out) {
            out.int64(id).text(description);
        }
    }

    /** The answer is the holder after it. */
    record Push(Verb verb, Holder by) implements Writable {
        static Push read(WireReader in) {
            return new Push(in.oneOf(Verb.ALL), Holder.read(in));
        }

        @Override
        public void write(WireWriter out) {
            out.varint(Verb.ALL.indexOf(verb)).value(by);
        }
    }

    /** A seal or a new shard, from the run with this id. */
    record InTurn(long run, Install install) implements Writable {
        static InTurn read(WireReader in) {
            return new InTurn(in.int64(), Install.read(in));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(run).value(install);
        }
    }

    /** A seat that this node took now would be missing from the rollout's check of slack. */
    public boolean expectsStop() {
        return holder.stopsNode() && scheduler.nowNs() - pushedNs < STOP_EXPECTED_NS;
    }

    public boolean hasRecovery() {
        return holder.isRecovery();
    }

    public void serve(Dispatcher dispatcher, BiConsumer<Install, Responder<Install.Report>> installs) {
        dispatcher.serve(INSTALL, (request, responder) -> {
            if (!holder.equals(Holder.NOBODY) && holder.id() == request.run()) {
                installs.accept(request.install(), responder);
            } else {
                responder.answer(new Install.Report(List.of()));
            }
        });
        dispatcher.serve(METHOD, (push, responder) -> {
            boolean hadRecovery = hasRecovery();
            holder = switch (push.verb()) {
                case LOOK -> holder;
                case TAKE -> holder.equals(Holder.NOBODY) ? push.by() : holder;
                case TAKE_OVER -> push.by();
                case LEAVE -> holder.equals(push.by()) ? Holder.NOBODY : holder;
            };
            if (hasRecovery() != hadRecovery) {
                onRecovery.run();
            }
            if (holder.equals(push.by())) {
                pushedNs = scheduler.nowNs();
            }
            responder.answer(holder);
        });
    }
}
