package dev.tidepool.sim.check;

import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** From a bar's success until an unbar begins, no volume names the server. */
public final class BarJudge {
    private final World world;
    private final Tenures tenures;
    private final Set<String> barred = new LinkedHashSet<>();
    private final List<Call> running = new ArrayList<>();

    public BarJudge(World world, Chronicle chronicle, Tenures tenures) {
        this.world = world;
        this.tenures = tenures;
        tenures.onNamed(first -> check());
        chronicle.listen((before, value, after) -> check());
    }

    public Call open(Inventory.Change change, String server) {
        var call = new Call(change, server);
        running.add(call);
        if (running.stream().anyMatch(each -> each.change == Inventory.Change.UNBAR && each.server.equals(server))) {
            barred.remove(server);
            running.stream().filter(each -> each.server.equals(server)).forEach(each -> each.metUnbar = true);
        }
        return call;
    }

    public boolean isBarred(String server) {
        return barred.contains(server);
    }

    private void check() {
        for (String server : barred) {
            tenures.living()
                    .forEach(state -> Violation.unless(
                            !state.record().hasCopyOn(server), "a barred server has a copy: %s, in %s", server, state));
        }
    }

    /** One run of a command. */
    public final class Call {
        private final Inventory.Change change;
        private final String server;

        /** Either may then count as the later one. */
        private boolean metUnbar;

        private Call(Inventory.Change change, String server) {
            this.change = change;
            this.server = server;
        }

        public void told(ServerChange ended) {
            world.trace.note("TOLD %s %s: %s", change, server, ended);
            world.reach("bar: " + change + " " + ended.status());
            boolean succeeded =
                    ended.status() == ServerChange.Status.OK || ended.status() == ServerChange.Status.IN_USE;
            if (running.remove(this) && succeeded && !metUnbar) {
                barred.add(server);
                check();
            }
        }

        public void died() {
            running.remove(this);
        }
    }
}
