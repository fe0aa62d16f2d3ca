package dev.tidepool.client;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Refusals;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.transport.KeyWatcher;
import dev.tidepool.transport.Party;
import dev.tidepool.transport.Renewal;
import dev.tidepool.wire.Writable;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a client's credential. It gives one up only for one that a node has taken, and has it renewed if there is a
 * place to keep it. It runs on the {@link KeyWatcher}'s thread, and waits there for nodes.
 */
final class CredentialKeeper implements UnaryOperator<AccessFile> {
    private static final long PATIENCE_NS = 2 * Scheduler.SECOND;

    /** A node decides by the cluster's time whether a renewal is due, so this machine's clock plays no part. */
    private static final long RENEW_EVERY_NS = 600 * Scheduler.SECOND;

    private static final long RENEW_AGAIN_NS = 10 * Scheduler.SECOND;

    private final ClientLoop home;
    private final Refusals refusals;
    private final @Nullable KeptCredential copy;
    private CredentialFile inUse;
    private Credential given;
    private @Nullable Credential saved;

    /** The other one that is at hand. It is tried while it is new, and whenever the one in use is refused. */
    private @Nullable Credential spare;

    private boolean spareIsNew;
    private long reviewedNs;
    private long renewAtNs;
    private long retryPauseNs = RENEW_AGAIN_NS;

    /** How a request ended: with a reply, a refusal, or neither. */
    private record Ending<R>(@Nullable R reply, @Nullable Denial refusal) {}

    CredentialKeeper(ClientLoop home, Refusals refusals, CredentialFile first, @Nullable KeptCredential copy) {
        this.home = home;
        this.refusals = refusals;
        this.copy = copy;
        inUse = first;
        given = first.credential();
        CredentialFile kept = copy == null ? null : copy.load();
        saved = kept == null ? null : kept.credential();
        spare = given.equals(saved) ? null : saved;
        reviewedNs = home.eventLoop().nowNs();
        renewAtNs = reviewedNs;
    }

    @Override
    public AccessFile apply(AccessFile latest) {
        Credential read = ((CredentialFile) latest).credential();
        if (!read.equals(given)) {
            given = read;
            spare = read.equals(inUse.credential()) ? spare : read;
            spareIsNew = !inUse.credential().outlasts(read);
        }
        long sinceNs = reviewedNs;
        reviewedNs = home.eventLoop().nowNs();
        if (spare != null && (spareIsNew || home.eventLoop().call(() -> refusals.since(sinceNs) != null))) {
            tryOut(spare);
        } else if (copy != null && reviewedNs - renewAtNs >= 0) {
            renew(copy);
        }
        return inUse;
    }

    private void tryOut(Credential candidate) {
        Ending<PathProbe.Echo> ending = ask(candidate, PathProbe.ECHO, PathProbe.Echo.EMPTY);
        if (ending.reply != null) {
            spare = inUse.credential();
            inUse = inUse.with(candidate);
            renewAtNs = reviewedNs;
        } else if (ending.refusal != null && spareIsNew) {
            ClientLog.log(
                    Level.WARNING,
                    "Keeping the old keys: nodes refuse " + candidate + ", as " + ending.refusal.because());
        }
        spareIsNew &= ending.reply == null && ending.refusal == null;
    }

    private void renew(KeptCredential into) {
        Renewal.Offer offer = ask(inUse.credential(), Renewal.METHOD, Renewal.Proof.of(inUse.credential())).reply;
        if (offer != null) {
            inUse = inUse.with(offer.appliedTo(inUse.credential()));
            saved = inUse.credential().equals(saved) || into.save(inUse) ? inUse.credential() : saved;
        }
        // Each failure doubles the pause, since a whole fleet may be asking nodes that are down or lack the method.
        renewAtNs = reviewedNs + (offer != null ? RENEW_EVERY_NS : retryPauseNs);
        retryPauseNs = offer != null ? RENEW_AGAIN_NS : Math.min(2 * retryPauseNs, RENEW_EVERY_NS);
    }

    /** Asks a few nodes as a party of its own, so that a refusal is not taken for one of the credential in use. */
    private <Q extends Writable, R extends Writable> Ending<R> ask(Credential as, Method<Q, R> method, Q request) {
        var ending = new CompletableFuture<Ending<R>>();
        home.run(() -> {
            Party party = home.transport().client(null, as);
            var rpc = new Rpc(party, home.eventLoop(), home.rpc().random());
            long startNs = home.eventLoop().nowNs();
            rpc.ask(someNodes(), method, Priority.CLIENT, request, PATIENCE_NS, reply -> {
                party.close();
                ending.complete(new Ending<>(reply, rpc.refusals().since(startNs)));
            });
        });
        // The loop may be closed meanwhile.
        return ending.completeOnTimeout(new Ending<>(null, null), 2 * PATIENCE_NS, TimeUnit.NANOSECONDS)
                .join();
    }

    private List<Integer> someNodes() {
        var nodes = new ArrayList<>(
                home.directory().loaded()
                        ? home.directory().nodeIds()
                        : home.cluster().seedIds());
        Collections.shuffle(nodes);
        return nodes.subList(0, Math.min(Seat.PER_CELL, nodes.size()));
    }
}
