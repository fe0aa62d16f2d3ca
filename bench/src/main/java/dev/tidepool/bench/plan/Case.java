package dev.tidepool.bench.plan;

import dev.tidepool.csv.Words;
import java.util.ArrayList;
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
    ZONE_WAVES("zone-waves", false),
    ZONE_POWER("zone-power", false),
    SIX_DEATHS("six-deaths", false),
    /** Half of the volumes are read in 20 s, at locations from before a drain. */
    STALE("stale-discovery", false, "--spread-ms=20000"),
    STALE_DRAIN("stale-drain", false, "--spread-ms=20000"),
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

    /** Each has the form {@code --name=value}. */
    public List<String> workloadOptions(boolean small) {
        var options = new ArrayList<>(workloadOptions);
        if (this == SIX_DEATHS || this == STALE_DRAIN) {
            options.add(small ? "--nodes=18" : "--nodes=126");
        }
        return options;
    }

    /** Whether copies are cut off, and ask again when they return. */
    public boolean hasReturn() {
        return this == WAVES || this == ZONE || this == ZONE_WAVES || this == ZONE_POWER;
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
