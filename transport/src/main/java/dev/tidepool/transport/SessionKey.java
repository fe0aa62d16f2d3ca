package dev.tidepool.transport;

/**
 * The AES-128 key of one session.
 *
 * @param origin which key of which ring it was derived from; see {@link Sealer#origin}
 */
record SessionKey(long high, long low, int origin) {
    @Override
    public String toString() {
        return "a session key";
    }
}
