package dev.tidepool.placement;

import dev.tidepool.cell.Seat;
import dev.tidepool.topology.Site;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * How many seats of a cell a small zone, rack or machine may have, on average. {@link Shape} treats all places alike, so
 * without this a place of one node would get as many seats as a place of a hundred. See journal/shares.md.
 */
final class Quotas {
    private static final double UNLIMITED = Seat.PER_CELL;

    /** A place is small if the mean of its peers is over this many times its size. */
    private static final double SMALL = 2;

    /** Twice a node's share, less a margin for the hash. */
    private static final double MOST_SHARES = 1.8;

    /** A node is sized for 5,000 seats and can bear 50,000. */
    private static final double BEARABLE_SHARES = 10;

    private final Fleet fleet;
    private final Demand demand;
    private final int[] inRack;
    private final int[] inZone;
    private final int[] racksOfZone;
    private final boolean[] onSmallMachine;
    private final int nodes;
    private final long zones;

    /** Only usable nodes count. */
    Quotas(Fleet fleet, boolean[] usable, Demand demand) {
        this.fleet = fleet;
        this.demand = demand;
        inRack = new int[fleet.racks()];
        inZone = new int[fleet.zones];
        racksOfZone = new int[fleet.zones];
        onSmallMachine = new boolean[usable.length];
        int[] onMachine = new int[usable.length];
        for (int rack = 0; rack < inRack.length; rack++) {
            weighMachines(rack, usable, onMachine);
            inZone[fleet.zoneOfRack[rack]] += inRack[rack];
            racksOfZone[fleet.zoneOfRack[rack]] += Math.min(1, inRack[rack]);
        }
        nodes = Arrays.stream(inZone).sum();
        zones = Arrays.stream(inZone).filter(size -> size > 0).count();
    }

    private void weighMachines(int rack, boolean[] usable, int[] onMachine) {
        int from = fleet.rackStart[rack];
        int to = fleet.rackStart[rack + 1];
        int machines = 0;
        int largest = 0;
        for (int node = from; node < to; node++) {
            onMachine[fleet.machineOfNode[node]] = 0;
        }
        for (int node = from; node < to; node++) {
            if (usable[node]) {
                int size = ++onMachine[fleet.machineOfNode[node]];
                machines += size == 1 ? 1 : 0;
                largest = Math.max(largest, size);
                inRack[rack]++;
            }
        }
        // Among many machines no rule singles one out, and the hash alone is fair.
        boolean few = Seat.MAJORITY * largest > inRack[rack];
        for (int node = from; node < to; node++) {
            onSmallMachine[node] = few && SMALL * onMachine[fleet.machineOfNode[node]] * machines < inRack[rack];
        }
    }

    int usableNodes() {
        return nodes;
    }

    /** Among 14 nodes, even a seat in every cell is only twice a node's share. */
    boolean apply() {
        return nodes > 2 * Seat.PER_CELL;
    }

    double ofZone(int zone, Homes homes) {
        double part = (double) inZone[zone] / nodes;
        if (!homes.hasZone(zone)) {
            return MOST_SHARES * Seat.PER_CELL * part;
        }
        double weight = MOST_SHARES * part * zones;
        if (weight < 1 && part > 0) {
            weight = Math.max(weight, MOST_SHARES * part / servers(site -> fleet.zone(site) == zone, site -> true));
        }
        return quota(weight, homes.kind() == Homes.Kind.TWO_ZONES ? Shape.MINORITY : Seat.PER_CELL);
    }

    /** The same, for seats that keep another zone from holding a majority. */
    double bearableIn(int zone) {
        return BEARABLE_SHARES * Seat.PER_CELL * inZone[zone] / nodes;
    }

    /** Only a copy's rack has one. */
    double ofRack(int rack, Homes homes) {
        if (!homes.hasRack(rack) || !isSmall(rack)) {
            return UNLIMITED;
        }
        int zone = fleet.zoneOfRack[rack];
        double servers = servers(site -> fleet.rack(site) == rack, site -> fleet.zone(site) == zone);
        double weight = SMALL * inRack[rack] / inZone[zone] * Math.max(racksOfZone[zone], 1 / servers);
        return quota(weight, Shape.besideACopy(homes));
    }

    /** The part of such cells in which the node may have a seat. */
    double ofNode(int node, Homes homes) {
        int rack = fleet.rackOfNode[node];
        if (homes.hasRack(rack)) {
            return onSmallMachine[node] ? MOST_SHARES * Shape.besideACopy(homes) / inRack[rack] : 1;
        }
        return onSmallMachine[node] || isSmall(rack) ? MOST_SHARES * Seat.PER_CELL / nodes : 1;
    }

    private boolean isSmall(int rack) {
        int zone = fleet.zoneOfRack[rack];
        return inRack[rack] > 0 && SMALL * inRack[rack] * racksOfZone[zone] < inZone[zone];
    }

    private static double quota(double weight, int wanted) {
        return weight >= 1 ? UNLIMITED : weight * wanted;
    }

    /** A small place with as few servers has few volumes, and can keep their cells. Gives 1 if none is known. */
    private double servers(Predicate<Site> here, Predicate<Site> among) {
        double some = 0;
        double all = 0;
        for (var rack : demand.serversByRack().get().entrySet()) {
            some += here.test(rack.getKey()) ? rack.getValue() : 0;
            all += among.test(rack.getKey()) ? rack.getValue() : 0;
        }
        return some == 0 ? 1 : some / all;
    }
}
