package dev.tidepool.cli.admin;

import java.util.List;

/**
 * Who holds a volume that comes back.
 *
 * @param servers the primary and any secondary; none while that is not known
 * @param lastEpoch the highest that is known to have been used, or 0
 * @param firstEpoch the one that the copies have saved, or 0 if it is not known
 * @param doubt why the servers are not known, or empty
 */
public record Copies(List<String> servers, long lastEpoch, long firstEpoch, String doubt) {
    /** The secondary may be empty. */
    public static Copies named(String primary, String secondary, long lastEpoch, long firstEpoch) {
        return new Copies(
                secondary.isEmpty() ? List.of(primary) : List.of(primary, secondary), lastEpoch, firstEpoch, "");
    }

    public static Copies unknown(long lastEpoch, String doubt) {
        return new Copies(List.of(), lastEpoch, 0, doubt);
    }

    /** With the same epochs, and no servers. */
    public Copies doubted(String why) {
        return new Copies(List.of(), lastEpoch, firstEpoch, why);
    }

    public boolean areKnown() {
        return !servers.isEmpty();
    }

    /** Empty while it is not known. */
    public String primary() {
        return areKnown() ? servers.get(0) : "";
    }
}
