package dev.tidepool.catalog;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidepool.catalog.CatalogMethods.LookUp;
import dev.tidepool.cell.Action;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Network;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.WireReader;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What the look-ups of promotes whose cells are silent cost the nodes. */
class LookUpLoadTest {
    private final World world = World.founded(1, 12, 1);
    private final World.Client client = world.client();
    private final Route route = world.created("v");
    private final List<Sent> lookUps = new ArrayList<>();
    private boolean catalogIsCut;
    private boolean cellIsCut = true;

    private record Sent(boolean asFailover, boolean fresh) {}

    @Test
    void theyEndOnceTheCellAnswers() {
        catalogIsCut = true;
        world.clock.after(3 * SECOND, () -> cellIsCut = false);
        assertThat(promote()).isInstanceOf(Outcome.Answered.class);
        assertThat(lookUps).isNotEmpty();
        lookUps.clear();
        world.clock.runFor(10 * SECOND);
        assertThat(lookUps).isEmpty();
    }

    @Test
    void thoseThatOnlyDoubtAMemberGoBehindFailovers() {
        assertThat(promote()).isNotInstanceOf(Outcome.Answered.class);
        assertThat(lookUps)
                .contains(new Sent(true, false), new Sent(false, true))
                .doesNotContain(new Sent(true, true));
    }

    @Test
    void thoseThatWaitForOneShardShareItsState() {
        world.createAll(World.some(1_500));
        int member = world.shard(0).nodes().get(0);
        int shardBytes = Objects.requireNonNull(
                        world.member(member).replicas().state(world.shard(0).cell()))
                .keys()
                .sizeBytes();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var answers = new ArrayList<Object>();
        long beforeBytes = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < 500; i++) {
            var lookUp = new LookUp(List.of("vol-" + i), true);
            client.rpc().ask(List.of(member), CatalogMethods.LOOK_UP, Priority.FAILOVER, lookUp, SECOND, answers::add);
        }
        world.clock.runFor(50 * MS);
        long usedBytes = threads.getCurrentThreadAllocatedBytes() - beforeBytes;

        assertThat(answers).hasSize(500).doesNotContainNull();
        assertThat(usedBytes).isLessThan(500L * shardBytes / 2);
    }

    private Outcome promote() {
        var volumes = new Volumes(
                new Rpc(new Tapped(), client.host(), new SplittableRandom(1)),
                Contacts.among(() -> world.ids, world.roster()::node, null));
        volumes.hold(route);
        return world.run(volumes, "v", new Action.Promote("s1", 1));
    }

    private final class Tapped implements Network {
        @Override
        public void send(int node, byte[] request) {
            var in = new WireReader(request);
            boolean isLookUp = in.int8() == CatalogMethods.LOOK_UP.code();
            if (isLookUp) {
                boolean asFailover = (in.int8() & 0x7f) == 1;
                in.skip(1 + Long.BYTES); // The level and the exchange.
                lookUps.add(new Sent(
                        asFailover, CatalogMethods.LOOK_UP.request().apply(in).fresh()));
            }
            if (!(isLookUp ? catalogIsCut : cellIsCut)) {
                client.host().send(node, request);
            }
        }

        @Override
        public void onRequest(RequestListener listener) {}

        @Override
        public void onReply(ReplyListener listener) {
            client.host().onReply(listener);
        }
    }
}
