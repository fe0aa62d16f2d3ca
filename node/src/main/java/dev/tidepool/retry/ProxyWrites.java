package dev.tidepool.retry;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Responder;
import dev.tidepool.volumes.Volumes;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Runs {@link ProxyWrite}s in this node's cells, one at a time in each. */
public final class ProxyWrites {
    private static final long TIMEOUT_NS = 2 * Scheduler.SECOND;
    private static final int MAX_RUNNING = 64;
    private static final int HINT_MS = 50;

    private final Replicas replicas;
    private final Volumes volumes;
    private final LongSupplier nowUs;
    private final Set<Long> running = new HashSet<>();

    public ProxyWrites(Replicas replicas, Volumes volumes, LongSupplier nowUs) {
        this.replicas = replicas;
        this.volumes = volumes;
        this.nowUs = nowUs;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serve(ProxyWrite.METHOD, replicas.unlessFaulty(this::onWrite));
    }

    private void onWrite(ProxyWrite write, Responder<Nothing> responder) {
        Claims caller = responder.claims();
        if (caller != null && !caller.isServer(write.server())) {
            responder.deny(Denial.FORBIDDEN);
            return;
        }
        CellState state = replicas.state(write.cell());
        if (state == null || !state.membership().nodes().contains(replicas.node())) {
            // An answer would keep the asker from trying the others.
            responder.unable(HINT_MS);
        } else if (!write.isAllowed() || !mayRun(write, state)) {
            responder.answer(Nothing.NOTHING);
        } else if (write.stamp() > nowUs.getAsLong()) {
            // A stranger's stamp must never raise the horizon into the future.
            responder.unable(HINT_MS);
        } else if (running.size() == MAX_RUNNING || !running.add(write.cell())) {
            responder.unable(HINT_MS);
        } else {
            run(write, state.name(), settled -> {
                running.remove(write.cell());
                if (settled) {
                    responder.answer(Nothing.NOTHING);
                } else {
                    responder.unable(HINT_MS);
                }
            });
        }
    }

    /** It reads first, as this member's state may be behind. {@code done} hears whether the cell has answered. */
    private void run(ProxyWrite write, String name, Consumer<Boolean> done) {
        volumes.submit(name, Request.of(Transaction.READ, TIMEOUT_NS), read -> {
            if (read instanceof Outcome.Answered fresh && mayRun(write, fresh.state())) {
                Request keyed = Request.of(write.action(), TIMEOUT_NS).withKey(write.keyIn(name));
                volumes.submit(name, keyed, outcome -> done.accept(outcome instanceof Outcome.Answered));
            } else {
                done.accept(read instanceof Outcome.Answered || KeyedRequests.isNoSuchVolume(read));
            }
        });
    }

    private boolean mayRun(ProxyWrite write, CellState state) {
        return !state.isSystem()
                && !state.deleted()
                && state.membership().nodes().contains(replicas.node())
                && write.fitsIn(state, nowUs.getAsLong());
    }
}
