package dev.tidepool.roster;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a storage server's supervisor listens, by one node's roster.
 *
 * @param address {@code host:port}, or empty if it has none
 * @param candidates a random few of its zone's servers that could take a copy, those of the primary's rack last
 */
public record ServerAddress(String address, Cordon cordon, List<String> candidates) implements Writable {
    public static final Method<Query, ServerAddress> METHOD = new Method<Query, ServerAddress>(
                    MethodCode.ROSTER_SERVER_ADDRESS,
                    in -> new Query(in.text(), in.optional(WireReader::text)),
                    in -> new ServerAddress(in.text(), in.oneOf(Cordon.ALL), in.list(WireReader::text)))
            .openTo(Role.READER)
            .withAnyPrefix();

    /** With the longest addresses, a bucket of settings then takes half a message. */
    static final int MAX_ADDRESSES = 50_000;

    static final String PREFIX = "server.at.";
    private static final int CANDIDATES = 8;

    /** Bounds a node's work, and holds some 80 of a zone's servers if there are three zones. */
    private static final int SAMPLE = 256;

    /** The server that is asked about. Candidates are given only for a primary, which may be that server. */
    public record Query(String server, @Nullable String primary) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.text(server).optional(primary, WireWriter::text);
        }
    }

    static String setting(String server) {
        return PREFIX + Long.toHexString(Names.hash(server));
    }

    static ServerAddress of(Query query, RosterView roster, RandomGenerator random) {
        Site home = roster.server(query.server());
        var apart = new ArrayList<String>();
        var beside = new ArrayList<String>();
        if (home != null && query.primary() != null) {
            Site taken = roster.server(query.primary());
            Kind.SERVER.sample(roster.ledger, SAMPLE, random).forEach(entry -> {
                Kind.Server other = Kind.Server.read(entry.value().reader());
                if (other.site() != null
                        && roster.renamed(other.site()).zone().equals(home.zone())
                        && !other.name().equals(query.server())
                        && !other.name().equals(query.primary())
                        && !roster.barred(other.name())) {
                    List<String> kind = roster.renamed(other.site()).equals(taken) ? beside : apart;
                    kind.add(random.nextInt(kind.size() + 1), other.name());
                }
            });
        }
        return new ServerAddress(
                Objects.requireNonNullElse(roster.address(query.server()), ""),
                roster.cordon(query.server()),
                Stream.of(apart, beside)
                        .flatMap(kind -> kind.stream()
                                .filter(name -> roster.address(name) != null && roster.cordon(name) == Cordon.NONE)
                                .limit(CANDIDATES))
                        .toList());
    }

    @Override
    public void write(WireWriter out) {
        out.text(address).varint(Cordon.ALL.indexOf(cordon)).list(candidates, WireWriter::text);
    }
}
