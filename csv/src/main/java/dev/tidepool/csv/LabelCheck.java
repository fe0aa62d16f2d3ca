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

    /** A place that only a slip of the shift key has made would be trusted to fail apart from its twin. */
    void oneSpelling(String kind, String name) {
        String earlier = spellings.putIfAbsent(kind + " " + name.toLowerCase(Locale.ROOT), name);
        if (earlier != null && !earlier.equals(name)) {
            throw new BadInputException(
                    "the " + kind + "s '" + earlier + "' and '" + name + "' differ only in case; spell them alike");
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
