package dev.tidepool.consensus;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Origin;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A caller that a leader works for. The other members judge its credential too, and note it in their history.
 *
 * @param claims null for the cluster key
 * @param host its IP address, or null for a node
 */
public record Asker(@Nullable Claims claims, @Nullable String host) implements Writable {
    public static final Asker NODE = new Asker(null, null);

    /** One round names no more credentials. Further callers wait for the next. */
    public static final int MAX_NAMED = 64;

    public static Asker of(Origin caller) {
        Claims claims = caller.claims();
        return new Asker(claims == null ? null : claims.withoutPrefix(), caller.clientHost());
    }

    public static Asker read(WireReader in) {
        long terms = in.varint();
        Claims claims = terms == Claims.NO_TERMS ? null : new Claims(in.int64(), terms);
        return new Asker(claims, in.optional(WireReader::text));
    }

    /** For the very end of a request. */
    static List<Asker> readTrailing(WireReader in) {
        return in.hasMore() ? in.list(Asker::read) : List.of();
    }

    // A record's own goes through method handles, which only the optimizing compiler sees through.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Asker that
                && holder() == that.holder()
                && terms() == that.terms()
                && Objects.equals(host, that.host);
    }

    private long holder() {
        return claims == null ? 0 : claims.holder();
    }

    private long terms() {
        return claims == null ? Claims.NO_TERMS : claims.terms();
    }

    @Override
    public int hashCode() {
        return 31 * Objects.hashCode(host) + Long.hashCode(holder());
    }

    @Override
    public void write(WireWriter out) {
        if (claims == null) {
            out.varint(Claims.NO_TERMS);
        } else {
            out.varint(claims.terms()).int64(claims.holder());
        }
        out.optional(host, WireWriter::text);
    }
}
