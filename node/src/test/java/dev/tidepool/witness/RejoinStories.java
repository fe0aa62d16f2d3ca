package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Outcome;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.Pool;
import java.util.List;
import java.util.Objects;

/** Stories of one cell, whose members are called A to G. Its primary is s0, and its secondary s1. */
abstract class RejoinStories extends DiskStories {
    static final String NO_ANSWER = "no answer";

    long cell;
    private List<Integer> members;

    /** Repair is stopped, so that no swap does what rejoining should. */
    void begin(long seed) {
        pool = new Pool(seed, 7, 7, 1, 1);
        stopRepair();
        name();
    }

    /** For stories of the takeover, of light promises and of renewal. */
    void beginUnanchored(long seed) {
        pool = Pool.unanchored(seed, 7, 7, 1);
        stopRepair();
        name();
    }

    void name() {
        cell = pool.routes.get(0).cell();
        members = pool.members(0);
    }

    List<Integer> nodes(String names) {
        return names.chars().mapToObj(name -> members.get(name - 'A')).toList();
    }

    int node(String name) {
        return nodes(name).get(0);
    }

    Seat seat(String name) {
        return Objects.requireNonNull(pool.newest(cell).membership().seatOf(node(name)));
    }

    Replicas replicas(String name) {
        return pool.at(node(name)).node().replicas();
    }

    Standing standing(String name) {
        return replicas(name).standing(Objects.requireNonNull(replicas(name).row(cell)));
    }

    void kill(String names) {
        nodes(names).forEach(pool::kill);
    }

    void start(String names) {
        nodes(names).forEach(pool::start);
        pool.clock.runFor(3 * SECOND);
    }

    void reboot(String names) {
        nodes(names).forEach(pool::losePower);
        start(names);
    }

    AcceptorState read(String name) {
        return pool.ask(node(name), Consensus.PREPARE, new Prepare(cell, -1, Ballot.NONE, 0, null, null));
    }

    /** Returns who is then the primary. */
    String promote(String server) {
        return primaryIn(pool.run(0, new Action.Promote(server, 1)));
    }

    static String primaryIn(Outcome outcome) {
        return outcome instanceof Outcome.Answered answered
                ? answered.state().record().primary()
                : NO_ANSWER;
    }
}
