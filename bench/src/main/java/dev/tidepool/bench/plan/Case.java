package dev.tidepool.bench.plan;

import dev.tidepool.csv.Words;
import java.util.List;

/** One thing to measure. */
public enum Case {
    WAVES("waves", true),
    STORM("storm", true),
    /** The storm, with a peer's leader stopped as it begins. Tidepool has no leader, and loses a rack in every storm. */
    FROZEN("storm", false),
    AT_ONCE("storm-at-once", true),
    BURSTS("storm-bursts", true),
    ATTACH("storm-attach", false),
    PAUSED("storm-paused", false),
    COLD("storm-cold", false),
    HOT("storm-hot", false),
    ZONE("zone-death", false),
    /** Half of the volumes are read in 20 s, at locations from before a drain. */
    STALE("stale-discovery", false, "--spread-ms=20000"),
    RATE("storm", false),
    FOOTPRINT("", false),
    START("", false);

    private final String workloadName;
    private final boolean stormForAll;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> workloadOptions;

    Case(String workloadName, boolean stormForAll, String... workloadOptions) {
        this.workloadOptions = List.of(workloadOptions);
        this.workloadName = workloadName;
        this.stormForAll = stormForAll;
    }

    /** The workload that has its fleet and volumes, or empty if it makes its own. */
    public String workloadName() {
        return workloadName;
    }

    public List<String> workloadOptions() {
        return workloadOptions;
    }

    /** Whether it is a storm that every system can play. */
    public boolean isStormForAll() {
        return stormForAll;
    }

    @Override
    public String toString() {
        return Words.of(this);
    }
}
