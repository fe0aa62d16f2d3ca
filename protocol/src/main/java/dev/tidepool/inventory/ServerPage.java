package dev.tidepool.inventory;

import dev.tidepool.roster.Cordon;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Denial;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Some storage servers, in the order of their names.
 *
 * @param next the name after which the next page starts, or null if this is the last
 * @param answered false if no node gave its roster, so that there are none here
 * @param refusal what stood against the caller's credential or key, if that is why
 */
public record ServerPage(
        List<Server> servers,
        @Nullable String next,
        boolean answered,
        @Nullable Denial refusal) {
    public static final int MAX_SERVERS = 1_000;
    public static final ServerPage UNANSWERED = new ServerPage(List.of(), null, false);

    public ServerPage(List<Server> servers, @Nullable String next, boolean answered) {
        this(servers, next, answered, null);
    }

    public ServerPage explainedBy(Denial why) {
        return answered ? this : new ServerPage(servers, next, false, why);
    }

    /**
     * A storage server, and where it is.
     *
     * @param version what a bar, unbar or removal must name over HTTP and gRPC
     */
    public record Server(String name, String zone, String rack, boolean barred, String version, Cordon cordon) {
        public Server(String name, String zone, String rack, boolean barred, String version) {
            this(name, zone, rack, barred, version, Cordon.NONE);
        }
    }

    static ServerPage of(RosterView roster, String after) {
        var first = new TreeMap<String, Site>();
        roster.forEachServer((name, site) -> {
            if (name.compareTo(after) > 0) {
                first.put(name, site);
            }
            if (first.size() > MAX_SERVERS + 1) {
                first.pollLastEntry();
            }
        });
        List<Server> servers = first.entrySet().stream()
                .limit(MAX_SERVERS)
                .map(each -> new Server(
                        each.getKey(),
                        each.getValue().zone(),
                        each.getValue().rack(),
                        roster.barred(each.getKey()),
                        roster.serverVersion(each.getKey()),
                        roster.cordon(each.getKey())))
                .toList();
        return new ServerPage(
                servers,
                first.size() > MAX_SERVERS ? servers.get(MAX_SERVERS - 1).name() : null,
                true);
    }
}
