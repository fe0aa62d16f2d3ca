package dev.tidepool.cli.replay;

import dev.tidepool.cli.admin.CensusAnswers;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.repair.Census;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.Daemons;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Takes the nodes' census at intervals during a replay. It asks from outside every cut. */
final class HealthLog {
    private static final long EVERY_US = 500_000;

    /** Within one interval, so that a dead node does not thin out the samples. */
    private static final Duration PATIENCE = Duration.ofMillis(300);

    private final List<Sample> samples = new ArrayList<>();
    private final Thread thread;

    record Sample(long atUs, Census census, int silentNodes) {}

    HealthLog(Operator operator, List<NodeInfo> nodes, ReplayClock clock) {
        thread = Daemons.start("health-log", () -> sampleUntilInterrupted(operator, nodes, clock));
    }

    List<Sample> stop() throws InterruptedException {
        thread.interrupt();
        thread.join();
        return samples;
    }

    private void sampleUntilInterrupted(Operator operator, List<NodeInfo> nodes, ReplayClock clock) {
        try {
            while (!Thread.currentThread().isInterrupted()) {
                long atUs = clock.nowUs();
                CensusAnswers survey = operator.survey(nodes, PATIENCE);
                samples.add(new Sample(atUs, survey.total(), survey.silent().size()));
                clock.sleepUntil(atUs + EVERY_US);
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }
}
