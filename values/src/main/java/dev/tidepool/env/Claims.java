package dev.tidepool.env;

import dev.tidepool.topology.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a credential says of its bearer. Every request carries them, and its key is derived from them.
 *
 * @param holder the hash of the bearer's name. No two storage servers of a roster have the same
 * @param terms the generation (32 bits), the expiry in minutes since 1970 (30), and the role (2)
 * @param prefix of the names of all volumes that it may reach; empty for any
 */
public record Claims(long holder, long terms, String prefix) {
    /** Without the prefix. */
    public static final int BYTES = 2 * Long.BYTES;

    public static final long MAX_GENERATION = 0xFFFF_FFFFL;

    /** No credential has these terms. */
    public static final long NO_TERMS = 0;

    /** By the two lowest bits. Nodes of 0.6.0 read only the last, and so take a backup's credential for a reader's. */
    private static final List<Role> ROLES = List.of(Role.BACKUP, Role.PROVISIONER, Role.READER, Role.SERVER);

    private static final long MAX_MINUTES = (1 << 30) - 1;

    public Claims {
        Invariant.check(terms != NO_TERMS, "claims have no terms");
    }

    public Claims(long holder, long terms) {
        this(holder, terms, "");
    }

    /** The expiry is rounded up to a minute. A revocation ends all the holder's generations below some number. */
    public static Claims of(Role role, String name, long generation, long expirySeconds) {
        long minutes = (expirySeconds + 59) / 60;
        long earliest = role == Role.BACKUP ? 1 : 0; // Or its terms could be NO_TERMS.
        if (generation < 0 || generation > MAX_GENERATION || minutes < earliest || minutes > MAX_MINUTES) {
            throw new IllegalArgumentException("a credential's generation or expiry is out of range");
        }
        return new Claims(
                Names.hash(role.holder(Names.check(role.label(), name))),
                (generation << 32) | (minutes << 2) | ROLES.indexOf(role));
    }

    /** Binds it, unless the prefix is empty. Throws {@link IllegalArgumentException} if the role or the text does not suit. */
    public Claims within(String start) {
        if (!start.isEmpty() && !role().takesPrefix()) {
            throw new IllegalArgumentException("only a reader or a provisioner can have a prefix");
        }
        return new Claims(holder, terms, start.isEmpty() ? start : Names.check("volume", start));
    }

    public boolean isBound() {
        return !prefix.isEmpty();
    }

    /** All that its expiry and revocation go by, and so all that one node tells another. */
    public Claims withoutPrefix() {
        return isBound() ? new Claims(holder, terms) : this;
    }

    /** Whether the bearer may know of this volume. The cluster key, which has no claims, may know of all. */
    public static boolean reach(@Nullable Claims claims, String volume) {
        return claims == null || volume.startsWith(claims.prefix);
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
