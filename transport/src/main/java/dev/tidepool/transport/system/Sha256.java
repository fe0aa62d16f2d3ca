package dev.tidepool.transport.system;

/** SHA-256. The JDK's is slow until it is optimized, which a node would first do just after a rack has died. */
public final class Sha256 {
    public static final int BYTES = 32;

    private static final CFunction INIT = Nettle.function("sha256_init");
    private static final CFunction UPDATE = Nettle.function("sha256_update");
    private static final CFunction DIGEST = Nettle.function("sha256_digest");

    /** After room for a {@code sha256_ctx}, of 112 bytes. */
    private static final int CHUNK_AT = 128;

    private static final int CHUNK_BYTES = 4_096;
    private static final ThreadLocal<NativeBuffer> MEMORY =
            ThreadLocal.withInitial(() -> new NativeBuffer(CHUNK_AT + CHUNK_BYTES));

    private Sha256() {}

    public static byte[] of(byte[] message) {
        NativeBuffer memory = MEMORY.get();
        INIT.call(memory.address());
        for (int at = 0; at < message.length; at += CHUNK_BYTES) {
            int length = Math.min(CHUNK_BYTES, message.length - at);
            memory.bytes.put(CHUNK_AT, message, at, length);
            UPDATE.call(memory.address(), length, memory.addressOf(CHUNK_AT, length));
        }
        Nettle.digest(DIGEST, memory.address(), BYTES, memory.addressOf(CHUNK_AT, BYTES));
        var hash = new byte[BYTES];
        memory.bytes.get(CHUNK_AT, hash);
        return hash;
    }
}
