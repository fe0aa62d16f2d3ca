package dev.tidepool.server.gateway.access;

import dev.tidepool.transport.KeyRing;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Bearer tokens: {@code tp1.ROLE.NAME.EXPIRY.KEY.SIGNATURE}. Any node can check one from its key ring alone, also in a
 * partition, and removing a key from the ring revokes every token made under it.
 */
public final class Tokens {
    private static final String HMAC = "HmacSHA256";
    private static final Pattern FORM = Pattern.compile(
            "(tp1\\.(monitor|server|operator)\\.([\\w-]{1,171})\\.(\\d{1,12})\\.(\\d{1,3}))\\.([\\w-]{43})");
    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

    private final long clusterId;
    private final Supplier<KeyRing> keys;

    public Tokens(long clusterId, Supplier<KeyRing> keys) {
        this.clusterId = clusterId;
        this.keys = keys;
    }

    /** Signs with the active key. */
    public String mint(Caller caller, Instant expiry) {
        KeyRing ring = keys.get();
        String claims = String.join(
                ".",
                "tp1",
                caller.role().label(),
                BASE64.encodeToString(caller.name().getBytes(StandardCharsets.UTF_8)),
                Long.toString(expiry.getEpochSecond()),
                Integer.toString(ring.activeId()));
        byte[] signature = sign(Objects.requireNonNull(ring.keys().get(ring.activeId())), claims);
        return claims + "." + new String(signature, StandardCharsets.UTF_8);
    }

    /** Returns the token's owner, or throws {@link IllegalArgumentException} to say why it has none. */
    public Caller verify(String token, Instant now) {
        Matcher parts = FORM.matcher(token);
        if (!parts.matches()) {
            throw new IllegalArgumentException("this is not a token; `tidepool token` makes one");
        }
        Bytes key = keys.get().keys().get(Integer.parseInt(parts.group(5)));
        byte[] signature = parts.group(6).getBytes(StandardCharsets.UTF_8);
        if (key == null || !MessageDigest.isEqual(sign(key, parts.group(1)), signature)) {
            throw new IllegalArgumentException("the token is not of this cluster, or its key has been retired");
        }
        long expiry = Long.parseLong(parts.group(4));
        if (now.getEpochSecond() >= expiry) {
            throw new IllegalArgumentException("the token expired at " + Instant.ofEpochSecond(expiry));
        }
        return new Caller(
                Caller.Role.valueOf(parts.group(2).toUpperCase(Locale.ROOT)),
                new String(Base64.getUrlDecoder().decode(parts.group(3)), StandardCharsets.UTF_8));
    }

    /** When the token in a header ends, if it has one. This checks no signature. */
    public static Optional<Instant> expiryIn(String header) {
        return FORM.matcher(header)
                .results()
                .map(parts -> Long.parseLong(parts.group(4)))
                .map(Instant::ofEpochSecond)
                .findFirst();
    }

    /** Under a derived key, so that no token is ever a value that the transport derives from the same secret. */
    private byte[] sign(Bytes key, String claims) {
        return BASE64.encode(hmac(hmac(key.toArray(), "tidepool tokens of " + clusterId), claims));
    }

    private static byte[] hmac(byte[] key, String text) {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(key, HMAC));
            return mac.doFinal(text.getBytes(StandardCharsets.UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + HMAC, e);
        }
    }
}
