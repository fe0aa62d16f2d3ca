package dev.tidepool.anchor;

import static dev.tidepool.anchor.AnchoredCells.ANCHOR;
import static dev.tidepool.anchor.AnchoredCells.CELL;
import static dev.tidepool.anchor.AnchoredCells.EAST_PROMOTES;
import static dev.tidepool.anchor.AnchoredCells.WEST_PROMOTES;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Life;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Driver;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.env.Signer;
import dev.tidepool.legacy.Endorsements;
import dev.tidepool.legacy.OldAgents;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Answer;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What one member does differently in an anchored cell. */
class AnchoredAcceptorTest {
    private static final Ballot FIRST_LIFE = Ballot.ofAnchor(Life.FIRST);
    private static final Ballot LIGHT = new Ballot(5, 8);
    private static final Boot BOOT = new Boot(1L << 32, false);
    private static final Ballot SECOND_LIFE = Ballot.ofAnchor(new Life(0, 0, BOOT.count(), 0));

    private static final Signer NO_SIGNER = new Signer() {
        @Override
        public Bytes sign(byte[] message) {
            return Bytes.EMPTY;
        }

        @Override
        public boolean verifies(byte[] message, Bytes signature) {
            return false;
        }
    };

    private AnchoredCells world = new AnchoredCells(1);

    @Test
    void anchorsBallotsRankByLifeBetweenTheTakeoverAndEveryDrawnOne() {
        List<Ballot> rising = List.of(Ballot.NONE, Ballot.TAKEOVER, FIRST_LIFE, SECOND_LIFE, Ballot.KEPT, LIGHT);

        assertThat(rising).isSorted().doesNotHaveDuplicates();
        assertThat(rising)
                .allMatch(ballot -> Ballot.read(new WireReader(ballot.encode())).equals(ballot));
    }

    @Test
    void secondarysPromoteGetsNoTakeoverVote() {
        world.member(1).acceptor.prepare(new Prepare(CELL, 0, LIGHT, 1, "west", null), true);
        vote(2, Vote.TAKEOVER);

        assertThat(world.voters()).isEmpty();
        assertThat(world.drive(WEST_PROMOTES).result().verdict()).isEqualTo(Verdict.OK);
    }

    @Test
    void lightPromiseOutlivesAPowerCutAndKeepsTheAnchorOut() {
        Rpc rival = world.rpc(200);
        var prepare = new Prepare(CELL, 0, LIGHT, Action.ANY_EPOCH, null, null);
        AcceptorState promise =
                world.await(done -> rival.ask(List.of(1), Consensus.PREPARE, Priority.CLIENT, prepare, SECOND, done));
        assertThat(promise.promised()).isEqualTo(LIGHT);

        world.reboot(1);
        world.member(1).store.vouch();
        vote(1, new Vote(FIRST_LIFE, world.valueOf(EAST_PROMOTES)));

        assertThat(world.voters()).isEmpty();
    }

    @Test
    void rebootedSeatVotesInTheAnchorsBallot() {
        world.reboot(1);

        vote(1, new Vote(FIRST_LIFE, world.valueOf(EAST_PROMOTES)));

        assertThat(world.voters()).containsExactly(1);
    }

    @Test
    void cellThatIsNotAnchoredCastsNoVoteInTheAnchorsBallot() {
        world = new AnchoredCells(1, 1, false);

        vote(1, new Vote(FIRST_LIFE, world.valueOf(EAST_PROMOTES)));

        assertThat(world.voters()).isEmpty();
        assertThat(world.propose(EAST_PROMOTES).began).isFalse();
    }

    @Test
    void holdersCredentialGetsNeitherPromiseNorVote() {
        AnchoredCells.Member member = world.member(1);
        var dispatcher = new Dispatcher(member.host, member.host, world.random.split());
        var endorsements = new Endorsements(member.store, member.replicas);
        var acceptor = new Acceptor(member.store, member.replicas, endorsements);
        Rpc own = world.rpc(member.host);
        // It has yet to hear that the level has risen.
        var atLevel6 = new OldAgents.Surroundings(NO_SIGNER, () -> 1, () -> false);
        new OldAgents(member.replicas, acceptor, endorsements, new Driver(own, (route, priority) -> {}), own, atLevel6)
                .serve(dispatcher);
        SimHost east = world.network.start(200);
        east.claim(Claims.of(Role.SERVER, "east", 0, 3_600));
        Rpc rpc = world.rpc(east);

        rpc.tell(List.of(1), Consensus.PREPARE, Priority.FAILOVER, new Prepare(CELL, 0, LIGHT, 1, null, null));
        for (Ballot ballot : List.of(FIRST_LIFE, LIGHT)) {
            var accept = new Accept(CELL, 1, new Vote(ballot, world.valueOf(EAST_PROMOTES)), null);
            rpc.tell(List.of(1), Consensus.ACCEPT, Priority.FAILOVER, accept);
        }
        world.clock.runFor(100 * MS);

        assertThat(member.pledge().isBlank()).isTrue();
    }

    @Test
    void secondValueInABallotIsRefusedWithAnAlarm() {
        var first = new Vote(FIRST_LIFE, world.valueOf(EAST_PROMOTES));
        vote(1, first);

        Answer second = vote(1, new Vote(FIRST_LIFE, world.valueOf(WEST_PROMOTES)));

        assertThat(second.fields().vote()).isNull();
        assertThat(world.alarms).singleElement().asString().contains("v0", "second value");
        assertThat(vote(1, first).fields().vote().ballot()).isEqualTo(FIRST_LIFE);
    }

    @Test
    void memberThatKnowsALifeOfTheAnchorRefusesEarlierOnes() {
        learnBootOf(ANCHOR, 1);

        Answer earlier = vote(1, new Vote(FIRST_LIFE, world.valueOf(EAST_PROMOTES)));
        assertThat(world.voters()).isEmpty();
        assertThat(earlier.fields().promised()).isEqualTo(SECOND_LIFE);

        vote(1, new Vote(SECOND_LIFE, world.valueOf(WEST_PROMOTES)));
        assertThat(world.voters()).containsExactly(1);
    }

    /** An old disk may have forgotten the later life when it voted, and would complete a quorum behind that life's back. */
    @Test
    void rejoinedSeatShowsItsVoteForAnEndedLifeAsHearsay() {
        var cast = new Vote(FIRST_LIFE, world.valueOf(EAST_PROMOTES));
        vote(1, cast);
        world.member(1).replicas.boots().hold(seatOf(1).incarnation(), BOOT);
        assertThat(read(1).vote()).isEqualTo(cast);

        learnBootOf(ANCHOR, 1);

        assertThat(read(1).vote()).isNull();
        assertThat(read(1).hearsay()).isEqualTo(cast);
    }

    @Test
    void commandAnchorsACellForGoodInTheGenerationThatItsSlotLeaves() {
        world = new AnchoredCells(1, 1, false);
        CellState first = world.member(1).state();
        var swap = new Action.Reseat(new Membership(1, first.membership().seats()));
        CellState anchored = new Batch(List.of(new Command(Command.ANONYMOUS, 0, swap)))
                .anchoring()
                .applyTo(first);

        CellState later = world.valueOf(EAST_PROMOTES).anchoring().applyTo(anchored);

        assertThat(List.of(anchored, later, later.outline())).allMatch(state -> state.anchoredIn() == 1);
        assertThat(CellState.read(new WireReader(later.encode()))).isEqualTo(later);
        assertThat(Batch.EMPTY.applyTo(first).canFollow(first.anchored())).isFalse();
    }

    @Test
    void lastReleaseFindsNoSeatInAnAnchoredState() {
        var in = new WireReader(world.member(1).state().encode());
        in.int64();
        in.varint();

        assertThatThrownBy(() -> Membership.read(in)).hasMessageContaining("not 0");
    }

    private Answer vote(int node, Vote vote) {
        return world.member(node).acceptor.accept(new Accept(CELL, 1, vote, null), true);
    }

    private AcceptorState read(int node) {
        return world.member(node)
                .acceptor
                .prepare(new Prepare(CELL, 0, Ballot.NONE, 0, null, null), true)
                .fields();
    }

    private void learnBootOf(int node, int learner) {
        var claim = new Boots.Claim(node, seatOf(node).incarnation(), BOOT);
        world.member(learner).replicas.boots().learn(new Boots(List.of(claim)));
    }

    private Seat seatOf(int node) {
        return world.member(node).state().membership().seatOf(node);
    }
}
