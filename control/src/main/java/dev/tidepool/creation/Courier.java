package dev.tidepool.creation;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.TimeOfDay;
import dev.tidepool.wire.Writable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries items to nodes, one message to each node at a time. Items gather while a message is out, so batches grow
 * with the load and no node is sent more than it has asked for by answering. Its callers bound the items.
 */
final class Courier<I, A, Q extends Writable, R extends Writable> {
    /** A message's share of patience: a busy node takes longer over a large one, and more depends on its answer. */
    private static final long PATIENCE_PER_ITEM_NS = 30 * Scheduler.MS;

    private final Rpc rpc;
    private final Service<I, A, Q, R> service;
    private final long patienceNs;
    private final IntConsumer onSilent;
    private final BooleanSupplier noSpare;
    private final Map<Integer, Lane> lanes = new HashMap<>();

    /** A method whose request is a list of items, and whose reply is an answer to each. */
    record Service<I, A, Q extends Writable, R extends Writable>(
            Method<Q, R> method,
            Priority priority,
            int maxItems,
            ToIntFunction<I> countsAs,
            Function<List<I>, Q> pack,
            Function<R, List<A>> unpack) {}

    /** Hears a node's answer to one item, or null if the node stayed silent. */
    interface Recipient<A> {
        void heard(int node, @Nullable A answer);
    }

    private record Parcel<I, A>(I item, Recipient<A> recipient) {}

    Courier(Rpc rpc, Service<I, A, Q, R> service, long patienceNs, IntConsumer onSilent, BooleanSupplier noSpare) {
        this.rpc = rpc;
        this.service = service;
        this.patienceNs = patienceNs;
        this.onSilent = onSilent;
        this.noSpare = noSpare;
    }

    void send(int node, I item, Recipient<A> recipient) {
        lanes.computeIfAbsent(node, Lane::new).add(new Parcel<>(item, recipient));
    }

    /** What is on its way to one node. */
    private final class Lane implements Rpc.Listener<R> {
        private final int node;
        private final ArrayDeque<Parcel<I, A>> queue = new ArrayDeque<>();
        private List<Parcel<I, A>> out = List.of();
        private Runnable resend = () -> {};
        private Runnable close = () -> {};
        private Scheduler.Timer timer = () -> {};
        private long deadlineNs;
        private long lastDeadlineNs;
        private boolean active;

        Lane(int node) {
            this.node = node;
        }

        void add(Parcel<I, A> parcel) {
            queue.add(parcel);
            if (!active) {
                active = true;
                rpc.scheduler().soon(this::sendNext);
            }
        }

        private void sendNext() {
            active = !queue.isEmpty();
            if (!active) {
                return;
            }
            out = new ArrayList<>();
            var items = new ArrayList<I>();
            int load = 0;
            while (load < service.maxItems() && !queue.isEmpty()) {
                Parcel<I, A> parcel = queue.remove();
                out.add(parcel);
                load += service.countsAs().applyAsInt(parcel.item());
                items.add(parcel.item());
            }
            Q request = service.pack().apply(items);
            Rpc.Exchange<Q, R> exchange = rpc.open(service.method(), service.priority(), this);
            resend = () -> exchange.send(List.of(node), request);
            close = exchange::close;
            deadlineNs = rpc.scheduler().nowNs() + patienceNs + out.size() * PATIENCE_PER_ITEM_NS;
            lastDeadlineNs = deadlineNs - patienceNs + Timeouts.PATIENT_NS;
            repeat();
        }

        private void repeat() {
            if (rpc.scheduler().nowNs() - deadlineNs < 0) {
                resend.run();
                timer = rpc.scheduler().after(Timeouts.PROMPT_NS, () -> {
                    waitOnIfAlive();
                    repeat();
                });
                return;
            }
            close.run();
            onSilent.accept(node);
            out.addAll(queue);
            queue.clear();
            out.forEach(parcel -> parcel.recipient().heard(node, null));
            sendNext();
        }

        /** A slow disk is worth waiting for if no other node can step in, but a dead node is not. */
        private void waitOnIfAlive() {
            if (!noSpare.getAsBoolean()) {
                return;
            }
            rpc.ask(List.of(node), TimeOfDay.METHOD, service.priority(), Nothing.NOTHING, Timeouts.PROMPT_NS, time -> {
                long nowNs = rpc.scheduler().nowNs();
                if (time != null) {
                    deadlineNs = nowNs + Math.max(deadlineNs - nowNs, Math.min(patienceNs, lastDeadlineNs - nowNs));
                }
            });
        }

        @Override
        public void answered(int from, R reply) {
            List<A> answers = service.unpack().apply(reply);
            List<Parcel<I, A>> delivered = out;
            if (answers.size() == delivered.size()) {
                timer.cancel();
                close.run();
                sendNext();
                for (int i = 0; i < answers.size(); i++) {
                    delivered.get(i).recipient().heard(node, answers.get(i));
                }
            }
        }

        @Override
        public void busy(int from, long retryAfterNs) {
            timer.cancel();
            timer = rpc.scheduler().after(Pacing.afterHintNs(retryAfterNs), this::repeat);
        }
    }
}
