package dev.tidepool.store;

/** A file opens, but the disk cannot give some of its bytes, as with a bad sector. */
public final class UnreadableException extends DiskException {
    private static final long serialVersionUID = 1;

    private final byte[] salvaged;
    private final int firstOffset;

    /** @param salvaged the bytes that were asked for, with zeros for those that cannot be read */
    public UnreadableException(String message, byte[] salvaged, int firstOffset) {
        super(message);
        this.salvaged = salvaged;
        this.firstOffset = firstOffset;
    }

    byte[] salvaged() {
        return salvaged;
    }

    int firstOffset() {
        return firstOffset;
    }
}
