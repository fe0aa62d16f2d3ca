package dev.tidepool.placement;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The faults that placements are scored against. Each is drawn at random, rack by rack. */
enum Outage {
    RACK_CUT_OFF,
    ZONE_CUT_OFF,
    /** Each half of a zone hears only itself. */
    ZONE_SPLIT,
    /** A third of the racks cannot send to another third. */
    ONE_WAY,
    /** Each direction between two racks is dead with a chance of 1 in 5. */
    RANDOM_LINKS,
    /** Scored on the copies that survive it, as are the two that follow. */
    RACK_DIES,
    THREE_RACKS_DIE,
    ZONE_DIES;

    boolean kills() {
        return compareTo(RACK_DIES) >= 0;
    }

    /** Which racks can complete a round trip with which. A dead rack cannot even with itself. */
    boolean[][] draw(RandomGenerator random) {
        int zone = random.nextInt(Fleets.ZONES);
        int[] side = new int[Fleets.RACKS];
        if (this == RACK_CUT_OFF || this == RACK_DIES || this == THREE_RACKS_DIE) {
            random.ints(0, Fleets.RACKS_PER_ZONE)
                    .distinct()
                    .limit(this == THREE_RACKS_DIE ? 3 : 1)
                    .forEach(rack -> side[rack * Fleets.ZONES + zone] = 1);
        } else if (this == ONE_WAY) {
            Arrays.setAll(side, rack -> random.nextInt(3));
        } else if (this != RANDOM_LINKS) {
            Arrays.setAll(
                    side, rack -> rack % Fleets.ZONES != zone ? 0 : this == ZONE_SPLIT ? random.nextInt(1, 3) : 1);
        }
        var talks = new boolean[Fleets.RACKS][Fleets.RACKS];
        for (int a = 0; a < Fleets.RACKS; a++) {
            for (int b = 0; b <= a; b++) {
                talks[a][b] = switch (this) {
                    case RACK_CUT_OFF, ZONE_CUT_OFF, ZONE_SPLIT -> side[a] == side[b];
                    case ONE_WAY -> side[a] + side[b] != 3;
                    case RANDOM_LINKS -> a == b || random.nextDouble() < 0.8 * 0.8;
                    case RACK_DIES, THREE_RACKS_DIE, ZONE_DIES -> side[a] + side[b] == 0;
                };
                talks[b][a] = talks[a][b];
            }
        }
        return talks;
    }
}
