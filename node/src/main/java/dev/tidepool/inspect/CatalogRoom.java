package dev.tidepool.inspect;

import java.util.Optional;

/** How near the catalog is to refusing names, by a survey. */
final class CatalogRoom {
    /** The alert TidepoolCatalogNearlyFull has the same number. */
    private static final int WARNING_PERCENT = 80;

    private CatalogRoom() {}

    static long usedPercent(Sighting sighting) {
        return sighting.vitals().stream()
                .mapToLong(vitals -> vitals.facts().number(Fact.FULLEST_SHARD, 0))
                .reduce(0, Math::max);
    }

    static Optional<Advice> advice(long usedPercent) {
        if (usedPercent < WARNING_PERCENT) {
            return Optional.empty();
        }
        return Optional.of(Advice.warning(
                "The catalog's fullest shard is " + usedPercent + "% full.",
                "At 100% it takes no new name. Failovers go on. Finish any upgrade, delete volumes,"
                        + " or put new ones in another cluster."));
    }
}
