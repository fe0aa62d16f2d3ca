package dev.tidepool.sim.callers;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.env.Role;
import dev.tidepool.sim.check.WatchJudge;
import dev.tidepool.sim.world.Delay;
import dev.tidepool.sim.world.World;
import dev.tidepool.watch.Watcher;
import java.util.ArrayList;
import java.util.List;

/** Hosts that watch volumes under a reader's credential. Listeners come and go, and share their host's watches. */
final class Watchers {
    /** A lease, within which three renewals each bring the news whose notices were lost. */
    private static final long CATCH_UP_NS = Delay.limit(60 * SECOND);

    private final Scene scene;
    private final World world;
    private final List<Host> hosts = new ArrayList<>();
    private final List<Listening> listening = new ArrayList<>();

    private record Host(Agent agent, Watcher watcher) {}

    private record Listening(Host host, WatchJudge judge) {}

    Watchers(Scene scene) {
        this.scene = scene;
        world = scene.world;
        for (int left = 2; left > 0; left--) {
            Agent agent = Agent.start(scene, Agent.credential(Role.READER, "hosts", 0));
            hosts.add(new Host(agent, new Watcher(agent.rpc(), agent.volumes())));
        }
    }

    void watch(String name) {
        Host host = world.pick(hosts);
        host.agent.run(means -> {
            var judge = new WatchJudge(world, scene.chronicle, scene.tenures, name);
            listening.add(new Listening(host, judge));
            host.watcher.watch(name, judge);
        });
    }

    void stir() {
        if (listening.isEmpty() || world.chance(0.6)) {
            watch(world.pick(scene.names));
        } else if (world.chance(0.5)) {
            scene.stall(world.pick(hosts).agent.port(), MS);
        } else {
            Listening left = listening.remove(world.random.nextInt(listening.size()));
            left.host.agent.run(means -> left.host.watcher.unwatch(left.judge.name, left.judge));
        }
    }

    /** For a volume that answers, once nothing writes to it. */
    void requireLevel(String name) {
        Delay.unless(
                world.runUntil(
                        () -> listening.stream()
                                .allMatch(each -> !each.judge.name.equals(name) || each.judge.isLevel()),
                        CATCH_UP_NS),
                "a watch never got to the latest record: %s",
                scene.tenures.newest(name));
        world.reach("watch: ended on the latest record");
    }
}
