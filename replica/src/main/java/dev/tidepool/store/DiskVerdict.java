package dev.tidepool.store;

/** What a node found when it compared its disk with its mark at start-up. */
public enum DiskVerdict {
    WHOLE("the log is whole up to the mark, so the node carries on as before"),
    SYNCED_ONLY("all synced data is here but some unsynced promises may not be, so the node's seats are intact"),
    NO_MARK("there is no mark of its last run, as after a reboot, so the node asks its witnesses about the disk"),
    EMPTY("the data folder is empty, so the node holds no seats"),
    DAMAGED("the log is damaged, so its files were set aside and the node's seats are void"),
    BEHIND_MARK("the log is an old or diverged copy, so its files were set aside and the node's seats are void"),
    IN_DOUBT(
            "the mark is of another copy of the log, or a part of the log cannot be read, so the folder counts as a copy");

    private final String explanation;

    DiskVerdict(String explanation) {
        this.explanation = explanation;
    }

    /** A sentence for logs and status. */
    public String explanation() {
        return explanation;
    }

    /** Whether the tables start with what the disk held. */
    public boolean keepsData() {
        return agreesWithMark() || this == NO_MARK || this == IN_DOUBT;
    }

    boolean agreesWithMark() {
        return this == WHOLE || this == SYNCED_ONLY;
    }
}
