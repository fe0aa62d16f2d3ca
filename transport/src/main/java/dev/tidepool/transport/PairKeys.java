package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Secrets that any node gives to two parties, and to nobody else. There is one for the asker's cluster key, and then one for each earlier key.
 * A party is a storage server, or the hosts that share a reader's credential. Revoking either changes the secrets.
 */
public record PairKeys(List<Bytes> keys) implements Writable {
    public static final Method<Pair, PairKeys> METHOD = new Method<Pair, PairKeys>(
                    MethodCode.CREDENTIAL_PAIR_KEYS,
                    in -> new Pair(in.text(), in.text()),
                    in -> new PairKeys(in.list(WireReader::bytes)))
            .openTo(Role.READER)
            .withAnyPrefix();

    /** Comes before a reader's name. No server's name has a tab. */
    public static final String HOST = "\t";

    private static final Pattern DATED_HOST = Pattern.compile("(\t[^\t]+)\t([1-9][0-9]{0,11})(?:\t([^\t]+))?");

    /** The party of one credential of a reader. Its secrets end with that credential. */
    public static String host(String reader, long expirySeconds) {
        return HOST + reader + HOST + expirySeconds;
    }

    /** The same for one that may be bound to a prefix. */
    public static String host(String reader, long expirySeconds, String prefix) {
        return host(reader, expirySeconds) + (prefix.isEmpty() ? "" : HOST + prefix);
    }

    /** What the name of each volume begins with that the party may know of. Two tenants may give their hosts one name. */
    public static String prefixOf(String party) {
        Matcher dated = DATED_HOST.matcher(party);
        return dated.matches() ? Objects.requireNonNullElse(dated.group(3), "") : "";
    }

    /** The name of the party's credential. */
    public static String holderOf(String party) {
        return party.startsWith(HOST) ? undated(party).substring(HOST.length()) : party;
    }

    private static String undated(String party) {
        Matcher dated = DATED_HOST.matcher(party);
        return dated.matches() ? dated.group(1) : party;
    }

    /** It is 0 for a party that names none. */
    private static long expiryOf(String party) {
        Matcher dated = DATED_HOST.matcher(party);
        return dated.matches() ? Long.parseLong(dated.group(2)) : 0;
    }

    /** Two parties. */
    public record Pair(String asker, String other) implements Writable {
        public boolean isOpenTo(@Nullable Claims claims) {
            return claims == null
                    || (claims.holder() == Names.hash(holderOf(asker))
                            && claims.role() == (asker.startsWith(HOST) ? Role.READER : Role.SERVER)
                            && claims.prefix().equals(prefixOf(asker))
                            && (expiryOf(asker) == 0 || expiryOf(asker) == claims.expirySeconds()));
        }

        /** Then it has no secrets. A reader that names no expiry could keep its own for ever, so it has none. */
        public boolean hasEnded(LongPredicate hasPassed) {
            return Stream.of(asker, other)
                    .filter(party -> party.startsWith(HOST) && !party.equals(HOST))
                    .mapToLong(PairKeys::expiryOf)
                    .anyMatch(expiry -> expiry == 0 || hasPassed.test(expiry));
        }

        public PairKeys keys(KeyRing ring, ToLongFunction<String> generationOf) {
            var context = new WireWriter().text("tidepool pair");
            Stream.of(asker, other)
                    .sorted()
                    .forEach(party -> context.text(party).varint(generationOf.applyAsLong(undated(party))));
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
