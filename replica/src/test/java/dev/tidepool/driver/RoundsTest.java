package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a failover costs in round trips, which are as long between nodes as from the caller, and in bytes. Also when a shortcut must not be taken. */
class RoundsTest {
    private static final long ROUND_TRIP_NS = 10 * Scheduler.MS;
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Bytes LARGE = Bytes.utf8("v".repeat(8_000));
    private static final int[] MEMBERS = {1, 2, 3, 4, 5, 6, 7};

    private final OneCell cell = new OneCell(1);

    RoundsTest() {
        cell.network.delay(ROUND_TRIP_NS / 2, ROUND_TRIP_NS / 2);
    }

    @ParameterizedTest
    @CsvSource({"west, 3", "east, 4"})
    void aFailoverBesideTwoDeadMembersTakesFewRoundTrips(String survivor, int toPromote) {
        fill();
        cell.kill(1, 2);
        OneCell.Client client = cell.client();
        assertThat(roundTrips(client, new Action.Promote(survivor, 1))).isLessThanOrEqualTo(toPromote);
        assertThat(roundTrips(client, new Action.Attach(survivor, 2, "north"))).isLessThanOrEqualTo(3);
        assertThat(read().record()).isEqualTo(new VolumeRecord(3, survivor, "north"));
        assertThat(read().keys().get(KEY)).isEqualTo(LARGE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"west", "east"})
    void twoProcessesOfOneServerAreNotBothGrantedTheirAttach(String survivor) {
        for (int seed = 0; seed < 200; seed++) {
            var raced = new OneCell(seed);
            var verdicts = new ArrayList<Verdict>();
            OneCell.Client one = raced.client();
            OneCell.Client other = raced.client();
            one.submit(new Action.Promote(survivor, 1), outcome -> {});
            other.submit(new Action.Promote(survivor, 1), outcome -> {});
            raced.clock.runFor(Scheduler.SECOND);
            one.submit(new Action.Attach(survivor, 2, "north"), outcome -> verdicts.add(verdict(outcome)));
            other.submit(new Action.Attach(survivor, 2, "south"), outcome -> verdicts.add(verdict(outcome)));
            raced.clock.runFor(Scheduler.SECOND);
            assertThat(verdicts).containsExactlyInAnyOrder(Verdict.OK, Verdict.REFUSED);
        }
    }

    @Test
    void aHalfSentAttachBesideASecondaryCannotUndoItsPromote() {
        OneCell.Client primary = cell.client();
        primary.run(new Action.Promote("east", 1));
        primary.run(new Action.Attach("east", 2, "west"));
        OneCell.Client secondary = cell.client();
        secondary.run(Transaction.READ);
        primary.reachOnly(5, 6, 7);
        primary.submit(new Action.Attach("east", 3, "north"), outcome -> {});
        cell.clock.runFor(ROUND_TRIP_NS);
        primary.host.kill();
        secondary.reachOnly(1, 2, 3, 4);
        roundTrips(secondary, new Action.Promote("west", 3));
        cell.kill(1, 2, 3);
        assertThat(read().record()).isEqualTo(new VolumeRecord(4, "west", null));
    }

    @Test
    void anAttachWhoseSlotAMoveHasTakenFollowsTheCell() {
        OneCell.Client client = cell.client();
        client.run(new Action.Promote("west", 1));
        cell.moveTo(5, 6, 7, 8, 9, 10, 11);
        Outcome attached = client.run(new Action.Attach("west", 2, "north"));
        assertThat(verdict(attached)).isEqualTo(Verdict.OK);
        assertThat(attached.effort().redirects()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"west", "east"})
    void aPromoteFetchesNoKeys(String survivor) {
        fill();
        long before = bytesFromMembers();
        roundTrips(cell.client(), new Action.Promote(survivor, 1));
        assertThat(bytesFromMembers() - before).isLessThan(MEMBERS.length * 300L);
    }

    @Test
    void aPromoteThatNeedsMembersThatAreBehindBringsThemTheWholeState() {
        OneCell.Client writer = cell.client();
        writer.reachOnly(1, 2, 3, 4);
        writer.run(Transaction.put("east", 1, KEY, LARGE));
        cell.clock.runFor(ROUND_TRIP_NS);
        cell.kill(1, 2, 3);
        roundTrips(cell.client(), new Action.Promote("west", 1));
        assertThat(read().keys().get(KEY)).isEqualTo(LARGE);
    }

    @Test
    void aClientThatHasOnlyAnOutlineStillReadsKeys() {
        fill();
        OneCell.Client client = cell.client();
        var outcomes = new ArrayList<Outcome>();
        client.submit(new Action.Promote("east", 1), outcome -> {});
        client.submit(Transaction.get(KEY), outcomes::add);
        cell.clock.runFor(Scheduler.SECOND);
        assertThat(((Outcome.Answered) outcomes.get(0)).result().values()).containsExactly(LARGE);
    }

    @Test
    void anOutlineCannotPassForAState() {
        fill();
        CellState whole = read();
        var out = new WireWriter();
        whole.writeOutline(out);
        assertThat(new WireReader(out.toArray()).whole(CellState::readOrOutline))
                .isEqualTo(whole.outline());
        assertThatThrownBy(() -> CellState.read(new WireReader(out.toArray()))).isInstanceOf(MalformedException.class);
        assertThatThrownBy(whole.outline()::encode).isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @CsvSource({"west, 7, 3", "east, 7, 4", "west, 4, 3", "east, 4, 4"})
    void aPromoteAfterAPowerCutTakesTwoPhases(String survivor, int rebooted, int most) {
        cell.reboot(Standing.INTACT, IntStream.rangeClosed(1, rebooted).toArray());
        assertThat(roundTrips(cell.client(), new Action.Promote(survivor, 1))).isLessThanOrEqualTo(most);
    }

    @Test
    void aVoteThatWasHeardBeforeARestoreDoesNotCount() {
        MemoryStore old = cell.snapshot(1, Standing.INTACT);
        OneCell.Client client = cell.client();
        var outcomes = new ArrayList<Outcome>();
        client.reachOnly(1);
        client.submit(new Action.Promote("west", 1), outcomes::add);
        cell.clock.runFor(ROUND_TRIP_NS);
        client.reachOnly();
        cell.clock.runFor(3 * Scheduler.SECOND);
        cell.start(1, old);
        cell.network.heal();
        client.reachOnly(2, 3, 4);
        cell.clock.runFor(3 * Scheduler.SECOND);
        assertThat(outcomes).isEmpty();

        cell.network.heal();
        cell.clock.runFor(Scheduler.SECOND);
        assertThat(outcomes).map(RoundsTest::verdict).containsExactly(Verdict.OK);
    }

    @Test
    void aPhaseIsNotRepeatedWhileItsRepliesAreMerelySlow() {
        long slowNs = 100 * Scheduler.MS;
        cell.network.delay(slowNs / 2, slowNs / 2);
        IntStream.rangeClosed(4, 7).forEach(node -> cell.host(node).pause());
        cell.clock.after(slowNs * 12 / 5, () -> cell.host(4).resume());
        Outcome granted = cell.proposer().run(new Action.Promote("west", 1));
        assertThat(verdict(granted)).isEqualTo(Verdict.OK);
        assertThat(granted.effort().attempts()).isEqualTo(1);
    }

    @Test
    void membersThatEachAnswerOnlyNowAndThenStillMakeAQuorum() {
        assertThat(readBesideFitfulMembers(cell.proposer())).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void alsoForALeader() {
        assertThat(readBesideFitfulMembers(cell.client())).isInstanceOf(Outcome.Answered.class);
    }

    private Outcome readBesideFitfulMembers(OneCell.Client client) {
        cell.kill(5, 6, 7);
        for (int second = 0; second < 10; second += 2) {
            SimHost awake = cell.host(1 + second / 2 % 2);
            cell.clock.after(second * Scheduler.SECOND + 1, () -> {
                awake.resume();
                awake.pause();
            });
        }
        cell.host(1).pause();
        cell.host(2).pause();
        return client.run(Transaction.READ);
    }

    @Test
    void aRepeatedPromoteIsRefusedOnceItsServerHasAttachedASecondary() {
        promoteAndAttach();
        assertThat(verdict(cell.client().run(new Action.Promote("west", 1)))).isEqualTo(Verdict.REFUSED);
        cell.kill(1, 2, 3);
        assertThat(verdict(cell.client().run(new Action.Promote("west", 1)))).isEqualTo(Verdict.REFUSED);
    }

    @Test
    void andAfterTheMembersHaveRestarted() {
        promoteAndAttach();
        cell.reboot(Standing.CURRENT, MEMBERS);
        assertThat(verdict(cell.client().run(new Action.Promote("west", 1)))).isEqualTo(Verdict.REFUSED);
    }

    @Test
    void butThePromoteThatWasGrantedIsNotRefused() {
        var outcomes = new ArrayList<Outcome>();
        OneCell.Client deaf = cell.client();
        cell.network.cut(from -> true, to -> to == deaf.id);
        deaf.submit(new Action.Promote("west", 1), outcomes::add);
        cell.clock.runFor(10 * Scheduler.MS);
        assertThat(verdict(cell.client().run(new Action.Attach("west", 2, "north"))))
                .isEqualTo(Verdict.OK);
        cell.reboot(Standing.CURRENT, MEMBERS);
        cell.network.heal();
        cell.clock.runFor(OneCell.TIMEOUT_NS);
        assertThat(outcomes).map(RoundsTest::verdict).containsExactly(Verdict.OK);
    }

    @Test
    void twoPromotesOfOneServerAreNotBothRefused() {
        var outcomes = new ArrayList<Outcome>();
        OneCell.Client one = cell.client();
        OneCell.Client other = cell.client();
        cell.network.cut(from -> true, to -> to == one.id || to == other.id);
        one.submit(new Action.Promote("west", 1), outcomes::add);
        other.submit(new Action.Promote("west", 1), outcomes::add);
        cell.clock.runFor(10 * Scheduler.MS);
        assertThat(verdict(cell.client().run(new Action.Attach("west", 2, "north"))))
                .isEqualTo(Verdict.OK);
        cell.network.heal();
        cell.clock.runFor(2 * Scheduler.SECOND);
        assertThat(outcomes).map(RoundsTest::verdict).hasSize(2).contains(Verdict.OK);
    }

    private void promoteAndAttach() {
        OneCell.Client first = cell.client();
        first.run(new Action.Promote("west", 1));
        first.run(new Action.Attach("west", 2, "north"));
    }

    private void fill() {
        cell.client().run(Transaction.put("east", 1, KEY, LARGE));
        cell.clock.runFor(Scheduler.SECOND);
    }

    private CellState read() {
        return ((Outcome.Answered) cell.proposer().run(Transaction.READ)).state();
    }

    private long roundTrips(OneCell.Client client, Action action) {
        long startNs = cell.clock.nowNs();
        assertThat(verdict(client.run(action))).isEqualTo(Verdict.OK);
        return (cell.clock.nowNs() - startNs) / ROUND_TRIP_NS;
    }

    private long bytesFromMembers() {
        return IntStream.of(MEMBERS)
                .mapToLong(node -> cell.host(node).bytesSent())
                .sum();
    }

    private static Verdict verdict(Outcome outcome) {
        return ((Outcome.Answered) outcome).result().verdict();
    }
}
