package dev.tidepool.health;

import dev.tidepool.wire.WireReader;
import java.util.List;

/** What is gossiped about a node. Of two given at once, the one that is later here wins. */
public enum Diagnosis {
    FIT,
    /** By its own account, its disk has failed or has long been crawling. */
    BAD_DISK,
    /** Silent, and not heard by its observer since the cluster started. */
    NOT_STARTED,
    SILENT,
    /** Silent, and so were its neighbours, whose diagnoses are probably on their way. */
    SILENT_WITH_OTHERS;

    static final List<Diagnosis> ALL = List.of(values());

    static Diagnosis read(WireReader in) {
        return in.oneOf(ALL);
    }

    public boolean silent() {
        return this != FIT && this != BAD_DISK;
    }
}
