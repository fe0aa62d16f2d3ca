package dev.tidepool.cli.local;

import dev.tidepool.server.ListenAddress;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import java.time.Duration;
import java.time.Instant;

/** The address of the status page of a node that was started with the default options. It uses TLS on loopback too. */
public final class StatusLink {
    public static final Caller VIEWER = new Caller(Caller.Role.MONITOR, "page");

    private static final Duration TOKEN_LIFE = Duration.ofDays(1);

    private StatusLink() {}

    /** On loopback it holds a monitor's token. Elsewhere it does not, as that output tends to end up in logs. */
    public static boolean holdsToken(String address) {
        return ListenAddress.isLoopback(AddressBook.parse(address).getHostString());
    }

    public static String of(ClusterFile cluster, String address, long generation) {
        String page = "https://" + address + "/";
        if (!holdsToken(address)) {
            return page;
        }
        String token = new Tokens(cluster.clusterId(), cluster::keys)
                .mint(VIEWER, Instant.now().plus(TOKEN_LIFE), generation);
        return page + "#token=" + token;
    }
}
