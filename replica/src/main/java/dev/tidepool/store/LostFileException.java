package dev.tidepool.store;

/** Another program has deleted, replaced or overwritten a segment. It is told once, and the log must then be written anew. */
public final class LostFileException extends DiskException {
    private static final long serialVersionUID = 1;

    public LostFileException(String message) {
        super(message);
    }
}
