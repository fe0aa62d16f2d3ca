package dev.tidepool.health;

/** What repair should do about a node's seats. */
public enum NodeState {
    UP,
    /** Dead, unable to save changes, or removed: repair now. */
    DOWN,
    /** Leave it be for now: it went silent with its rack or zone, may still be starting, or we cannot tell. */
    HELD
}
