package dev.tidepool.rpc;

/** How many requests of one method and priority have arrived, and how many of them were turned away. */
public record RequestCount(String method, Priority priority, long received, long refused, long notUnderstood) {
    /** Includes those that are still queued. */
    public long served() {
        return received - refused - notUnderstood;
    }

    /** The running count, which the loop's thread owns. */
    static final class Counter {
        long received;
        long refused;
        long notUnderstood;

        RequestCount read(String method, Priority priority) {
            return new RequestCount(method, priority, received, refused, notUnderstood);
        }
    }
}
