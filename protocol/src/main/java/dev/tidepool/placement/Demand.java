package dev.tidepool.placement;

import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.Site;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What placement knows besides the nodes. The servers are asked for only when a copy is in a small rack or zone.
 *
 * @param limitsShares false while nodes of 0.6.0 may run, which would move the seats back
 */
public record Demand(BooleanSupplier limitsShares, Supplier<Map<Site, Integer>> serversByRack) {
    /** Takes all zones, and all racks of a zone, to have as many storage servers. */
    public static final Demand EVEN = new Demand(() -> true, Map::of);

    public static Demand of(RosterView roster) {
        return new Demand(() -> roster.protocol() >= Protocol.V5, roster::serversByRack);
    }
}
