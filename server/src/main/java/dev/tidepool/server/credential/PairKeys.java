package dev.tidepool.server.credential;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.topology.Names;
import dev.tidepool.transport.Hmac;
import dev.tidepool.transport.KeyRing;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Secrets that any node gives to two parties, and to nobody else. There is one for each cluster key, the active one first.
 * A party is a storage server, or the hosts that share a reader's credential. Revoking either changes the secrets.
 */
public record PairKeys(List<Bytes> keys) implements Writable {
    public static final Method<Pair, PairKeys> METHOD = new Method<Pair, PairKeys>(
                    MethodCode.CREDENTIAL_PAIR_KEYS,
                    in -> new Pair(in.text(), in.text()),
                    in -> new PairKeys(in.list(WireReader::bytes)))
            .openTo(Role.READER);

    /** Comes before a reader's name. No server's name has a tab. */
    public static final String HOST = "\t";

    /** The name of the party's credential. */
    public static String holderOf(String party) {
        return party.startsWith(HOST) ? party.substring(HOST.length()) : party;
    }

    /** Two parties. */
    public record Pair(String asker, String other) implements Writable {
        boolean isOpenTo(@Nullable Claims claims) {
            return claims == null
                    || (claims.holder() == Names.hash(holderOf(asker))
                            && claims.role() == (asker.startsWith(HOST) ? Role.READER : Role.SERVER));
        }

        public PairKeys keys(KeyRing ring, ToLongFunction<String> generationOf) {
            var context = new WireWriter().text("tidepool pair");
            Stream.of(asker, other)
                    .sorted()
                    .forEach(party -> context.text(party).varint(generationOf.applyAsLong(holderOf(party))));
            return new PairKeys(Stream.concat(Stream.of(ring.activeKey()), ring.keys().values().stream())
                    .distinct()
                    .map(key -> Bytes.wrap(Hmac.of(key.toArray(), context.toArray())))
                    .toList());
        }

        @Override
        public void write(WireWriter out) {
            out.text(asker).text(other);
        }
    }

    @Override
    public void write(WireWriter out) {
        out.list(keys, WireWriter::bytes);
    }
}
