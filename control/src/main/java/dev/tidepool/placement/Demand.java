package dev.tidepool.placement;

import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.Site;
import java.util.Map;
import java.util.function.Supplier;

/** What placement knows besides the nodes. The servers are asked for only when a copy is in a small rack or zone. */
public record Demand(Supplier<Map<Site, Integer>> serversByRack, Bands bands) {
    /** Takes all zones, and all racks of a zone, to have as many storage servers. */
    public static final Demand EVEN = new Demand(Map::of, Bands.NONE);

    public static Demand of(RosterView roster) {
        return new Demand(roster::serversByRack, Bands.savedIn(roster));
    }
}
