package dev.tidepool.transport.system;

/** AES-128-GCM in place. One thread at a time. */
public final class AesGcm {
    public static final int NONCE_BYTES = 12;
    public static final int TAG_BYTES = 16;

    private static final CFunction SET_KEY = Nettle.function("gcm_aes128_set_key");
    private static final CFunction SET_IV = Nettle.function("gcm_aes128_set_iv");
    private static final CFunction UPDATE = Nettle.function("gcm_aes128_update");
    private static final CFunction ENCRYPT = Nettle.function("gcm_aes128_encrypt");
    private static final CFunction DECRYPT = Nettle.function("gcm_aes128_decrypt");
    private static final CFunction DIGEST = Nettle.function("gcm_aes128_digest");

    /** Room for a {@code gcm_aes128_ctx}, of 4,336 bytes. */
    private static final int CONTEXT_BYTES = 4_608;

    /** After the context: a key on its way in, or a tag on its way out. */
    private static final int BLOCK_AT = CONTEXT_BYTES;

    private final NativeBuffer memory = new NativeBuffer(CONTEXT_BYTES + TAG_BYTES);
    private final long context = memory.address();
    private long keyHigh;
    private long keyLow;

    public AesGcm() {
        setKey(0, 0);
    }

    /** Starts a message, whose tag also covers the clear bytes from {@code clearAt} up to the nonce. */
    public void begin(long high, long low, NativeBuffer buffer, int clearAt, int nonceAt) {
        if (((high ^ keyHigh) | (low ^ keyLow)) != 0) {
            setKey(high, low);
        }
        SET_IV.call(context, NONCE_BYTES, buffer.addressOf(nonceAt, NONCE_BYTES));
        UPDATE.call(context, nonceAt - clearAt, buffer.addressOf(clearAt, nonceAt - clearAt));
    }

    /** Encrypts the text, and puts the tag behind it. */
    public void seal(NativeBuffer buffer, int at, int length) {
        long text = buffer.addressOf(at, length);
        ENCRYPT.call(context, length, text, text);
        Nettle.digest(DIGEST, context, TAG_BYTES, buffer.addressOf(at + length, TAG_BYTES));
    }

    /** Decrypts the text, and returns whether the tag behind it is right. If not, nobody may read the text. */
    public boolean open(NativeBuffer buffer, int at, int length) {
        long text = buffer.addressOf(at, length);
        DECRYPT.call(context, length, text, text);
        Nettle.digest(DIGEST, context, TAG_BYTES, context + BLOCK_AT);
        // With no branch, so that the time taken does not tell how much of a forged tag is right.
        long difference = (memory.bytes.getLong(BLOCK_AT) ^ buffer.bytes.getLong(at + length))
                | (memory.bytes.getLong(BLOCK_AT + Long.BYTES) ^ buffer.bytes.getLong(at + length + Long.BYTES));
        return difference == 0;
    }

    private void setKey(long high, long low) {
        keyHigh = high;
        keyLow = low;
        memory.bytes.putLong(BLOCK_AT, high).putLong(BLOCK_AT + Long.BYTES, low);
        SET_KEY.call(context, context + BLOCK_AT);
    }
}
