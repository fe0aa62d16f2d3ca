package dev.tidepool.store;

/** What a log's folder says against a log that is kept. */
public enum Doubt {
    NONE,

    /** It shows a sign of a restore, which a harmless change of owner gives too. */
    MAY_BE_OLD,

    /** It proves that more was synced than the log holds. */
    LOST_SYNCS
}
