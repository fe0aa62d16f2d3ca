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

/**
 * Where a storage server's supervisor listens, by one node's roster.
 *
 * @param address {@code host:port}, or empty if it has none
 * @param candidates a random few of its zone's servers that could take a copy, those of its own rack last
 */
public record ServerAddress(String address, List<String> candidates) implements Writable {
    public static final Method<Query, ServerAddress> METHOD = new Method<Query, ServerAddress>(
                    MethodCode.ROSTER_SERVER_ADDRESS,
                    in -> new Query(in.text(), in.bool()),
                    in -> new ServerAddress(in.text(), in.list(WireReader::text)))
            .openTo(Role.READER);

    /** With the longest addresses, a bucket of settings then takes half a message. */
    static final int MAX_ADDRESSES = 50_000;

    static final String PREFIX = "server.at.";
    private static final int CANDIDATES = 8;

    /** Bounds a node's work, and holds some 80 of a zone's servers if there are three zones. */
    private static final int SAMPLE = 256;

    /** The server that is asked about. */
    public record Query(String server, boolean withCandidates) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.text(server).bool(withCandidates);
        }
    }

    static String setting(String server) {
        return PREFIX + Long.toHexString(Names.hash(server));
    }

    static ServerAddress of(Query query, RosterView roster, RandomGenerator random) {
        Site home = roster.server(query.server());
        var apart = new ArrayList<String>();
        var beside = new ArrayList<String>();
        if (home != null && query.withCandidates()) {
            Kind.SERVER.sample(roster.ledger, SAMPLE, random).forEach(entry -> {
                Kind.Server other = Kind.Server.read(entry.value().reader());
                if (other.site() != null
                        && other.site().zone().equals(home.zone())
                        && !other.name().equals(query.server())
                        && !roster.barred(other.name())) {
                    List<String> kind = other.site().equals(home) ? beside : apart;
                    kind.add(random.nextInt(kind.size() + 1), other.name());
                }
            });
        }
        return new ServerAddress(
                Objects.requireNonNullElse(roster.address(query.server()), ""),
                Stream.of(apart, beside)
                        .flatMap(kind -> kind.stream()
                                .filter(name -> roster.address(name) != null)
                                .limit(CANDIDATES))
                        .toList());
    }

    @Override
    public void write(WireWriter out) {
        out.text(address).list(candidates, WireWriter::text);
    }
}
