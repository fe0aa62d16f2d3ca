package dev.tidepool.server.credential;

import dev.tidepool.access.Access;
import dev.tidepool.clock.SecondOpinion;
import dev.tidepool.env.Claims;
import dev.tidepool.node.Node;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Responder;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.KeyRing;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.transport.Renewal;
import dev.tidepool.transport.Transport;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Serves {@link Renewal}, {@link PairKeys} and {@link HolderPage}. */
public final class CredentialService {
    private CredentialService() {}

    /** Runs on the node's loop. {@code cluster} has the keys that are in use. */
    public static void serve(Node node, Transport transport, Supplier<ClusterFile> cluster, SecondOpinion time) {
        var holders = new HolderLog(transport.loop(), node.access());
        transport.watchHolders(holders::heard);
        node.dispatcher().serve(HolderPage.METHOD, (last, responder) -> responder.answer(holders.after(last)));
        node.dispatcher()
                .serve(Renewal.METHOD, (proof, responder) -> renew(node, cluster.get(), time, proof, responder));
        node.dispatcher().serve(PairKeys.METHOD, (pair, responder) -> {
            KeyRing ring = cluster.get().keys();
            if (!pair.isOpenTo(responder.claims())) {
                responder.deny(Denial.FORBIDDEN);
            } else if (node.roster().ready() && ring.keys().containsKey(responder.keyId())) {
                if (!pair.hasEnded(node.access()::hasPassed)) {
                    // A later key's secret would outlast the caller's.
                    responder.answer(pair.keys(
                            ring.asOf(responder.keyId()), node.roster().view()::generationOf));
                } else if (node.clock().isKnown() || pair.hasEnded(expiry -> false)) {
                    responder.answer(new PairKeys(List.of())); // That closes connections, so one clock is not enough.
                }
            }
        });
    }

    /**
     * A later expiry counts on every node, so it is given only by a time that others have just confirmed. The old
     * credential is judged again by that time. A node that lacks the time or the server stays silent.
     */
    private static void renew(
            Node node,
            ClusterFile cluster,
            SecondOpinion time,
            Renewal.Proof proof,
            Responder<Renewal.Offer> responder) {
        Claims claims = responder.claims();
        String server = claims == null ? null : node.roster().view().serverWithHash(claims.holder());
        if (claims == null || server == null || node.roster().view().server(server) == null) {
            return;
        }
        Access access = node.access();
        int level = node.roster().view().protocol();
        Renewal.Offer offer =
                Renewal.offer(cluster, server, claims, proof, level, access.nowSeconds(), access::expiryAfter);
        if (offer == null) {
            responder.deny(Denial.FORBIDDEN);
        } else if (offer.expirySeconds() == claims.expirySeconds()) {
            responder.answer(offer);
        } else if (node.clock().isKnown()) {
            time.confirm(() -> {
                if (!responder.denyIfEnded()) {
                    responder.answer(Objects.requireNonNull(Renewal.offer(
                            cluster, server, claims, proof, level, access.nowSeconds(), access::expiryAfter)));
                }
            });
        }
    }
}
