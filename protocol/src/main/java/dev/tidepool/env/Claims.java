package dev.tidepool.env;

import dev.tidepool.topology.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a credential says of its bearer. Every request carries these 16 bytes, and its key is derived from them.
 *
 * @param holder the hash of the bearer's name. No two storage servers of a roster have the same
 * @param terms the generation (32 bits), the expiry in minutes since 1970 (30), and the role (2)
 */
public record Claims(long holder, long terms) {
    public static final int BYTES = 2 * Long.BYTES;
    public static final long MAX_GENERATION = 0xFFFF_FFFFL;

    /** No credential has these terms. */
    public static final long NO_TERMS = 0;

    /** By the two lowest bits. Nodes of 0.6.0 read only the last, and so take a backup's credential for a reader's. */
    private static final List<Role> ROLES = List.of(Role.BACKUP, Role.SERVER, Role.READER, Role.SERVER);

    private static final long MAX_MINUTES = (1 << 30) - 1;

    public Claims {
        Invariant.check(terms != NO_TERMS, "claims have no terms");
    }

    /** The expiry is rounded up to a minute. A revocation ends all the holder's generations below some number. */
    public static Claims of(Role role, String name, long generation, long expirySeconds) {
        long minutes = (expirySeconds + 59) / 60;
        long earliest = role == Role.BACKUP ? 1 : 0; // Or its terms could be NO_TERMS.
        if (generation < 0 || generation > MAX_GENERATION || minutes < earliest || minutes > MAX_MINUTES) {
            throw new IllegalArgumentException("a credential's generation or expiry is out of range");
        }
        return new Claims(
                Names.hash(Names.check(role.label(), name)),
                (generation << 32) | (minutes << 2) | ROLES.lastIndexOf(role));
    }

    public Role role() {
        return ROLES.get((int) (terms & 3));
    }

    public long generation() {
        return terms >>> 32;
    }

    public long expirySeconds() {
        return ((terms >>> 2) & MAX_MINUTES) * 60;
    }

    public boolean isServer(@Nullable String name) {
        return name != null && role() == Role.SERVER && Names.hash(name) == holder;
    }
}
