package dev.tidepool.server;

import dev.tidepool.access.Access;
import dev.tidepool.clock.ClusterClock;
import dev.tidepool.clock.ExpiryClock;
import dev.tidepool.clock.SecondOpinion;
import dev.tidepool.clock.SharedDoubt;
import dev.tidepool.node.Node;
import dev.tidepool.rpc.Denial;
import dev.tidepool.server.credential.CredentialService;
import dev.tidepool.server.gateway.ProvisionService;
import dev.tidepool.server.gateway.access.TokenLog;
import dev.tidepool.transport.KeyRing;
import dev.tidepool.transport.RingSigner;
import dev.tidepool.transport.Transport;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;

/** Gives a node's {@link Access} what only a real process has: the time of day, the keys, and rejected packets. */
final class AccessWiring {
    private AccessWiring() {}

    /** Runs on the loop. */
    static TokenLog connect(NodeProcess process) {
        Node node = process.node();
        Transport transport = process.transport();
        Supplier<KeyRing> keys = process::keys;

        Access access = node.access();
        ClusterClock clock = node.clock();
        var expiry = new ExpiryClock(
                transport.loop(),
                () -> clock.isKnown() ? clock.nowUs() : 0,
                NodeProcess::wallClockUs,
                () -> keys.get().keys().keySet(),
                process.store());
        access.use(expiry, new RingSigner(keys));
        int self = node.roster().self().id();
        Supplier<List<Integer>> others = () ->
                node.roster().view().nodeIds().stream().filter(id -> id != self).toList();
        transport.loop().soon(new SharedDoubt(expiry, node.rpc(), node.dispatcher(), others)::start);
        var time = new SecondOpinion(
                expiry,
                node.rpc(),
                node.dispatcher(),
                () -> SecondOpinion.askedBy(node.roster().self(), node.roster().view()));
        CredentialService.serve(node, transport, () -> process.cluster().withKeys(keys.get()), time);
        new ProvisionService(process, time).serve();
        transport.watchCallers(
                claims -> access.objectionTo(claims) == null,
                (claims, source) -> access.refusals()
                        .add(
                                Denial.UNKNOWN_KEY,
                                1,
                                () -> (claims == null ? "a cluster file" : access.describe(claims)) + " from "
                                        + source.getHostString()));
        var tokens = new TokenLog(transport.loop(), access.refusals());
        node.reportTokens(() -> tokens.underOtherKeys(
                keys.get(), Instant.ofEpochSecond(access.nowSeconds()), access::objectionToToken));
        return tokens;
    }
}
