package dev.tidepool.bench.plan;

import dev.tidepool.workload.format.Words;

/** One thing to measure. */
public enum Case {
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
    RATE("storm", false),
    FOOTPRINT("", false);

    private final String workloadName;
    private final boolean stormForAll;

    Case(String workloadName, boolean stormForAll) {
        this.workloadName = workloadName;
        this.stormForAll = stormForAll;
    }

    /** The workload that has its fleet and volumes, or empty if it makes its own. */
    public String workloadName() {
        return workloadName;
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
