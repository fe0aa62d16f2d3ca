package dev.tidepool.sim.callers;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Role;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Lead;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.sim.check.Question;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.Objects;

/** A reader, or a server with no copy, that writes all the same. Its own guards are off, so only members can stop it. */
final class Outsider {
    static final String SERVER = "outsider";

    private final Scene scene;
    private final World world;
    private final Rpc rpc;
    private final Volumes volumes;
    private long asks;

    Outsider(Scene scene) {
        this.scene = scene;
        world = scene.world;
        Wires.Port port = scene.cluster.newClient();
        port.useCredential(
                world.chance(0.7)
                        ? Agent.credential(Role.SERVER, SERVER, 0)
                        : Agent.credential(Role.READER, world.pick(scene.servers), 0),
                true);
        rpc = port.newRpc();
        volumes = new Volumes(rpc, scene.newContacts());
    }

    void write() {
        CellState state = scene.tenures.newest(world.pick(scene.names));
        VolumeRecord record = state.record();
        Action action = world.pick(List.of(
                new Action.Promote(Objects.requireNonNullElse(record.secondary(), record.primary()), record.epoch()),
                new Action.Attach(/* server= */ record.primary(), record.epoch(), /* secondary= */ SERVER),
                Question.writeTwins(SERVER).action(),
                new Action.Delete()));
        if (world.chance(0.3)) {
            volumes.submit(
                    state.name(),
                    Request.of(action, SECOND),
                    outcome -> world.reach("credential: an outsider ran a write"));
        } else if (world.chance(0.5)) {
            tryUnasked(state, action);
        } else {
            skipAhead(world.chance(0.8) ? state : world.pick(scene.chronicle.newestOfAll()), action);
        }
    }

    /** A leader's answer to the question would have stopped it. */
    private void tryUnasked(CellState state, Action action) {
        world.reach("credential: an outsider tried without asking");
        Item item = Item.attempt(
                Request.of(action, SECOND),
                world.random.nextLong() | 1,
                state.receipts().nextStamp());
        var ask = new Ask(state.cell(), state.generation(), ++asks, false, List.of(item));
        rpc.tell(world.pick(2, state.membership().nodes()), Lead.TRY, Priority.CLIENT, ask);
    }

    /** Sends a later step of a round without the earlier ones. The cell may be a shard of the catalog. */
    private void skipAhead(CellState state, Action action) {
        world.reach("credential: an outsider skipped a phase");
        var value = new Batch(List.of(
                new Command(world.random.nextLong() | 1, state.receipts().nextStamp(), action)));
        var vote = new Vote(Ballot.draw(2 * Ballot.FIRST_DURABLE_ROUND, true, world.random), value);
        List<Integer> members = state.membership().nodes();
        long cell = state.cell();
        long slot = state.slot() + 1;
        switch (world.random.nextInt(3)) {
            case 0 -> rpc.tell(members, Consensus.ACCEPT, Priority.CLIENT, new Accept(cell, slot, vote, null));
            case 1 -> rpc.tell(members, Consensus.DECIDE, Priority.CLIENT, new Decision(cell, slot, value));
            default ->
                rpc.tell(
                        members,
                        Consensus.ACCEPT,
                        Priority.CLIENT,
                        new Accept(cell, slot + 1, vote, value.applyTo(state)));
        }
    }
}
