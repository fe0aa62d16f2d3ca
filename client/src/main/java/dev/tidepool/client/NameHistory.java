package dev.tidepool.client;

import dev.tidepool.cell.CatalogEntry;

/**
 * What the catalog proves of a name. No two of its volumes share an epoch.
 *
 * @param beganIn no later than the first epoch of the volume that has the name now, or 0 if it has none
 * @param deletedIn every volume of this name that was in this epoch, or an earlier one, is deleted. With 0 or less,
 *     nothing is proven
 */
public record NameHistory(long beganIn, long deletedIn) {
    public static NameHistory of(CatalogEntry entry) {
        return entry.location() != null
                ? new NameHistory(Math.max(1, entry.epoch()), entry.epoch() - 2)
                : new NameHistory(0, entry.isFolded() ? 0 : entry.epoch());
    }
}
