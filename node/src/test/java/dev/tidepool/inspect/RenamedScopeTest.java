package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.Renaming;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.WithoutLevel;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RenamedScopeTest {
    private final Pool pool = new Pool(1, 21, 9, 3, 9);
    private final Node node = pool.at(pool.id(0)).node();

    @Test
    void aCommandOfLevel4IsNotToldThatARenamedZoneIsSafeToStop() {
        pool.change(Renaming.ofZone("z0", "east").after(node.roster().view()));
        pool.clock.runFor(3 * SECOND);
        SimHost host = pool.network.start(-4);
        var old = new Inspector(
                new Rpc(new WithoutLevel(host), host, new SplittableRandom(1)),
                node.roster().view(),
                node.volumes());

        assertThat(forecast(old, "zone:z0").safe()).isFalse();
        assertThat(forecast(old, "node:n0").safe()).isTrue();
    }

    private Forecast forecast(Inspector inspector, String scope) {
        List<Scope> stopping = List.of(Scope.parse(scope));
        return Forecast.of(
                stopping, Roll.of(node.roster().view()), pool.await(done -> inspector.survey(stopping, done)));
    }
}
