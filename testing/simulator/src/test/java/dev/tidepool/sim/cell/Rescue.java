package dev.tidepool.sim.cell;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.check.Question;
import dev.tidepool.sim.check.Testimony;
import dev.tidepool.sim.world.Delay;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The test of progress. It gives one new client clear links to a bare quorum, leaves every other fault as it is, and
 * requires that the client can commit and then read back all that was acknowledged.
 */
final class Rescue {
    private static final int CLIENT = 98;
    private static final long TIMEOUT_NS = Delay.limit(10 * Scheduler.SECOND);

    private final World world;
    private final Cell cell;
    private final Chronicle chronicle;
    private final Testimony testimony;
    private final Set<Integer> linked = new HashSet<>();
    private long generation;
    private boolean forgottenOnce;

    /** Of the newest generation that a linked member knows. A move that is not settled needs both its quorums. */
    private CellState entry;

    Rescue(World world, Cell cell, Chronicle chronicle, Testimony testimony) {
        this.world = world;
        this.cell = cell;
        this.chronicle = chronicle;
        this.testimony = testimony;
    }

    void run() {
        world.trace.note("RESCUE");
        world.wires.isolate(party -> party == CLIENT);
        if (!linkQuorums()) {
            return;
        }
        var client = new CellClient(world, CLIENT, false, cell.order, () -> cell.orPublished(entry));
        for (Question question : Question.closing("last")) {
            if (!isAnswered(client, question)) {
                return;
            }
        }
        world.reach(
                linked.size() == Seat.MAJORITY ? "progress: with exactly 4 members" : "progress: with more members");
    }

    /** False only if the cell has lost more disks than it can bear. */
    private boolean isAnswered(CellClient client, Question question) {
        var outcomes = new ArrayList<Outcome>();
        Testimony.Case opened = testimony.open(Cell.ID, question);
        client.submit(Request.of(question.action(), TIMEOUT_NS), outcomes::add);
        while (outcomes.isEmpty()) {
            Delay.unless(
                    world.runUntil(() -> !outcomes.isEmpty() || hasMoved(), 2 * TIMEOUT_NS), "a request never ended");
            if (hasMoved() && !linkQuorums()) {
                return false;
            }
        }
        opened.told(outcomes.get(0));
        if (outcomes.get(0) instanceof Outcome.Unknown unknown
                && unknown.reason() == Outcome.Reason.FORGOTTEN
                && !forgottenOnce) {
            // Clients left over from the storm pushed out its receipt, so the cell is deciding. Ask anew.
            forgottenOnce = true;
            return isAnswered(client, Question.writeTwins("after the last"));
        }
        Delay.unless(
                outcomes.get(0) instanceof Outcome.Answered,
                "no progress: a client that reaches %s got %s, in %s",
                linked,
                outcomes.get(0),
                chronicle.newest(Cell.ID));
        return true;
    }

    private boolean hasMoved() {
        return chronicle.newest(Cell.ID).generation() != generation;
    }

    private boolean linkQuorums() {
        List<CellState> states = chronicle.states(Cell.ID);
        generation = chronicle.newest(Cell.ID).generation();
        long wanted = generation;
        for (int slot = states.size() - 1; slot >= 0; slot--) {
            CellState state = states.get(slot);
            if (state.generation() == wanted) {
                List<Seat> quorum = quorumOf(state);
                quorum.forEach(seat -> link(seat.node()));
                entry = state;
                if (quorum.stream().anyMatch(seat -> knows(seat.node(), state.generation()))) {
                    return true;
                }
                if (quorum.isEmpty()) {
                    break;
                }
                world.reach("progress: a move was not settled");
                wanted--;
            }
        }
        world.reach("progress: not owed, too many disks are lost");
        return false;
    }

    /** Mends members in a random order until they are a quorum. Empty if even all of them are none. */
    private List<Seat> quorumOf(CellState state) {
        var proven = new ArrayList<Seat>();
        int held = 0;
        for (Seat seat : world.pick(Seat.PER_CELL, state.membership().seats())) {
            Machine machine = cell.machine(seat.node());
            machine.mend();
            Standing standing = cell.standing(seat);
            held += standing == Standing.VOID ? 0 : 1;
            if (standing == Standing.CURRENT || standing == Standing.INTACT) {
                proven.add(seat);
            }
            if (proven.size() == Seat.MAJORITY) {
                return proven;
            }
        }
        if (held == Seat.PER_CELL) {
            world.reach("progress: needed all 7, as 4 or more are suspect");
            return state.membership().seats();
        }
        return afterVouching(state);
    }

    private List<Seat> afterVouching(CellState state) {
        List<Seat> honest = state.membership().seats().stream()
                .filter(seat -> cell.standing(seat) != Standing.VOID)
                .filter(seat -> cell.standing(seat) != Standing.SUSPECT
                        || !cell.machine(seat.node()).wasRolledBack())
                .limit(Seat.MAJORITY)
                .toList();
        if (honest.size() < Seat.MAJORITY) {
            return List.of();
        }
        world.reach("progress: needed an operator to vouch");
        honest.forEach(seat -> cell.machine(seat.node()).vouch());
        return honest;
    }

    private void link(int node) {
        linked.add(node);
        world.wires.clearLink(CLIENT, node);
    }

    private boolean knows(int node, long wanted) {
        Replica replica = cell.replica(node);
        return replica != null && replica.state() != null && replica.state().generation() >= wanted;
    }
}
