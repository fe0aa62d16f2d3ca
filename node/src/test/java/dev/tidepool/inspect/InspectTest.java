package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.inspect.Explanation.Finding;
import dev.tidepool.inspect.InspectMethods.Vouch;
import dev.tidepool.inspect.StatusReport.Condition;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.store.Trust;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.Words;
import dev.tidepool.volumes.WaitReporter;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What inspection says is checked against what requests then really do. */
public class InspectTest {
    private static final int VOLUMES = 120;
    private static final int RACKS = 6;

    /** The creation of its cell was cut short, and too many of the other seats are gone for a renewal. */
    @Test
    void statusInALoopReadsNoSingleCopyAgain() {
        int volumes = 300;
        var many = new Pool(3, 9, 3, 1, volumes);
        IntStream.range(0, volumes).forEach(volume -> many.answer(volume, new Action.Promote("s" + volume % 3, 1)));
        many.clock.runFor(30 * SECOND);
        Inspector inspector = many.at(many.id(0)).node().inspection().inspector();
        LongSupplier singles = () -> many.<Sighting>await(done -> inspector.survey(List.of(), done))
                .oneCopy()
                .volumes();
        LongSupplier rowsRead = () -> many.running.values().stream()
                .mapToLong(each -> each.node().replicas().rowsVisited())
                .sum();
        assertThat(singles.getAsLong()).isEqualTo(volumes);
        long before = rowsRead.getAsLong();

        assertThat(singles.getAsLong()).isEqualTo(volumes);
        assertThat(rowsRead.getAsLong() - before).isLessThan(volumes);
    }

    @Test
    void aLeftoverDoesNotKeepItsNodeRebooted() {
        var pool = new Pool(8, 9, 9, 1, 5);
        long cell = 4712;
        List<Integer> members =
                IntStream.range(0, Seat.PER_CELL).mapToObj(pool::id).toList();
        var offer = new Offer(List.of(cell), List.of());
        List<Seat> seats = members.stream()
                .map(node ->
                        pool.ask(node, Consensus.OFFER, offer).seats().get(0).orElseThrow())
                .toList();
        var state = CellState.first(cell, seats, "v0", new VolumeRecord(1, "s0", "s1"));
        pool.ask(members.get(0), Consensus.INSTALL, new Install(List.of(state)));
        pool.losePower(members.get(0));
        for (int node : members.subList(4, 7)) {
            pool.kill(node);
            pool.startEmpty(node);
            pool.clock.runFor(20 * SECOND);
        }
        pool.start(members.get(0));
        pool.clock.runFor(40 * SECOND);
        assertThat(status(pool, pool.id(8)).nodes()).allMatch(node -> node.condition() == Condition.UP);
    }

    @Test
    void aHealthyClusterCountsEachCellOnce() {
        var pool = new Pool(1, 18, RACKS, 1, VOLUMES);
        StatusReport status = status(pool, pool.id(0));
        assertThat(status.healthy()).isTrue();
        assertThat(status.cells())
                .isEqualTo(new StatusReport.Cells(pool.cells(), VOLUMES, List.of(0L, 0L, 0L, (long) pool.cells()), 0));
        Explanation explanation = explain(pool, pool.id(0), "v3");
        assertThat(explanation.slack()).isEqualTo(3);
        assertThat(explanation.copies()).extracting(Explanation.Copy::server).containsExactly("s3", "s4");
        assertThat(explain(pool, pool.id(0), "nothing").finding()).isEqualTo(Finding.NO_SUCH_VOLUME);
    }

    @Test
    void aPromoteThatOnlyTheVotesHoldIsShown() {
        var pool = new Pool(9, 18, RACKS, 1, 1);
        CellState state = pool.newest(pool.routes.get(0).cell());
        var promote = new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Promote("s1", 1))));
        var accept = new Accept(state.cell(), state.slot() + 1, new Vote(new Ballot(99, 1), promote), null);
        pool.members(0).forEach(node -> pool.ask(node, Consensus.ACCEPT, accept));
        assertThat(whatIf(pool, "rack:r1").loseAllCopies()).isEqualTo(1);
        assertThat(whatIf(pool, "rack:r0").failOver()).isZero();

        Explanation explanation = explain(pool, pool.id(0), "v0");
        assertThat(explanation.confirmed()).isTrue();
        assertThat(explanation.epoch()).isEqualTo(2);
        assertThat(explanation.copies()).extracting(Explanation.Copy::server).containsExactly("s1");
        assertThat(explanation.members()).allMatch(member -> member.detail().startsWith("not told yet"));
    }

    @Test
    @Medium
    void volumesOnOneCopyAreCountedOnceAndAged() {
        var pool = new Pool(9, 18, RACKS, 1, VOLUMES);
        IntStream.range(0, 10).forEach(i -> pool.run(i * RACKS, new Action.Promote("s1", 1)));
        assertThat(status(pool, pool.id(0)).oneCopy()).isEqualTo(new StatusReport.OneCopy(10, 0));

        pool.run(0, new Action.Attach("s1", 2, "s2"));
        pool.run(RACKS, new Action.Delete());
        pool.run(1, new Action.Switchover("s1", 1));
        pool.kill(pool.id(1));
        pool.clock.runFor(100 * SECOND);
        StatusReport later = status(pool, pool.id(0));

        assertThat(later.oneCopy().volumes()).isEqualTo(8);
        assertThat(later.oneCopy().oldestS()).isBetween(100L, 110L);
        assertThat(later.advice()).anyMatch(advice -> advice.title().contains("only one copy of 8 volumes"));
    }

    @Test
    @Medium
    void theFirstStatusCountsSingleCopiesOnLargeNodesToo() {
        var pool = new Pool(9, 7, 7, 1, 21_000);
        IntStream.range(0, 10).forEach(i -> pool.run(i * 7, new Action.Promote("s1", 1)));

        StatusReport first = status(pool, pool.id(0));

        assertThat(first.oneCopy().volumes()).isEqualTo(10);
        assertThat(first.cannotSee()).isEmpty();
    }

    @Test
    void onlyAScrapeAfterALongGapWaitsForTheCount() {
        var pool = new Pool(9, 7, 7, 1, 700);
        pool.run(0, new Action.Promote("s1", 1));
        pool.clock.runFor(300 * SECOND);
        assertThat(scrapeSingleCopies(pool)).isEqualTo(1);

        pool.run(7, new Action.Promote("s1", 1));
        pool.clock.runFor(15 * SECOND);
        assertThat(scrapeSingleCopies(pool)).isEqualTo(1);
        pool.clock.runFor(15 * SECOND);
        assertThat(scrapeSingleCopies(pool)).isEqualTo(2);
    }

    /** Each node counts once as it starts, when the nodes do not yet agree on who counts which cell. */
    @Test
    void theFirstScrapeAfterARestartCountsAfresh() {
        var pool = new Pool(9, 7, 7, 1, 700);
        IntStream.range(0, 30).forEach(i -> pool.run(i * 7, new Action.Promote("s1", 1)));
        IntStream.range(0, 7).forEach(node -> pool.kill(pool.id(node)));
        IntStream.range(0, 7).forEach(node -> pool.start(pool.id(node)));
        pool.clock.runFor(20 * SECOND);
        IntStream.range(0, 10).forEach(i -> pool.run(i * 7, new Action.Attach("s1", 2, "s2")));
        pool.clock.runFor(15 * SECOND);

        assertThat(scrapeSingleCopies(pool)).isEqualTo(20);
    }

    private static long scrapeSingleCopies(Pool pool) {
        return pool.running.values().stream()
                .map(each -> pool.<Vitals>await(each.node().inspection()::recentVitals))
                .mapToLong(vitals -> vitals.facts().number(Fact.ONE_COPY, 0))
                .sum();
    }

    @Test
    void aMemberThatMissedAnAttachStopsCountingTheVolume() {
        var pool = new Pool(9, 7, 7, 1, 70);
        IntStream.range(0, 10).forEach(i -> pool.run(i * 7, new Action.Promote("s1", 1)));
        pool.network.isolate(pool.members(0).subList(0, 3)::contains); // The first seats count a cell.
        IntStream.range(0, 10).forEach(i -> pool.run(i * 7, new Action.Attach("s1", 2, "s2")));
        pool.clock.runFor(SECOND);
        pool.network.heal();
        assertThat(status(pool, pool.id(0)).oneCopy().volumes()).isPositive();

        pool.clock.runFor(61 * SECOND);
        status(pool, pool.id(0));
        pool.clock.runFor(15 * SECOND);

        assertThat(status(pool, pool.id(0)).oneCopy().volumes()).isZero();
    }

    @Test
    void aVolumeThatIsCalledDeletedCanBeCreatedAgain() {
        var pool = new Pool(11, 7, 7, 1, 1);
        pool.run(0, new Action.Delete()); // As by a deleter that died before it could tell the catalog.
        assertThat(explain(pool, pool.id(0), "v0").finding()).isEqualTo(Finding.NO_SUCH_VOLUME);
        var creator =
                new Creator(pool.client, pool.at(pool.id(0)).node().roster().view());
        Creation creation = pool.await(done -> creator.create(new NewVolume("v0", "s0", "s1"), done));
        assertThat(creation.status()).isEqualTo(Creation.Status.CREATED);
    }

    @Test
    void withoutAQuorumThePrimaryIsSaidToBeUnknown() {
        var pool = new Pool(10, 7, 7, 1, 1);
        pool.run(0, new Action.Promote("s1", 1));
        IntStream.range(3, 7).forEach(node -> pool.kill(pool.id(node)));
        Explanation explanation = explain(pool, pool.id(0), "v0");
        assertThat(explanation.confirmed()).isFalse();
        assertThat(explanation.why()).contains("its primary is not known");
        assertThat(explanation.members()).noneMatch(member -> member.detail().equals("up to date"));
    }

    @Test
    void aSilentRackIsHeldAndNamed() {
        var pool = new Pool(2, 18, RACKS, 1, VOLUMES);
        pool.idsIn(1).forEach(pool::kill);
        pool.clock.runFor(10 * SECOND);
        StatusReport status = status(pool, pool.id(0));
        assertThat(status.repair().heldRacks()).containsExactly("r1");
        assertThat(status.cannotSee()).singleElement().asString().contains("n1, n13, n7");
        assertThat(status.cells().total()).isEqualTo(pool.cells());
        assertThat(status.cells().canLose().get(1)).isGreaterThanOrEqualTo(2L * VOLUMES / RACKS);
    }

    @Test
    void theSmallSideOfACutSaysWhatItCannotSee() {
        var pool = new Pool(3, 18, RACKS, 1, VOLUMES);
        IntStream.range(1, RACKS).forEach(rack -> pool.idsIn(rack).forEach(pool::kill));
        pool.clock.runFor(10 * SECOND);
        StatusReport status = status(pool, pool.id(0));
        assertThat(status.cells().withoutQuorum())
                .isPositive()
                .isEqualTo(status.cells().total());
        assertThat(status.cannotSee())
                .anyMatch(line -> line.contains("15 of 18"))
                .anyMatch(line -> line.contains("missing from the counts"));
        assertThat(status.nodes())
                .filteredOn(node -> node.rack().equals("r0"))
                .allMatch(node -> node.condition() == Condition.CUT_OFF);
    }

    @Test
    @Medium
    void aForecastComesTrueOnTopOfWhatIsDown() {
        var pool = new Pool(4, 18, RACKS, 1, VOLUMES);
        pool.change(new RosterChange().stopRepair(true));
        Forecast first = whatIf(pool, "rack:r1");
        assertThat(first.safe()).isTrue();
        assertThat(first.failOver()).isEqualTo(2L * VOLUMES / RACKS);
        assertThat(whatIf(pool, "zone:z0").loseAllCopies()).isEqualTo(VOLUMES);

        pool.idsIn(2).forEach(pool::kill);
        Forecast second = whatIf(pool, "rack:r1");
        pool.idsIn(1).forEach(pool::kill);
        List<Integer> stalled = IntStream.range(0, VOLUMES)
                .filter(volume -> !commits(pool, volume))
                .boxed()
                .toList();
        assertThat(second.safe()).isFalse();
        assertThat(second.cannotFailOver())
                .isPositive()
                .isEqualTo(
                        stalled.stream().filter(volume -> volume % RACKS <= 1).count());
        assertThat(second.cannotFailOver() + second.loseQuorum()).isEqualTo(stalled.size());
    }

    @Test
    @Medium
    void theCommandThatStatusGivesFreesTheCells() {
        var pool = new Pool(5, 7, 7, 1, 20);
        pool.losePowerOutOfTouch(IntStream.range(0, 7).mapToObj(pool::id).toList());
        IntStream.range(0, 4).forEach(node -> pool.start(pool.id(node)));
        pool.clock.runFor(70 * SECOND); // For a minute the missing witnesses may just be booting.
        StatusReport.Stuck stuck = status(pool, pool.id(0)).stuck();
        assertThat(stuck.needVouch()).isEqualTo(pool.cells());
        assertThat(stuck.awaitedNodes()).containsExactlyInAnyOrder("n4", "n5", "n6");
        assertThat(stuck.command())
                .isEqualTo("tidepool vouch n0 n1 n2 n3")
                .isEqualTo(explain(pool, pool.id(0), "v0").command());
        assertThat(commits(pool, 0)).isFalse();

        for (int node = 0; node < 4; node++) {
            int id = pool.id(node);
            Inspector.Vouched outcome =
                    pool.await(done -> inspector(pool, pool.id(0)).vouch(id, false, done));
            assertThat(outcome).isEqualTo(Inspector.Vouched.DONE);
        }
        assertThat(commits(pool, 0)).isTrue();
        assertThat(status(pool, pool.id(0)).cells().canLose().get(0)).isEqualTo(pool.cells());
    }

    @Test
    void theCommandSurvivesAShell() {
        assertThat(Words.vouchCommand(List.of("-n", "a b", "it's $x")))
                .isEqualTo("tidepool vouch -- -n 'a b' 'it'\\''s $x'");
    }

    @Test
    void aReplayedVouchDoesNotCoverALaterBoot() {
        var pool = new Pool(6, 7, 7, 1, 5);
        int node = pool.id(3);
        int before = pool.at(node).store().incarnation();
        pool.losePowerOutOfTouch(List.of(node));
        pool.start(node);
        pool.clock.runFor(SECOND);
        assertThat(pool.ask(node, InspectMethods.VOUCH, new Vouch(before, false)))
                .isEqualTo(Inspector.Vouched.RESTARTED);
        assertThat(pool.at(node).node().replicas().trust().standing(before)).isEqualTo(Standing.SUSPECT);
    }

    @Test
    void aCopiedFolderNeedsAVouchThatSaysSo() {
        var pool = new Pool(9, 7, 7, 1, 0);
        int node = pool.id(1);
        int before = pool.at(node).store().incarnation();
        pool.change(new RosterChange().stopRepair(true)); // Or no copied seat may be left to vouch for.
        pool.losePowerOutOfTouch(List.of(node));
        pool.start(node, true);
        pool.clock.runFor(SECOND);
        Trust trust = pool.at(node).node().replicas().trust();
        int now = pool.at(node).store().incarnation();
        assertThat(pool.ask(node, InspectMethods.VOUCH, new Vouch(now, false))).isEqualTo(Inspector.Vouched.COPIED);
        assertThat(trust.standing(before)).isEqualTo(Standing.WITHHELD);
        assertThat(pool.ask(node, InspectMethods.VOUCH, new Vouch(now, true))).isEqualTo(Inspector.Vouched.DONE);
        assertThat(trust.standing(before).isProven()).isTrue();
    }

    @Test
    void aFolderThatWasOnceACopyNeedsNoMoreThanAPlainVouch() {
        var pool = new Pool(9, 7, 7, 1, 5);
        int node = pool.id(1);
        pool.losePowerOutOfTouch(List.of(node));
        pool.start(node, true);
        pool.becomesWholeWithin(60 * SECOND);
        IntStream.range(0, 7).mapToObj(pool::id).forEach(pool::losePower);
        List<Integer> back = IntStream.range(0, 4).mapToObj(pool::id).toList();
        back.forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        for (int id : back) {
            assertThat(pool.ask(
                            id,
                            InspectMethods.VOUCH,
                            new Vouch(pool.at(id).store().incarnation(), false)))
                    .isEqualTo(Inspector.Vouched.DONE);
        }
        assertThat(commits(pool, 0)).isTrue();
    }

    @Test
    void wipedDisksNeedARecoveryAndNoVouch() {
        var pool = new Pool(7, 7, 7, 1, 5);
        IntStream.range(3, 7).forEach(node -> pool.kill(pool.id(node)));
        IntStream.range(3, 7).forEach(node -> pool.startEmpty(pool.id(node)));
        pool.clock.runFor(10 * SECOND);
        StatusReport.Stuck stuck = status(pool, pool.id(0)).stuck();
        assertThat(stuck.needRecovery()).isEqualTo(pool.cells());
        assertThat(stuck.command()).isNull();
    }

    @Test
    @Medium
    void reportedWaitsReachStatusOnceAndThenAgeOut() {
        var pool = new Pool(8, 7, 7, 1, 5);
        pool.kill(pool.id(6));
        var reporter = new WaitReporter(pool.client, () -> List.of(pool.id(5), pool.id(6)));
        reporter.ended(3 * MS, true);
        reporter.ended(40 * MS, true);
        reporter.ended(SECOND, false);
        pool.clock.runFor(20 * SECOND);
        StatusReport.Failovers failovers = status(pool, pool.id(0)).failovers();
        assertThat(List.of(failovers.answered(), failovers.unanswered())).containsExactly(2L, 1L);
        assertThat(failovers.p50AtMostUs()).isEqualTo(5_000);
        assertThat(failovers.p99AtMostUs()).isEqualTo(50_000);
        pool.clock.runFor(WaitLog.RECENT_MINUTES * 60 * SECOND);
        assertThat(status(pool, pool.id(0)).failovers().answered()).isZero();
    }

    private static boolean commits(Pool pool, int volume) {
        return pool.run(volume, Transaction.READ) instanceof Outcome.Answered;
    }

    private static Inspector inspector(Pool pool, int node) {
        return pool.at(node).node().inspection().inspector();
    }

    private static Roll roll(Pool pool, int node) {
        return Roll.of(pool.at(node).node().roster().view());
    }

    public static StatusReport status(Pool pool, int node) {
        Sighting sighting = pool.await(
                done -> inspector(pool, node).surveyFrom(node, seen -> done.accept(Objects.requireNonNull(seen))));
        return StatusReport.of(null, roll(pool, node), sighting, List.of(), 0);
    }

    static Explanation explain(Pool pool, int node, String volume) {
        return pool.await(done -> inspector(pool, node).explain(volume, done));
    }

    static Forecast whatIf(Pool pool, String part) {
        List<Scope> stopping = List.of(Scope.parse(part));
        return Forecast.of(
                stopping,
                roll(pool, pool.id(0)),
                pool.await(done -> inspector(pool, pool.id(0)).survey(stopping, done)));
    }
}
