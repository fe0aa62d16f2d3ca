package dev.tidepool.creation;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes a new cell for a catalog shard whose old one is lost. Its members tell the roster where it is. */
public final class Refounder {
    private final Rpc rpc;
    private final Set<String> silent = new TreeSet<>();
    private final Placer placer;
    private final Seeder seeder;

    public Refounder(Rpc rpc, RosterView roster, Installer<?> installer) {
        this.rpc = rpc;
        this.placer = new Placer(roster, rpc);
        // A second try without a slow node would forget any name that the first cell has given out meanwhile.
        this.seeder = new Seeder(
                rpc,
                Priority.CLIENT,
                installer,
                Timeouts.PATIENT_NS,
                node -> silent.add(roster.nameOf(node)),
                () -> false);
    }

    /** The nodes that did not answer, or refused the installer's message. */
    public List<String> silentNodes() {
        return List.copyOf(silent);
    }

    /** Needs 7 active nodes. {@code done} hears null unless all of them have synced the state. */
    public void remake(int shard, long generation, Keys entries, Consumer<@Nullable Location> done) {
        long cell = rpc.random().nextLong();
        new NewShard(rpc, seeder, new NewShard.Plan(shard, cell, generation, entries), placer.spread(cell), done)
                .start();
    }
}
