package dev.tidepool.sim.cell;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.sim.check.Traffic;
import dev.tidepool.sim.world.World;
import java.util.function.Consumer;

/** A secondary of 0.8.0, which asks the members for a takeover and then dies. Leaders find its votes, also as they anchor the cell. */
final class OldSecondary implements Traffic.Client {
    private final World world;
    private final Rpc rpc;

    OldSecondary(World world, int id) {
        this.world = world;
        rpc = world.wires.start(id).newRpc();
    }

    @Override
    public void submit(CellState volume, Request request, Consumer<Outcome> done) {
        var promote = (Action.Promote) request.action();
        Ballot ballot = Ballot.draw(1 + world.random.nextInt(1 << 17), true, world.random);
        var claim = new Prepare(volume.cell(), -1, ballot, promote.epoch(), promote.server(), null, true);
        rpc.scheduler().soon(() -> {
            // A takeover leaves no receipt, so a request with a key never claimed one.
            if (request.key() == null) {
                rpc.tell(volume.membership().nodes(), Consensus.PREPARE, Priority.FAILOVER, claim);
            }
            done.accept(new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, Effort.NONE));
        });
    }
}
