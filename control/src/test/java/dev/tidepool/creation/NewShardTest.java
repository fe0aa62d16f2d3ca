package dev.tidepool.creation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimNetwork;
import dev.tidepool.testing.SimScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NewShardTest {
    private static final long CELL = 42;
    private static final List<Integer> NODES = List.of(1, 2, 3, 4, 5, 6, 7);

    /** Six nodes grant seats, a rival installs its state and uses it, and only then does the wiped seventh answer. */
    @Test
    void aFounderThatARivalOvertookTakesTheRivalsState() {
        var clock = new SimScheduler();
        var random = new SplittableRandom(Seeds.shifted(1));
        var network = new SimNetwork(clock, random.split());
        List<Seat> seats = NODES.stream().map(node -> new Seat(node, 1, 1)).toList();
        CellState rivals = CellState.first(CELL, seats, "shard", new VolumeRecord(1, "", null));
        var installed = new ArrayList<CellState>();
        for (int node : NODES) {
            SimHost host = network.start(node);
            var dispatcher = new Dispatcher(host, host, random.split());
            var offers = new ArrayList<Offer>();
            dispatcher.serve(Consensus.OFFER, (offer, responder) -> {
                offers.add(offer);
                Seat seat = node == 7 ? new Seat(node, 2, 1) : offers.size() == 1 ? seats.get(node - 1) : null;
                responder.answer(new Offer.Granted(List.of(Optional.ofNullable(seat))));
            });
            dispatcher.serve(
                    Consensus.PREPARE,
                    (query, responder) ->
                            responder.answer(new AcceptorState(0, rivals, null, false, Ballot.NONE, null)));
            dispatcher.serve(Consensus.INSTALL, (install, responder) -> {
                installed.addAll(install.states());
                responder.answer(new Install.Report(List.of(Install.Holding.SEATED)));
            });
        }
        SimHost host = network.start(-1);
        var rpc = new Rpc(host, host, random.split());
        new NewShard(
                        rpc,
                        new Seeder(rpc, Priority.CLIENT, node -> {}, () -> false),
                        new NewShard.Plan(0, CELL, 0, Keys.NONE),
                        NODES,
                        location -> {})
                .start();
        clock.runFor(Scheduler.SECOND);
        assertThat(installed).hasSize(NODES.size()).containsOnly(rivals);
    }
}
