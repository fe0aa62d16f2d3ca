package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Messages that no sound peer sends trip no invariant, in a member or in a driver. */
class BadMessagesTest {
    private static final List<Long> NUMBERS =
            List.of(0L, 0L, 1L, 1L, 2L, 3L, -1L, Ballot.FIRST_DURABLE_ROUND - 1, Long.MAX_VALUE, Long.MIN_VALUE);
    private static final Action PUT = Transaction.put("east", 1, Bytes.utf8("k"), Bytes.utf8("v"));
    private static final List<Action> ACTIONS =
            List.of(PUT, Transaction.READ, new Action.Promote("west", 1), new Action.Takeover(), new Action.Delete());

    private final SplittableRandom random = new SplittableRandom(1);
    private OneCell cell = new OneCell(1, OneCell.Path.PROPOSER);
    private final CellState first = ((Outcome.Answered) cell.client().run(Transaction.READ)).state();

    @Test
    void aMemberGoesOnAnsweringWhateverItIsSent() {
        for (int run = 0; run < 300; run++) {
            cell = new OneCell(1, OneCell.Path.PROPOSER);
            SimHost host = cell.network.start(99);
            var rpc = new Rpc(host, host, random.split());
            List<Integer> node = List.of(1);
            for (int i = 0; i < 40; i++) {
                switch (random.nextInt(12)) {
                    case 0 -> rpc.tell(node, Consensus.INSTALL, Priority.CLIENT, new Install(List.of(anyState())));
                    case 1 ->
                        rpc.tell(node, Consensus.OFFER, Priority.CLIENT, new Offer(List.of(), List.of(anyState())));
                    case 2 -> cell.reboot(Standing.SUSPECT, 1);
                    case 3 ->
                        rpc.tell(
                                node,
                                Consensus.DECIDE,
                                Priority.CLIENT,
                                new Decision(OneCell.CELL, any(NUMBERS), anyBatch()));
                    case 4, 5, 6 ->
                        rpc.tell(
                                node,
                                Consensus.ACCEPT,
                                Priority.CLIENT,
                                new Accept(OneCell.CELL, any(NUMBERS), anyVote(), null));
                    default ->
                        rpc.tell(
                                node,
                                Consensus.PREPARE,
                                Priority.FAILOVER,
                                new Prepare(OneCell.CELL, any(NUMBERS), anyBallot(), any(NUMBERS), "west", null));
                }
                cell.clock.runFor(10 * Scheduler.MS);
            }
            Install.Report report = cell.client().ask(1, Consensus.INSTALL, new Install(List.of(first)));
            assertThat(report.holdings()).hasSize(1).doesNotContain(Install.Holding.ABSENT);
        }
    }

    @Test
    void aDriverEndsEachRequestOnceWhateverItHears() {
        for (int run = 0; run < 200; run++) {
            cell = new OneCell(run, OneCell.Path.PROPOSER);
            for (Seat seat : first.membership().seats()) {
                Supplier<AcceptorState> reply = () -> {
                    CellState state = anyState();
                    Vote vote = random.nextBoolean() ? null : anyVote();
                    return new AcceptorState(
                            state.slot(), random.nextBoolean() ? null : state, seat, false, anyBallot(), vote);
                };
                if (random.nextBoolean()) {
                    answerWith(seat.node(), reply);
                }
            }
            var outcomes = new ArrayList<Outcome>();
            OneCell.Client client = cell.client();
            ACTIONS.forEach(action -> client.submit(action, outcomes::add));
            cell.clock.runFor(2 * OneCell.TIMEOUT_NS);
            assertThat(outcomes).hasSameSizeAs(ACTIONS);
        }
    }

    @Test
    void membersThatAreAheadOnALowerEpochDoNotConfirmARead() {
        OneCell.Client client = cell.client();
        client.run(new Action.Promote("west", 1));
        CellState fork = state(9, 1, 0, false);
        for (Seat seat : first.membership().seats()) {
            answerWith(seat.node(), () -> new AcceptorState(9, fork, seat, false, Ballot.NONE, null));
        }
        assertThat(client.run(Transaction.READ)).isInstanceOf(Outcome.NotApplied.class);
    }

    @Test
    void aMemberReportsALaterStateWithALowerEpochAsDiverged() {
        var install = new Install(List.of(state(9, 0, 0, false)));
        assertThat(cell.client().ask(1, Consensus.INSTALL, install).holdings())
                .containsExactly(Install.Holding.DIVERGED);
    }

    @Test
    void aMemberPassesOverADecisionWhoseReceiptsWouldNotFitTheLog() {
        Bytes key = Bytes.utf8("k");
        var commands = new ArrayList<Command>();
        commands.add(new Command(1, 1, Transaction.put("east", 1, key, Bytes.utf8("v".repeat(8_000)))));
        for (int id = 2; id < 200; id++) {
            commands.add(new Command(id, 1, Transaction.get(key)));
        }
        SimHost host = cell.network.start(99);
        new Rpc(host, host, random)
                .tell(
                        List.of(1),
                        Consensus.DECIDE,
                        Priority.CLIENT,
                        new Decision(OneCell.CELL, 1, new Batch(commands)));
        cell.clock.runFor(Scheduler.SECOND);
        assertThat(cell.client()
                        .ask(1, Consensus.INSTALL, new Install(List.of(first)))
                        .holdings())
                .containsExactly(Install.Holding.SEATED);
    }

    @Test
    void aDriverThatWentBackWouldStop() {
        var route = new Route(state(5, 3, 0, false));
        assertThatThrownBy(() -> route.learn(state(5, 3, 0, false))).isInstanceOf(AssertionError.class);
        assertThatThrownBy(() -> route.learn(state(6, 2, 0, false))).isInstanceOf(AssertionError.class);
    }

    private void answerWith(int node, Supplier<AcceptorState> reply) {
        SimHost host = cell.network.start(node);
        var dispatcher = new Dispatcher(host, host, random.split());
        dispatcher.serve(Consensus.PREPARE, (query, responder) -> responder.answer(reply.get()));
        dispatcher.serve(Consensus.ACCEPT, (accept, responder) -> responder.answer(reply.get()));
    }

    private CellState anyState() {
        return state(any(NUMBERS), any(NUMBERS), any(NUMBERS), random.nextInt(8) == 0);
    }

    private CellState state(long slot, long epoch, long generation, boolean deleted) {
        var members = new Membership(generation, first.membership().seats());
        var record = new VolumeRecord(epoch, "east", "west");
        return new CellState(OneCell.CELL, slot, members, "v", record, 0, deleted, Keys.NONE, Receipts.NONE);
    }

    private Vote anyVote() {
        return new Vote(anyBallot(), anyBatch());
    }

    private Batch anyBatch() {
        return random.nextInt(4) == 0
                ? Batch.TAKEOVER
                : new Batch(List.of(new Command(any(NUMBERS), any(NUMBERS), any(ACTIONS))));
    }

    private Ballot anyBallot() {
        return random.nextInt(8) == 0 ? Ballot.TOP_LIGHT : new Ballot(any(NUMBERS), any(NUMBERS));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
