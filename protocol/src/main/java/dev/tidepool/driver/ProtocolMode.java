package dev.tidepool.driver;

/** The ways that a driver may save on plain Paxos. Members serve all of them at once. */
public enum ProtocolMode {
    /** Two round trips, each with a sync. */
    NONE,
    /** Two round trips, and one sync. */
    LIGHT_PROMISES,
    /** The same, but one round trip for a secondary's promote. */
    TAKEOVERS;

    public static final ProtocolMode DEFAULT = TAKEOVERS;
}
