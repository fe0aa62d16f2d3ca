package dev.tidepool.transport.system;

/** HMAC-SHA256 of short messages, under a key that lasts until the next is set. One thread at a time. */
public final class HmacSha256 {
    public static final int BYTES = 32;

    private static final CFunction SET_KEY = Nettle.function("hmac_sha256_set_key");
    private static final CFunction UPDATE = Nettle.function("hmac_sha256_update");
    private static final CFunction DIGEST = Nettle.function("hmac_sha256_digest");

    /** Room for an {@code hmac_sha256_ctx}, of 336 bytes. */
    private final NativeBuffer context = new NativeBuffer(384);

    public void setKey(NativeBuffer buffer, int at) {
        SET_KEY.call(context.address(), BYTES, buffer.addressOf(at, BYTES));
    }

    public void sign(NativeBuffer buffer, int at, int length, int resultAt) {
        UPDATE.call(context.address(), length, buffer.addressOf(at, length));
        Nettle.digest(DIGEST, context.address(), BYTES, buffer.addressOf(resultAt, BYTES));
    }
}
