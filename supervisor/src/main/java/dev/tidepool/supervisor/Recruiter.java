package dev.tidepool.supervisor;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.Cordon;
import dev.tidepool.roster.ServerAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses servers for new copies, by what has become of earlier choices. The supervisor's thread owns it. */
final class Recruiter {
    private static final long SHUN_MS = Pauses.SHUN_NS / Scheduler.MS;

    /** So many servers in a row that never answer mean that their zone is down. A second copy anywhere then comes first. */
    static final int SILENCES_OF_A_ZONE = 4;

    private final Map<String, Long> shunnedUntilMs = new HashMap<>();

    /** Those that were chosen for the sake of their zone, and have yet to answer. */
    private final Set<String> unheard = new HashSet<>();

    private int silences;
    private long nearOnlyUntilMs = Long.MIN_VALUE;

    /** The servers that would keep a copy in the zone of the lost one. That one comes last, as it has just failed. */
    static List<String> inPlaceOf(String lost, ServerAddress answer) {
        boolean mayReturn = !answer.address().isEmpty() && answer.cordon() == Cordon.NONE;
        return Stream.concat(answer.candidates().stream(), Stream.of(lost).filter(any -> mayReturn))
                .toList();
    }

    /** The first that has not failed lately, or else the one that failed longest ago. */
    @Nullable
    String choose(List<String> inPlace, List<String> near, long nowMs) {
        shunnedUntilMs.values().removeIf(untilMs -> untilMs < nowMs);
        List<List<String>> order = nowMs < nearOnlyUntilMs ? List.of(near, inPlace) : List.of(inPlace, near);
        String chosen = order.stream()
                .flatMap(List::stream)
                .min(Comparator.comparing(server -> shunnedUntilMs.getOrDefault(server, 0L)))
                .orElse(null);
        if (chosen != null && inPlace.contains(chosen)) {
            unheard.add(chosen);
        }
        return chosen;
    }

    void heard(String server) {
        silences = unheard.remove(server) ? 0 : silences;
    }

    void shun(String server, long nowMs) {
        shunnedUntilMs.put(server, nowMs + SHUN_MS);
        if (unheard.remove(server) && ++silences >= SILENCES_OF_A_ZONE) {
            nearOnlyUntilMs = nowMs + SHUN_MS;
        }
    }
}
