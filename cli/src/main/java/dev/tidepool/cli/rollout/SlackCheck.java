package dev.tidepool.cli.rollout;

import dev.tidepool.inspect.Forecast;
import dev.tidepool.inspect.Scope;
import java.util.List;
import java.util.function.Function;

/** Asks the nodes whether stops would leave every cell its slack. One serves for the tries at one step. */
final class SlackCheck {
    private final Function<List<Scope>, Forecast> whatIf;
    private final Runnable readAllVolumes;
    private final int slack;
    private boolean hasRead;

    SlackCheck(Function<List<Scope>, Forecast> whatIf, Runnable readAllVolumes, int slack) {
        this.whatIf = whatIf;
        this.readAllVolumes = readAllVolumes;
        this.slack = slack;
    }

    boolean allows(List<Scope> stopping) {
        Forecast forecast = whatIf.apply(stopping);
        // A restart can stop a deletion halfway, and nodes of 0.5.0 do not count such a name. A read finishes it.
        if (forecast.uncountedVolumes() > 0 && forecast.cellsWithoutQuorumAlready() == 0 && !hasRead) {
            hasRead = true;
            readAllVolumes.run();
            forecast = whatIf.apply(stopping);
        }
        return forecast.addsNoHarm()
                && forecast.cellsCanLose().stream().limit(slack).allMatch(cells -> cells == 0);
    }
}
