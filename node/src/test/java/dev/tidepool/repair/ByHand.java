package dev.tidepool.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Vote;
import java.util.ArrayList;
import java.util.List;

/** Seats the nodes that a test chooses, where repair would choose others. */
public final class ByHand {
    private ByHand() {}

    /** In place of the first members. */
    public static void swapIn(Pool pool, long cell, List<Integer> nodes) {
        CellState before = pool.newest(cell);
        var seats = new ArrayList<>(before.membership().seats());
        for (int node : nodes) {
            seats.set(
                    nodes.indexOf(node),
                    pool.ask(node, Consensus.OFFER, new Offer(List.of(), List.of(before)))
                            .seats()
                            .get(0)
                            .orElseThrow());
        }
        var swap = new Command(Command.ANONYMOUS, 0, new Action.Reseat(new Membership(before.generation() + 1, seats)));
        var accept =
                new Accept(cell, before.slot() + 1, new Vote(new Ballot(1 << 21, 2), new Batch(List.of(swap))), before);
        before.membership().nodes().forEach(node -> pool.ask(node, Consensus.ACCEPT, accept));
        assertThat(install(
                        pool,
                        seats.stream().map(Seat::node).toList(),
                        accept.vote().value().applyTo(before)))
                .isTrue();
    }

    public static boolean install(Pool pool, List<Integer> nodes, CellState state) {
        return nodes.stream()
                .map(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(state)))
                        .holdings()
                        .get(0))
                .toList()
                .stream()
                .allMatch(Install.Holding.SEATED::equals);
    }
}
