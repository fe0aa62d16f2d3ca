package dev.tidepool.placement;

import dev.tidepool.cell.Seat;

/**
 * The members chosen so far, and what one more would cost. The cost is one number in which each rule has its own bits,
 * so that no amount of a lesser rule outweighs a greater one. Every rule charges as much or more as a rack, zone or
 * machine fills, which is why taking the cheapest node seven times gives the cheapest cell.
 */
final class Shape {
    // The rules, greatest first. Each but the first has 5 bits, and charges a whole cell less than 32. The two that
    // are not private go by the places' sizes, so only a Draw charges them.
    private static final long MAJORITY_IN_A_RACK = 1L << 50;
    static final long UNBEARABLE = 1L << 45;
    private static final long MAJORITY_IN_A_ZONE = 1L << 40;
    private static final long MAJORITY_ON_A_MACHINE = 1L << 35;
    static final long OVER_QUOTA = 1L << 30;
    private static final long OUTSIDE_THE_COPIES_ZONES = 1L << 25;
    private static final long OUTSIDE_THE_COPIES_RACKS = 1L << 20;
    private static final long THIRD_IN_A_RACK = 1L << 15;
    private static final long LESSER_ZONE = 1L << 10;
    private static final long SHARED_MACHINE = 1L << 5;
    private static final long SHARED_RACK = 1L;

    static final int MINORITY = Seat.PER_CELL - Seat.MAJORITY;

    /** Two copies' racks then hold a majority together, and either can die with one member to spare. */
    private static final int BESIDE_A_COPY = 2;

    private final Fleet fleet;
    final Homes homes;
    final byte[] inRack;
    final byte[] inZone;
    private final int[] members = new int[Seat.PER_CELL];
    private int size;
    private int inHomeZones;
    private long cost;

    Shape(Fleet fleet, Homes homes) {
        this.fleet = fleet;
        this.homes = homes;
        inRack = new byte[fleet.racks()];
        inZone = new byte[fleet.zones];
    }

    void add(int node) {
        int rack = fleet.rackOfNode[node];
        int zone = fleet.zoneOfRack[rack];
        cost += zoneCost(zone) + rackCost(rack) + machineCost(node);
        members[size++] = node;
        inRack[rack]++;
        inZone[zone]++;
        inHomeZones += homes.hasZone(zone) ? 1 : 0;
    }

    boolean has(int node) {
        for (int i = 0; i < size; i++) {
            if (members[i] == node) {
                return true;
            }
        }
        return false;
    }

    long cost() {
        return cost;
    }

    /** By the rules against a majority in one place alone. */
    long majorities() {
        return cost / MAJORITY_ON_A_MACHINE;
    }

    /** By those, and the one that keeps a majority in the copies' zones. */
    long danger() {
        return cost / OUTSIDE_THE_COPIES_ZONES;
    }

    long zoneCost(int zone) {
        int count = inZone[zone];
        boolean home = homes.hasZone(zone);
        long distance = home && inHomeZones < Seat.MAJORITY ? 0 : OUTSIDE_THE_COPIES_ZONES;
        return distance
                + switch (homes.kind()) {
                    case ONE_RACK, ONE_ZONE -> home ? 0 : LESSER_ZONE;
                    case TWO_ZONES ->
                        home
                                ? beyond(MINORITY, count) * MAJORITY_IN_A_ZONE
                                        + beyond(BESIDE_A_COPY, count) * LESSER_ZONE
                                : 0;
                    case NOWHERE -> beyond(MINORITY, count) * MAJORITY_IN_A_ZONE + count * LESSER_ZONE;
                };
    }

    /** The seats that a quota turns away must not give a majority to a zone that has no copy. */
    long foreignMajorityCost(int zone) {
        boolean foreign = homes.kind() != Homes.Kind.NOWHERE && !homes.hasZone(zone);
        return foreign && inZone[zone] == MINORITY ? MAJORITY_IN_A_ZONE : 0;
    }

    long rackCost(int rack) {
        int count = inRack[rack];
        boolean home = homes.hasRack(rack);
        if (home && count < besideACopy(homes)) {
            return 0;
        }
        // If some rack must hold a majority, let it be one whose death starts no failover.
        int danger = beyond(MINORITY, count) * (home && homes.kind() != Homes.Kind.ONE_RACK ? 5 : 1);
        return danger * MAJORITY_IN_A_RACK
                + OUTSIDE_THE_COPIES_RACKS
                + beyond(BESIDE_A_COPY, count) * THIRD_IN_A_RACK
                + count * SHARED_RACK;
    }

    long machineCost(int node) {
        int count = 0;
        for (int i = 0; i < size; i++) {
            count += fleet.machineOfNode[members[i]] == fleet.machineOfNode[node] ? 1 : 0;
        }
        return beyond(MINORITY, count) * MAJORITY_ON_A_MACHINE + count * SHARED_MACHINE;
    }

    static int besideACopy(Homes homes) {
        return homes.kind() == Homes.Kind.ONE_RACK ? Seat.MAJORITY : BESIDE_A_COPY;
    }

    /** How far over the limit one more member would be. */
    private static int beyond(int limit, int count) {
        return Math.max(0, count + 1 - limit);
    }
}
