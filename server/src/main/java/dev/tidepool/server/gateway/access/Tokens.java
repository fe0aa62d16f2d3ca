package dev.tidepool.server.gateway.access;

import dev.tidepool.rpc.Denial;
import dev.tidepool.transport.Hmac;
import dev.tidepool.transport.KeyRing;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Bearer tokens: {@code tp1.ROLE.NAME[~PREFIX].EXPIRY.KEY[.GENERATION].SIGNATURE}. Any node can check one with no look-up, also in
 * a partition. Removing a key from the ring ends every token made under it, and revoking a holder ends those of its
 * earlier generations. Generation 0 is left out. A node of 0.8.0 takes one with a prefix for no token.
 */
public final class Tokens {
    public static final String REVOKED = "the token has been revoked; `tidepool token` makes a new one";

    private static final Pattern FORM =
            Pattern.compile("(?<signed>tp1\\.(?<role>monitor|reader|server|provisioner|operator)"
                    + "\\.(?<name>[\\w-]{1,171})(?:~(?<prefix>[\\w-]{1,171}))?"
                    + "\\.(?<expiry>\\d{1,12})\\.(?<key>\\d{1,3})(?:\\.(?<generation>\\d{1,10}))?)"
                    + "\\.(?<signature>[\\w-]{43})");
    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

    private final long clusterId;
    private final Supplier<KeyRing> keys;

    private final Observer observer;

    /** Hears how each token of the right form fared, on the thread that checked it. */
    public interface Observer {
        default void accepted(Caller caller, int keyId, Instant expiry, long generation) {}

        /** The name is null unless the signature was good, and the role then only what the token claims. */
        default void refused(Caller.Role role, @Nullable String name, Denial why) {}
    }

    /** Says why a generation of a {@linkplain Caller#holder holder's} tokens is not good, or gives null. */
    public interface HolderCheck {
        @Nullable
        Denial objectionTo(String holder, long generation);
    }

    /** The node cannot tell yet whether a token is revoked. */
    public static final class UndecidedException extends Exception {
        private static final long serialVersionUID = 1;
    }

    public Tokens(long clusterId, Supplier<KeyRing> keys) {
        this(clusterId, keys, new Observer() {});
    }

    public Tokens(long clusterId, Supplier<KeyRing> keys, Observer observer) {
        this.observer = observer;
        this.clusterId = clusterId;
        this.keys = keys;
    }

    /** Signs with the active key. */
    public String mint(Caller caller, Instant expiry, long generation) {
        KeyRing ring = keys.get();
        String claims = String.join(
                ".",
                "tp1",
                caller.role().label(),
                encoded(caller.name()) + (caller.prefix().isEmpty() ? "" : "~" + encoded(caller.prefix())),
                Long.toString(expiry.getEpochSecond()),
                ring.activeId() + (generation == 0 ? "" : "." + generation));
        byte[] signature = sign(ring.activeKey(), claims);
        return claims + "." + new String(signature, StandardCharsets.UTF_8);
    }

    /** Returns the token's owner, or throws {@link IllegalArgumentException} to say why it has none. */
    public Caller verify(String token, LongPredicate hasPassed, HolderCheck holders) throws UndecidedException {
        Matcher parts = FORM.matcher(token);
        if (!parts.matches()) {
            throw new IllegalArgumentException("this is not a token; `tidepool token` makes one");
        }
        Caller.Role role = Caller.Role.valueOf(parts.group("role").toUpperCase(Locale.ROOT));
        int keyId = Integer.parseInt(parts.group("key"));
        Bytes key = keys.get().keys().get(keyId);
        byte[] signature = parts.group("signature").getBytes(StandardCharsets.UTF_8);
        if (key == null || !MessageDigest.isEqual(sign(key, parts.group("signed")), signature)) {
            observer.refused(role, null, Denial.UNKNOWN_KEY);
            throw new IllegalArgumentException("the token is not of this cluster, or its key has been retired");
        }
        var caller = new Caller(role, decoded(parts.group("name")), decoded(parts.group("prefix")));
        Instant expiry = Instant.ofEpochSecond(Long.parseLong(parts.group("expiry")));
        if (hasPassed.test(expiry.getEpochSecond())) {
            observer.refused(role, caller.name(), Denial.EXPIRED);
            throw new IllegalArgumentException(expiredAt(expiry.getEpochSecond()));
        }
        long generation = generationOf(parts);
        Denial objection = holders.objectionTo(caller.holder(), generation);
        if (objection == Denial.REVOKED) {
            observer.refused(role, caller.name(), objection);
            throw new IllegalArgumentException(REVOKED);
        }
        // Revoking another role waits for every node's disk, and an isolated node must still show its status.
        if (objection != null && role.hasCredentials()) {
            throw new UndecidedException();
        }
        observer.accepted(caller, keyId, expiry, generation);
        return caller;
    }

    private static String encoded(String text) {
        return BASE64.encodeToString(text.getBytes(StandardCharsets.UTF_8));
    }

    private static String decoded(@Nullable String part) {
        return part == null ? "" : new String(Base64.getUrlDecoder().decode(part), StandardCharsets.UTF_8);
    }

    public static String expiredAt(long seconds) {
        return "the token expired at " + Instant.ofEpochSecond(seconds);
    }

    /** The generation of the token in a header that has been verified. */
    public static long generationIn(String header) {
        Matcher parts = FORM.matcher(header);
        return parts.find() ? generationOf(parts) : 0;
    }

    private static long generationOf(Matcher parts) {
        return parts.group("generation") == null ? 0 : Long.parseLong(parts.group("generation"));
    }

    /** When the token in a header ends, if it has one. This checks no signature. */
    public static Optional<Instant> expiryIn(String header) {
        Matcher parts = FORM.matcher(header);
        return parts.find()
                ? Optional.of(Instant.ofEpochSecond(Long.parseLong(parts.group("expiry"))))
                : Optional.empty();
    }

    /** Under a derived key, so that no token is ever a value that the transport derives from the same secret. */
    private byte[] sign(Bytes key, String claims) {
        return BASE64.encode(hmac(hmac(key.toArray(), "tidepool tokens of " + clusterId), claims));
    }

    private static byte[] hmac(byte[] key, String text) {
        return Hmac.of(key, text.getBytes(StandardCharsets.UTF_8));
    }
}
