package dev.tidepool.store;

/** The disk failed, or holds data that this node must not use. The message is meant for an operator. */
public class DiskException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DiskException(String message) {
        super(message);
    }

    public DiskException(String message, Throwable cause) {
        super(message, cause);
    }
}
