package dev.tidepool.placement;

import dev.tidepool.cell.Seat;
import dev.tidepool.topology.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The racks and zones of a volume's copies, as {@link Fleet} numbers them. One that holds no node is NONE. */
record Homes(Kind kind, int rackA, int zoneA, int rackB, int zoneB) {
    static final Homes NOWHERE = new Homes(Kind.NOWHERE, Fleet.NONE, Fleet.NONE, Fleet.NONE, Fleet.NONE);

    enum Kind {
        ONE_RACK,
        ONE_ZONE,
        TWO_ZONES,
        /** A system cell, or copies whose racks nobody has told us. */
        NOWHERE
    }

    static Homes of(Fleet fleet, @Nullable Site a, @Nullable Site b) {
        if (a == null) {
            return b == null ? NOWHERE : of(fleet, b, null);
        }
        if (b == null) {
            return new Homes(Kind.ONE_ZONE, fleet.rack(a), fleet.zone(a), Fleet.NONE, fleet.zone(a));
        }
        Kind kind = a.equals(b) ? Kind.ONE_RACK : a.zone().equals(b.zone()) ? Kind.ONE_ZONE : Kind.TWO_ZONES;
        return new Homes(kind, fleet.rack(a), fleet.zone(a), fleet.rack(b), fleet.zone(b));
    }

    /** Reads off a cell's members where its volume's other copy was, so that a repair keeps the cell's shape. */
    static Homes inferred(Fleet fleet, Site copy, List<Integer> members) {
        int[] inRack = new int[fleet.racks()];
        int[] inZone = new int[fleet.zones];
        members.stream()
                .mapToInt(fleet::node)
                .filter(node -> node != Fleet.NONE)
                .forEach(node -> {
                    inRack[fleet.rackOfNode[node]]++;
                    inZone[fleet.zoneOfRack[fleet.rackOfNode[node]]]++;
                });
        int rack = fleet.rack(copy);
        int zone = fleet.zone(copy);
        if (rack != Fleet.NONE && inRack[rack] >= Seat.MAJORITY) {
            return of(fleet, copy, copy);
        }
        int otherZone = zone;
        if (zone == Fleet.NONE || inZone[zone] < Seat.MAJORITY) {
            // Of the two other zones, the copy's has the fewer members.
            for (int z = 0; z < inZone.length; z++) {
                if (z != zone && inZone[z] > 0 && (otherZone == zone || inZone[z] < inZone[otherZone])) {
                    otherZone = z;
                }
            }
        }
        int otherRack = Fleet.NONE;
        for (int r = 0; r < inRack.length; r++) {
            if (r != rack && inRack[r] > 1 && fleet.zoneOfRack[r] == otherZone) {
                otherRack = r;
            }
        }
        return new Homes(otherZone == zone ? Kind.ONE_ZONE : Kind.TWO_ZONES, rack, zone, otherRack, otherZone);
    }

    boolean hasRack(int rack) {
        return rack == rackA || rack == rackB;
    }

    boolean hasZone(int zone) {
        return zone == zoneA || zone == zoneB;
    }
}
