package dev.tidepool.client;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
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

    /** The one that was last in use, while some nodes still take it. */
    private @Nullable Credential givenUp;

    private boolean spareIsNew;
    private long weighedNs;
    private long reviewedNs;
    private long renewAtNs;
    private final RetryPauses retries = new RetryPauses(RENEW_AGAIN_NS, RENEW_EVERY_NS);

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
        if (spare != null && spareIsNew) {
            tryOut(spare);
            return inUse;
        }
        if (spare != null && (awaitsGiven() || home.eventLoop().call(() -> refusals.since(sinceNs) != null))) {
            weigh(spare);
        }
        if (copy != null && reviewedNs - renewAtNs >= 0) {
            renew(copy);
        }
        return inUse;
    }

    private void tryOut(Credential candidate) {
        Ending<PathProbe.Echo> ending = ask(someNodes(), candidate, PathProbe.ECHO, PathProbe.Echo.EMPTY)
                .join();
        if (ending.reply != null) {
            changeOver(candidate);
        } else if (ending.refusal != null) {
            ClientLog.log(
                    Level.WARNING,
                    "Keeping the old keys: nodes refuse " + candidate + ", as " + ending.refusal.because());
        }
        spareIsNew = ending.reply == null && ending.refusal == null;
    }

    /** Whether the file's credential was given up, and it is time to try it again. */
    private boolean awaitsGiven() {
        return given.equals(givenUp) && given.equals(spare) && reviewedNs - weighedNs >= RENEW_AGAIN_NS;
    }

    /** One node's refusal says little, as its own keys may be wrong. So it takes a majority to leave a credential, or to return. */
    private void weigh(Credential candidate) {
        weighedNs = reviewedNs;
        List<Integer> nodes = someNodes();
        var ofInUse = probe(nodes, inUse.credential());
        long taking = taking(probe(nodes, candidate));
        long keeping = taking(ofInUse);
        boolean returning = candidate.equals(givenUp) && candidate.equals(given);
        if (returning ? 2 * taking > keeping : taking > 2 * keeping) {
            givenUp = keeping > 0 ? inUse.credential() : null;
            changeOver(candidate);
        } else if (taking == 0 && keeping > 0) {
            givenUp = null; // Further probes would show as a lockout.
        }
    }

    private List<CompletableFuture<Ending<PathProbe.Echo>>> probe(List<Integer> nodes, Credential as) {
        return nodes.stream()
                .map(node -> ask(List.of(node), as, PathProbe.ECHO, PathProbe.Echo.EMPTY))
                .toList();
    }

    private static long taking(List<CompletableFuture<Ending<PathProbe.Echo>>> probes) {
        return probes.stream().filter(probe -> probe.join().reply != null).count();
    }

    private void changeOver(Credential candidate) {
        spare = inUse.credential();
        inUse = inUse.with(candidate);
        renewAtNs = reviewedNs;
    }

    private void renew(KeptCredential into) {
        Renewal.Offer offer = ask(someNodes(), inUse.credential(), Renewal.METHOD, Renewal.Proof.of(inUse.credential()))
                .join()
                .reply;
        if (offer != null) {
            inUse = inUse.with(offer.appliedTo(inUse.credential()));
            saved = inUse.credential().equals(saved) || into.save(inUse) ? inUse.credential() : saved;
        }
        // Each failure doubles the pause, since a whole fleet may be asking nodes that are down or lack the method.
        renewAtNs = reviewedNs + (offer != null ? RENEW_EVERY_NS : retries.nextNs());
        if (offer != null) {
            retries.reset();
        }
    }

    /** Asks the nodes in turn as a party of its own, so that a refusal is not taken for one of the credential in use. */
    private <Q extends Writable, R extends Writable> CompletableFuture<Ending<R>> ask(
            List<Integer> nodes, Credential as, Method<Q, R> method, Q request) {
        var ending = new CompletableFuture<Ending<R>>();
        home.run(() -> {
            Party party = home.transport().client(null, as);
            var rpc = new Rpc(party, home.eventLoop(), home.rpc().random());
            long startNs = home.eventLoop().nowNs();
            rpc.ask(nodes, method, Priority.CLIENT, request, Timeouts.USUAL_NS, reply -> {
                party.close();
                ending.complete(new Ending<>(reply, rpc.refusals().since(startNs)));
            });
        });
        // The loop may be closed meanwhile.
        return ending.completeOnTimeout(new Ending<>(null, null), 2 * Timeouts.USUAL_NS, TimeUnit.NANOSECONDS);
    }

    private List<Integer> someNodes() {
        List<Integer> nodes = home.eventLoop().call(home::nodesToAsk);
        Collections.shuffle(nodes);
        return nodes.subList(0, Math.min(Seat.PER_CELL, nodes.size()));
    }
}
