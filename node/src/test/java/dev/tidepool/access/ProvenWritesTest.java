package dev.tidepool.access;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.repair.Pool;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** That members want proof costs a sound server no answer. */
class ProvenWritesTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Action PUT = Transaction.put("s0", 1, KEY, KEY);

    private Guarded cluster = new Guarded(1);

    @Test
    void aPromoteCarriesEndorsementsWithoutTheKeys() {
        cluster.server("s0").answer(Transaction.put("s0", 1, KEY, Bytes.utf8("v".repeat(7_000))));
        cluster.pool.clock.runFor(SECOND);
        cluster.cutNodesFromEachOther();
        Guarded.Party s0 = cluster.server("s0");
        assertThat(s0.answer(new Action.Promote("s0", 1)).verdict()).isEqualTo(Verdict.OK);
        assertThat(s0.host.bytesSent()).isLessThan(70_000);
    }

    @Test
    void aPromoteProvesADeadWritersVotes() {
        cluster.cutNodesFromEachOther();
        var vote = new Vote(new Ballot(5, 2), Guarded.batchOf(PUT));
        cluster.plant(cluster.members, Consensus.ACCEPT, new Accept(cluster.cell, 1, vote, null));
        assertThat(cluster.server("s1").answer(new Action.Promote("s1", 1)).verdict())
                .isEqualTo(Verdict.OK);
    }

    /**
     * The caller has the moved state from a member that it no longer reaches, and three of the old seats prove nothing.
     * In the last case none of them has voted.
     */
    @ParameterizedTest
    @ValueSource(ints = {3, 0})
    void aQuorumOfTheNewSeatsIsEnoughAfterAMove(int fourthVoter) {
        cluster.cutNodesFromEachOther();
        CellState moved = cluster.voteForAMove(membersAt(fourthVoter, 4, 5, 6));
        cluster.plant(membersAt(6), Consensus.INSTALL, new Install(List.of(moved)));
        Guarded.Party s0 = cluster.server("s0");
        s0.reachOnly(membersAt(1, 2, 3, 6));
        s0.run(Transaction.READ);
        Outcome promote = promoteAtFirstFourOf(moved, s0);
        assertGranted(promote);
    }

    /** No member has the moved state until the caller counts the votes. Those it reaches later have missed a write too. */
    @Test
    void evenIfTheCallerFoundTheMoveDecided() {
        cluster.cutNodesFromEachOther();
        CellState offered = cluster.voteForAMove(List.of());
        List<Integer> voters = membersAt(0, 4, 5, 6);
        CellState written = Guarded.batchOf(PUT).applyTo(cluster.first);
        cluster.plant(voters, Consensus.INSTALL, new Install(List.of(written)));
        var move = new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Reseat(offered.membership()))));
        cluster.plant(voters, Consensus.ACCEPT, new Accept(cluster.cell, 2, new Vote(new Ballot(5, 2), move), null));
        Guarded.Party s0 = cluster.server("s0");
        s0.reachOnly(voters);
        s0.run(Transaction.READ);
        Outcome promote = promoteAtFirstFourOf(offered, s0);
        KnownBug.expect("move-unknown-in-reach", "NO_MAJORITY", () -> assertGranted(promote));
    }

    private Outcome promoteAtFirstFourOf(CellState moved, Guarded.Party s0) {
        cluster.pool.network.heal();
        cluster.cutNodesFromEachOther();
        List<Integer> quorum = moved.membership().nodes().subList(0, 4);
        s0.reachOnly(quorum);
        return s0.run(new Action.Promote("s0", 1));
    }

    private static void assertGranted(Outcome outcome) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Answered.class,
                        answered -> assertThat(answered.result().verdict()).isEqualTo(Verdict.OK));
    }

    private List<Integer> membersAt(int... places) {
        return IntStream.of(places).mapToObj(cluster.members::get).toList();
    }

    @Test
    void aMemberThatMissedADecisionCatchesUpAtTheNext() {
        cluster.pool.network.distance(cluster.members.get(0), 5 * MS);
        Guarded.Party away = cluster.server("s0");
        away.reachOnly(cluster.members.subList(1, 7));
        away.answer(PUT);
        cluster.server("s0").answer(PUT);
        cluster.pool.clock.runFor(SECOND);
        assertThat(slots(cluster.cell, cluster.members)).containsOnly(2L);
    }

    @Test
    void membersLearnAStormOfDecisions() {
        cluster = new Guarded(new Pool(1, 7, 2, 1, 1_600));
        Guarded.Party s0 = cluster.server("s0");
        List<Route> own = cluster.pool.routes.stream()
                .filter(route -> route.record().primary().equals("s0"))
                .toList();
        for (Route route : own) {
            s0.volumes.hold(new Route(route.name(), route.location(), route.record()));
            s0.volumes.submit(route.name(), Request.of(new Action.Attach("s0", 1, "s1"), 10 * SECOND), outcome -> {});
        }
        cluster.pool.clock.runFor(5 * SECOND);
        assertThat(own)
                .hasSize(800)
                .allSatisfy(
                        route -> assertThat(slots(route.cell(), route.location().nodes()))
                                .containsOnly(1L));
    }

    @Test
    void aRestartBetweenThePhasesCostsOnlyARound() {
        cluster.cutNodesFromEachOther();
        Guarded.Party s0 = cluster.server("s0");
        s0.reachOnly(cluster.members.subList(0, 4));
        cluster.pool.network.distance(s0.id, 50 * MS);
        cluster.pool.clock.after(60 * MS, () -> {
            cluster.pool.kill(cluster.members.get(0));
            cluster.pool.start(cluster.members.get(0));
        });
        assertThat(s0.answer(new Action.Promote("s0", 1)).verdict()).isEqualTo(Verdict.OK);
    }

    @ParameterizedTest
    @CsvSource({"5,promote", "50,promote", "400,promote", "5,cas", "50,cas", "200,cas"})
    void aBusyWriterStarvesNoFarCaller(int roundTripMs, String kind) {
        writeOnAndOn(cluster.server("s0"));
        cluster.pool.clock.runFor(100 * MS);
        Guarded.Party far = cluster.server("s1");
        cluster.pool.network.distance(far.id, roundTripMs * MS / 2);
        Action action =
                kind.equals("cas") ? Transaction.cas(Bytes.utf8("far"), Bytes.EMPTY, KEY) : new Action.Promote("s1", 1);
        Outcome outcome = far.run("v0", Request.of(action, 30 * SECOND));
        assertThat(outcome).isInstanceOf(Outcome.Answered.class);
    }

    private void writeOnAndOn(Guarded.Party writer) {
        writer.volumes.submit(
                "v0",
                Request.of(PUT, 10 * SECOND),
                outcome -> cluster.pool.clock.after(MS, () -> writeOnAndOn(writer)));
    }

    private List<Long> slots(long cell, List<Integer> nodes) {
        return nodes.stream()
                .map(node -> cluster.pool.at(node).node().replicas().slot(cell))
                .toList();
    }
}
