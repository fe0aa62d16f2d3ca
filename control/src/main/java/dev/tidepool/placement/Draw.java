package dev.tidepool.placement;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** Fills one cell's seats: each time the cheapest usable node, and of equals the one that hashes highest with the cell. */
final class Draw {
    private final Fleet fleet;
    private final boolean[] usable;
    private final Shape shape;
    private final Quotas quotas;
    private final boolean limited;
    private final long seed;

    /** From 0 to 1, by the cell. It rounds each quota, so that one of 0.3 is a seat in three cells of ten. */
    private final double rounding;

    /** From 0 to 1, by the cell. See {@link Bands}. */
    private final double spot;

    private final IntPredicate welcome;

    /** For each rack, 1 + its highest-hashing usable node, or 0 until that is needed. Most racks never are. */
    private final int[] favourite;

    private final long[] rackCosts;
    private final long[] zoneCosts;
    private final double[] rackQuotas;
    private final double[] zoneQuotas;
    private int best;
    private long bestCost;
    private long bestScore;

    /** Nodes whose ids are not welcome are passed over. */
    Draw(Fleet fleet, boolean[] usable, Quotas quotas, Shape shape, long cell, IntPredicate welcome) {
        this.welcome = welcome;
        this.fleet = fleet;
        this.usable = usable;
        this.shape = shape;
        this.seed = mix(mix(cell) + 1);
        this.quotas = quotas;
        limited = quotas.apply();
        rounding = fraction(mix(seed));
        spot = fraction(mix(seed + 3));
        favourite = new int[fleet.racks()];
        rackCosts = new long[fleet.racks()];
        zoneCosts = new long[fleet.zones];
        rackQuotas = new double[fleet.racks()];
        zoneQuotas = new double[fleet.zones];
        Arrays.setAll(rackQuotas, rack -> quotas.ofRack(rack, shape.homes));
        Arrays.setAll(zoneQuotas, zone -> quotas.ofZone(zone, shape.homes));
    }

    /** Adds a node to the shape and returns it, or NONE if every usable and welcome node is a member. */
    int next() {
        for (int zone = 0; zone < zoneCosts.length; zone++) {
            zoneCosts[zone] = shape.zoneCost(zone) + zoneSurcharge(zone);
        }
        int cheapest = 0;
        for (int rack = 0; rack < rackCosts.length; rack++) {
            rackCosts[rack] = zoneCosts[fleet.zoneOfRack[rack]]
                    + shape.rackCost(rack)
                    + surcharge(shape.inRack[rack], rackQuotas[rack]);
            cheapest = rackCosts[rack] < rackCosts[cheapest] ? rack : cheapest;
        }
        best = Fleet.NONE;
        bestCost = Long.MAX_VALUE;
        considerRack(cheapest);
        for (int rack = 0; rack < rackCosts.length; rack++) {
            if (rack != cheapest && rackCosts[rack] <= bestCost) {
                considerRack(rack);
            }
        }
        if (best != Fleet.NONE) {
            shape.add(best);
        }
        return best;
    }

    private long zoneSurcharge(int zone) {
        long cost = surcharge(shape.inZone[zone], zoneQuotas[zone]);
        if (cost > 0 && surcharge(shape.inZone[zone], quotas.bearableIn(zone)) > 0) {
            return Shape.UNBEARABLE;
        }
        return limited ? cost + shape.foreignMajorityCost(zone) : cost;
    }

    /** A node keeps the cells that it hashes highest with, which it would have won without any rule's favour. */
    private long nodeSurcharge(int node) {
        return limited && 0.5 - hash(node) * 0x1p-64 > quotas.ofNode(node, shape.homes) ? Shape.OVER_QUOTA : 0;
    }

    private long surcharge(int seats, double quota) {
        return limited && seats + 1 > quota + rounding ? Shape.OVER_QUOTA : 0;
    }

    private void considerRack(int rack) {
        int from = fleet.rackStart[rack];
        int to = fleet.rackStart[rack + 1];
        if (favourite[rack] == 0) {
            favourite[rack] = 1 + highest(from, to);
        }
        if (favourite[rack] != 0 && !consider(favourite[rack] - 1, rackCosts[rack])) {
            for (int node = from; node < to; node++) {
                consider(node, rackCosts[rack]);
            }
        }
    }

    /** Returns whether no node of the rack that hashes lower can do better. */
    private boolean consider(int node, long rackCost) {
        long score = score(node);
        if (rackCost == bestCost && score < bestScore) {
            return true;
        }
        if (!usable[node] || shape.has(node) || !welcome.test(fleet.idOfNode[node])) {
            return false;
        }
        long cost = rackCost + shape.machineCost(node) + nodeSurcharge(node);
        if (cost < bestCost || (cost == bestCost && score > bestScore)) {
            best = node;
            bestCost = cost;
            bestScore = score;
        }
        return cost == rackCost;
    }

    /** NONE if none of these nodes is usable. */
    private int highest(int from, int to) {
        int highest = Fleet.NONE;
        long highestScore = Long.MIN_VALUE;
        for (int node = from; node < to; node++) {
            long score = score(node);
            if (score > highestScore && usable[node]) {
                highest = node;
                highestScore = score;
            }
        }
        return highest;
    }

    private long score(int node) {
        Arcs arcs = fleet.arcs;
        return arcs == null ? hash(node) : arcs.score(node, spot, hash(node), shape.homes);
    }

    static double fraction(long bits) {
        return (bits >>> 11) * 0x1p-53;
    }

    /** Both factors are well mixed already, so one multiplication is enough. */
    private long hash(int node) {
        return (seed ^ fleet.ticketOfNode[node]) * 0x9E3779B97F4A7C15L;
    }

    static long mix(long value) {
        long mixed = (value ^ (value >>> 32)) * 0xD6E8FEB86659FD93L;
        return mixed ^ (mixed >>> 32);
    }
}
