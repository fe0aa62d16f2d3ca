package dev.tidepool.bench.peer;

import dev.tidepool.bench.plan.Arrival;
import dev.tidepool.bench.report.Scorecard;
import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The storage servers' side of a peer's run. It plays one storm after another on the same volumes, each at the epochs
 * that the last has left, and keeps the whole history for the verifier.
 */
final class Ledger {
    private static final int STALE_PROMOTES = 100;

    private final Driver driver;
    private final Volumes volumes;
    private final Map<Integer, Roles> changed = new HashMap<>();
    private final List<HistoryRow> history = new ArrayList<>();

    Ledger(Driver driver, Volumes volumes) {
        this.driver = driver;
        this.volumes = volumes;
    }

    /** A volume's later arrivals are left out, since each would need the answer to the one before. */
    List<Call> promotes(List<Arrival> arrivals) {
        var seen = new HashSet<Integer>();
        return arrivals.stream()
                .filter(arrival -> seen.add(arrival.volume()))
                .map(this::promoteOf)
                .toList();
    }

    /** A peer checks only the version, so a server that lost its copy in an earlier storm must not be the one to ask. */
    private Call promoteOf(Arrival arrival) {
        Roles roles = rolesOf(arrival.volume());
        String server = arrival.server().equals(roles.secondary()) ? roles.secondary() : roles.primary();
        return Call.promote(new Arrival(arrival.dueUs(), arrival.volume(), server), roles.epoch());
    }

    List<HistoryRow> play(List<Call> calls) {
        List<HistoryRow> rows = driver.play(calls);
        history.addAll(rows);
        for (HistoryRow row : rows) {
            if (row.outcome().isAnswer()) {
                changed.put(
                        volumes.indexOf(row.volume()), new Roles(row.gotEpoch(), row.gotPrimary(), row.gotSecondary()));
            }
        }
        return rows;
    }

    /** Lets some deposed copies try an old epoch, and reads every volume back. Returns whether all were answered. */
    boolean audit(List<Call> played) {
        List<Integer> touched =
                played.stream().map(call -> call.arrival().volume()).toList();
        Stream<Call> stale = touched.stream()
                .filter(volume ->
                        rolesOf(volume).epoch() > 1 && !deposedOf(volume).isEmpty())
                .limit(STALE_PROMOTES)
                .map(volume -> Call.promote(
                        new Arrival(0, volume, deposedOf(volume)),
                        rolesOf(volume).epoch() - 1));
        Stream<Call> reads = touched.stream().map(volume -> Call.read(new Arrival(0, volume, volumes.primary(volume))));
        return play(Stream.concat(stale, reads).toList()).stream()
                .allMatch(row -> row.outcome().isAnswer());
    }

    void judge(Scorecard card) {
        card.judged(history.size(), Verifier.ONE_CLOCK.verifyAnswers(volumes, history));
    }

    private String deposedOf(int volume) {
        return rolesOf(volume).primary().equals(volumes.primary(volume))
                ? volumes.secondary(volume)
                : volumes.primary(volume);
    }

    private Roles rolesOf(int volume) {
        return changed.getOrDefault(volume, Roles.initial(volumes, volume));
    }
}
