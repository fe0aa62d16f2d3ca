package dev.tidepool.supervisor;

/**
 * The times that follow from an operator's time of silence. No promise rests on any of them, so servers may differ.
 *
 * @param ms after which a secondary takes over
 */
record Silence(long ms) {
    static final Silence USUAL = new Silence(2_000);

    long beatMs() {
        return Math.min(Copy.BEAT_MS, ms / 10);
    }

    /** A primary promotes sooner than its secondary, which may be one that can send but not hear. */
    long patienceMs() {
        return ms * 7 / 10;
    }

    /** After this long, a primary's beats say that it hears no echo. */
    long deafMs() {
        return ms * 4 / 10;
    }

    /** For a link that is being made, whose ends may have yet to fetch their keys. */
    Silence orUsual() {
        return ms < USUAL.ms ? USUAL : this;
    }
}
