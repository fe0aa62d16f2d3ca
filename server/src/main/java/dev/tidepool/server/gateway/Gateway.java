package dev.tidepool.server.gateway;

import dev.tidepool.access.Access;
import dev.tidepool.index.NameIndex;
import dev.tidepool.roster.Roster;
import dev.tidepool.server.ListenAddress;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.server.gateway.api.Quota;
import dev.tidepool.server.gateway.api.VolumeApi;
import dev.tidepool.server.gateway.http.HttpServer;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.server.gateway.http.Tls;
import dev.tidepool.server.gateway.http.TokenDoorman;
import dev.tidepool.server.monitor.MonitorApi;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node's HTTP and gRPC port. */
public final class Gateway implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

    private final Routes routes = new Routes();
    private final NodeBackend backend;
    private final NameIndex ownCells;
    private final HttpServer server;
    private final String url;

    /** When the port uses TLS. */
    public enum Security {
        /** Always, but probes and other calls with no token may do without if both the port and the node's address are on loopback. */
        AUTO,
        /** Always, for every caller. */
        STRICT,
        /** Never, for a port behind a proxy that does the TLS. */
        PROXIED
    }

    /**
     * What a gateway is started with.
     *
     * @param host the name or address under which callers know the node
     * @param supplied the operator's certificate. Without one, the cluster's {@link Authority} issues it
     */
    public record Config(
            Path clusterFile,
            InetSocketAddress bind,
            String host,
            Security security,
            @Nullable SslContextBuilder supplied) {
        public boolean needsTls() {
            boolean local = bind.getAddress().isLoopbackAddress() && !isForwardedTo();
            return supplied != null || security == Security.STRICT || (security == Security.AUTO && !local);
        }

        /** A loopback port of a node that is known under another address most likely is. */
        private boolean isForwardedTo() {
            return bind.getAddress().isLoopbackAddress() && !ListenAddress.isLoopback(host);
        }

        /** The host under which callers find the port: the node's own, unless the port is on another interface. */
        private String hostBeside(InetSocketAddress udp) {
            boolean same =
                    bind.getAddress().isAnyLocalAddress() || bind.getAddress().equals(udp.getAddress());
            return same || isForwardedTo() ? host : bind.getHostString();
        }
    }

    /** Starts to serve a node that already votes. */
    public Gateway(NodeProcess process, Config config) throws IOException {
        InetSocketAddress udp = process.transport().localAddress();
        String host = config.hostBeside(udp);
        Tls tls = tlsFor(config, host, process.cluster().clusterId());
        ownCells = process.loop().call(process.node()::indexNames);
        backend = process.loop().call(() -> new NodeBackend(process));
        Access access = process.node().access();
        new VolumeApi(backend, Quota.forMany()).addTo(routes);
        new MonitorApi(process).addTo(routes);
        var tokens = new Tokens(process.cluster().clusterId(), process::keys, process.tokens());
        var doorman = new TokenDoorman(
                tokens, access::hasPassed, access::objectionToToken, config.security() == Security.PROXIED);
        server = new HttpServer(config.bind(), tls, doorman, routes);
        url = (tls == null ? "http://" : "https://") + NetUtil.toSocketAddressString(host, server.port());
        boolean moved = !config.isForwardedTo() && (!host.equals(config.host()) || server.port() != udp.getPort());
        process.loop().runAndWait(() -> {
            Roster roster = process.node().roster();
            roster.own()
                    .servesApiAt(
                            moved
                                    ? NetUtil.toSocketAddressString(host, server.port())
                                    : roster.self().address());
        });
        LOG.info("Serving HTTP and gRPC at {}", url);
    }

    private static @Nullable Tls tlsFor(Config config, String host, long clusterId) throws IOException {
        SslContextBuilder supplied = config.supplied();
        if (supplied != null) {
            return Tls.of(supplied);
        }
        // On loopback any user can take a stopped node's port. Only TLS lets a caller see that before it sends its
        // token.
        boolean offered = config.security() == Security.AUTO && Authority.isBeside(config.clusterFile());
        if (!config.needsTls() && !offered) {
            if (config.security() == Security.AUTO) {
                LOG.error(
                        "The port answers only probes, as tokens need TLS and no authority is beside {}",
                        config.clusterFile());
            }
            return null;
        }
        Authority authority = Authority.read(config.clusterFile());
        if (!authority.permits(host)) {
            LOG.warn(
                    "The cluster's authority may not sign for {}, so TLS callers can reach this node only as {}. `tidepool authority` widens it",
                    host,
                    Authority.nameOf(clusterId));
        }
        return Tls.of(authority.serverFor(List.of(config.host(), host), clusterId), config.needsTls());
    }

    public String url() {
        return url;
    }

    public Routes routes() {
        return routes;
    }

    /** How many volumes it can serve with no catalog. */
    int indexedCells() {
        return backend.loop().call(ownCells::size);
    }

    @Override
    public void close() {
        server.close();
    }
}
