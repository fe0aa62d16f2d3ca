package dev.tidepool.sim.callers;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The storage servers' agents. One whose credential is revoked goes on calling. */
final class Agents {
    private final Scene scene;
    private final World world;

    /** By server, one for each credential that it was issued. The newest is last. */
    private final Map<String, List<Agent>> running = new HashMap<>();

    Agents(Scene scene) {
        this.scene = scene;
        world = scene.world;
        scene.servers.forEach(server -> issue(server, 0));
    }

    void issue(String server, long generation) {
        running.computeIfAbsent(server, first -> new ArrayList<>())
                .add(Agent.start(scene, Agent.credential(Role.SERVER, server, generation)));
    }

    Agent anyOf(String server) {
        List<Agent> all = running.get(server);
        return world.chance(0.5) ? all.get(all.size() - 1) : world.pick(all);
    }

    void restartOne() {
        List<Agent> all = running.get(world.pick(scene.servers));
        Agent old = all.remove(all.size() - 1);
        old.port().loop.kill();
        all.add(Agent.start(scene, old.credential()));
    }

    List<Claims> credentialsOf(String server) {
        return running.get(server).stream().map(Agent::credential).toList();
    }
}
