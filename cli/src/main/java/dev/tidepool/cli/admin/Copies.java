package dev.tidepool.cli.admin;

import java.util.List;

/**
 * Who holds a volume that comes back.
 *
 * @param servers the primary and any secondary; none while that is not known
 * @param lastEpoch the highest that a server is known to have seen, or 0
 * @param witnesses the servers on whose claims the choice rests
 * @param doubt why it is not known, or empty
 */
public record Copies(List<String> servers, long lastEpoch, List<String> witnesses, String doubt) {
    /** By the operator's word. The secondary may be empty. */
    public static Copies named(String primary, String secondary, long lastEpoch) {
        return new Copies(
                secondary.isEmpty() ? List.of(primary) : List.of(primary, secondary), lastEpoch, List.of(), "");
    }

    public static Copies unknown(long lastEpoch, String doubt) {
        return new Copies(List.of(), lastEpoch, List.of(), doubt);
    }

    public boolean areKnown() {
        return !servers.isEmpty();
    }

    /** Empty while it is not known. */
    public String primary() {
        return areKnown() ? servers.get(0) : "";
    }
}
