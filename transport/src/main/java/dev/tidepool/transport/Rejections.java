package dev.tidepool.transport;

import dev.tidepool.env.Scheduler;
import dev.tidepool.topology.Words;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** The nodes that have lately said that they cannot authenticate a socket's requests. Loop thread only. */
final class Rejections {

    /** Enough to name, and a bound on what forged ones can fill. */
    private static final int MOST_REMEMBERED = 64;

    private final Scheduler scheduler;
    private final Map<Integer, Heard> byNode = new HashMap<>();

    Rejections(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void heardFrom(int node, Rejection cause) {
        forgetOld();
        if (byNode.size() < MOST_REMEMBERED || byNode.containsKey(node)) {
            byNode.put(node, new Heard(cause, scheduler.nowNs()));
        }
    }

    /** For each cause, which nodes gave it and what to do. */
    List<String> sentences(AddressBook addresses) {
        forgetOld();
        Map<Integer, String> known = byNode.isEmpty() ? Map.of() : addresses.snapshot();
        var byCause = new EnumMap<Rejection, SortedSet<String>>(Rejection.class);
        byNode.forEach((node, heard) -> {
            String address = known.get(node);
            if (address != null) {
                byCause.computeIfAbsent(heard.cause, first -> new TreeSet<>()).add(address);
            }
        });
        return byCause.entrySet().stream()
                .map(each -> "The key is refused at " + Words.some(List.copyOf(each.getValue())) + ". "
                        + each.getKey().explanation)
                .toList();
    }

    private void forgetOld() {
        byNode.values().removeIf(heard -> scheduler.nowNs() - heard.atNs > TransportTimes.REJECTION_KEPT_NS);
    }

    private record Heard(Rejection cause, long atNs) {}
}
