package dev.tidepool.cli.admin;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.server.credential.HolderPage;
import dev.tidepool.server.credential.HolderPage.Sighting;
import dev.tidepool.server.credential.HolderPage.Use;
import dev.tidepool.topology.NodeInfo;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Who has lately shown the nodes a credential.
 *
 * @param all each credential once, as it was last heard, and the first to expire first
 * @param unheard the storage servers that have shown none
 * @param silent the nodes that did not say, so that their callers may be missing
 */
public record Holders(List<Holder> all, List<String> unheard, List<String> silent) {
    /** A server's credential that has been silent for this long, while a good one was not, is left out. */
    private static final long REPLACED_AFTER_MS = 60_000;

    /**
     * One credential in use.
     *
     * @param name null for a reader, since the roster has no labels of readers
     * @param refused why, if it is
     */
    public record Holder(
            String role,
            @Nullable String name,
            int key,
            String expires,
            long quietS,
            @Nullable String refused) {
        public String who() {
            return name == null ? "a " + role : role + " " + name;
        }
    }

    public static Holders seenBy(List<NodeInfo> nodes, Operator operator) {
        var latest = new HashMap<Use, Sighting>();
        Connection connection = operator.connection;
        Map<Integer, HolderPage> lastPages = connection.askEach(
                connection.meetAll(nodes), (node, done) -> fetch(connection.rpc, node, Use.FIRST, latest, done));
        List<String> silent = Operator.silentAmong(nodes, Operator.byName(nodes, lastPages));
        return operator.fromRoster(view -> {
            Set<Long> speaking = latest.values().stream()
                    .filter(sighting -> sighting.quietMs() < REPLACED_AFTER_MS && sighting.refusal() == null)
                    .map(sighting -> sighting.use().claims())
                    .filter(claims -> claims.role() == Role.SERVER)
                    .map(Claims::holder)
                    .collect(Collectors.toSet());
            List<Holder> all = latest.values().stream()
                    .filter(each -> each.quietMs() < REPLACED_AFTER_MS
                            || !speaking.contains(each.use().claims().holder()))
                    .map(sighting -> describe(sighting, view))
                    .sorted(Comparator.comparing(Holder::expires).thenComparing(Holder::who))
                    .toList();
            var unheard = new TreeSet<>(view.servers().keySet());
            all.stream().map(Holder::name).filter(Objects::nonNull).forEach(unheard::remove);
            return new Holders(all, List.copyOf(unheard), silent);
        });
    }

    private static void fetch(
            Rpc rpc, int node, Use after, Map<Use, Sighting> latest, Consumer<@Nullable HolderPage> done) {
        rpc.ask(List.of(node), HolderPage.METHOD, Priority.CLIENT, after, Timeouts.USUAL_NS, page -> {
            if (page == null || page.sightings().isEmpty()) {
                done.accept(page);
                return;
            }
            List<Sighting> more = page.sightings();
            more.forEach(each -> latest.merge(each.use(), each, (a, b) -> a.quietMs() <= b.quietMs() ? a : b));
            fetch(rpc, node, more.get(more.size() - 1).use(), latest, done);
        });
    }

    private static Holder describe(Sighting sighting, RosterView view) {
        Claims claims = sighting.use().claims();
        Denial refusal = sighting.refusal();
        return new Holder(
                claims.role().label(),
                claims.role() == Role.SERVER ? view.serverWithHash(claims.holder()) : null,
                sighting.use().keyId(),
                Instant.ofEpochSecond(claims.expirySeconds()).toString(),
                sighting.quietMs() / 1_000,
                refusal == null || !refusal.isOfCredential()
                        ? null
                        : refusal.name().toLowerCase(Locale.ROOT));
    }
}
