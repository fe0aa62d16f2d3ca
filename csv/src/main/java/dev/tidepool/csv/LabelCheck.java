package dev.tidepool.csv;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The naming rules that nodes.csv and servers.csv share. */
final class LabelCheck {
    private final Set<List<String>> seen = new HashSet<>();
    private final Map<String, String> spellings = new HashMap<>();
    private final Map<String, String> zoneOfMachine = new HashMap<>();

    void unique(String kind, String name) {
        if (!seen.add(List.of(kind, name))) {
            throw new BadInputException(kind + " '" + name + "' is listed twice");
        }
    }

    /** A zone that only a slip of the shift key has made would take a seat in every cell that spans zones. */
    void oneSpelling(String zone) {
        String earlier = spellings.putIfAbsent(zone.toLowerCase(Locale.ROOT), zone);
        if (earlier != null && !earlier.equals(zone)) {
            throw new BadInputException(
                    "the zones '" + earlier + "' and '" + zone + "' differ only in case; spell them alike");
        }
    }

    void machineInOneZone(String machine, String zone) {
        String earlier = zoneOfMachine.putIfAbsent(machine, zone);
        if (earlier != null && !earlier.equals(zone)) {
            throw new BadInputException("machine '" + machine + "' is in zone '" + earlier + "' and in zone '" + zone
                    + "'; give each machine a name of its own, such as its host name");
        }
    }
}
