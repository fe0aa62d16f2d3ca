package dev.tidepool.inspect;

import dev.tidepool.access.RefusalLog;
import dev.tidepool.topology.Words;
import java.util.List;

/**
 * The requests that nodes have lately refused to storage servers and hosts for their credential, key or token.
 *
 * @param examples whose they were and why, as the last of each node that has any
 * @param others examples of the refusals that cost no failover, and so are not counted
 */
public record RefusedCallers(int minutes, long requests, List<String> examples, List<String> others) {
    private static final int MAX_EXAMPLES = 5;

    static RefusedCallers of(Sighting sighting) {
        return new RefusedCallers(
                RefusalLog.RECENT_MINUTES,
                sighting.numbers(Fact.REFUSED).sum(),
                examples(sighting, Fact.LAST_REFUSED),
                examples(sighting, Fact.LAST_TURNED_AWAY));
    }

    private static List<String> examples(Sighting sighting, Fact fact) {
        return sighting.lines(fact).stream().limit(MAX_EXAMPLES).toList();
    }

    Advice advice() {
        return Advice.urgent(
                "REFUSED: " + Words.count(requests, "request") + " in the last " + minutes
                        + " minutes, for a credential, key or token.",
                "A storage server that is refused cannot fail over. Among them: " + String.join("; ", examples)
                        + ". `tidepool credential issue` and `tidepool token` make new ones.");
    }
}
