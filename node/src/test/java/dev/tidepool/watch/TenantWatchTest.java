package dev.tidepool.watch;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Action;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What members tell a credential that subscribes to cells by their ids. */
class TenantWatchTest {
    @Test
    void aChangeOfAnotherTenantsVolumeSendsNothing() {
        var pool = new Pool(1, 10, 4, 1, 2);
        SimHost host = pool.network.start(-2_000);
        host.claim(Claims.of(Role.READER, "tenant", 0, Integer.MAX_VALUE).within("v0"));
        var notices = new ArrayList<Notices.Notice>();
        Rpc.Exchange<Subscription, Notices> exchange = new Rpc(host, host, new SplittableRandom(1))
                .open(Subscription.METHOD, Priority.CLIENT, (node, told) -> notices.addAll(told.list()));
        long own = pool.routes.get(0).cell();
        long foreign = pool.routes.get(1).cell();
        exchange.send(
                List.copyOf(pool.running.keySet()),
                new Subscription(
                        1,
                        1,
                        List.of(new Subscription.Known(own, 0, 0), new Subscription.Known(foreign, 0, 0)),
                        Map.of(foreign, 0L)));
        pool.clock.runFor(SECOND);
        assertThat(notices).filteredOn(each -> each.cell() == foreign).containsOnly(Notices.Notice.unclear(foreign));

        notices.clear();
        Volumes operator =
                new Volumes(pool.client, Contacts.among(() -> List.copyOf(pool.running.keySet()), node -> null, null));
        for (String volume : List.of("v0", "v1")) {
            assertThat(pool.<Outcome>await(
                            done -> operator.submit(volume, Request.of(new Action.Promote("s1", 1), SECOND), done)))
                    .isInstanceOf(Outcome.Answered.class);
        }
        pool.clock.runFor(SECOND);
        assertThat(notices).isNotEmpty().allMatch(each -> each.cell() == own);
    }
}
