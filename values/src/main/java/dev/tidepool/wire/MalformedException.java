package dev.tidepool.wire;

/** Bytes that this version cannot read: damaged, or written by a newer one. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message);
    }
}
