package dev.tidepool.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cell that a killed creator left must neither make up for a volume that was missed, nor pass for one in trouble. */
class UnclaimedCellsTest {
    private static final long UNCLAIMED = 4711;
    private static final int CATALOG_LOOK_UP = 40;

    private final Pool pool = new Pool(1, 63, 21, 3, 1);
    private final List<Integer> hidden = pool.members(0);
    private final List<Integer> others = pool.running.keySet().stream()
            .filter(node -> !hidden.contains(node))
            .toList();
    private final Node seed = pool.at(others.get(0)).node();
    private final Inspector operator = new Inspector(pool.client, seed.roster().view(), seed.volumes());

    @Test
    void theyDoNotMakeAStopSafe() {
        List<Scope> stopping = List.of(Scope.parse("server:s0"), Scope.parse("server:s1"));
        hideTheVolume();
        Sighting seen = pool.await(done -> operator.survey(stopping, done));
        assertThat(seen.missedVolumes()).isEqualTo(1);
        assertThat(Forecast.of(stopping, Roll.of(seed.roster().view()), seen).safe())
                .isFalse();
    }

    @Test
    void notEvenBeforeAnOldClustersUpgradeIsFinished() {
        Pool old = Pool.heldAt(Protocol.OLDEST - 1, 1, 63, 21, 1);
        List<Integer> members = old.members(0);
        List<Integer> rest = old.running.keySet().stream()
                .filter(node -> !members.contains(node))
                .limit(Seat.PER_CELL)
                .toList();
        old.network.cut(party -> party == -1, members::contains);
        Node node = old.at(rest.get(0)).node();
        var inspector = new Inspector(old.client, node.roster().view(), node.volumes());
        RemovalCost before = old.await(done -> inspector.costOfRemoving(Set.copyOf(members), done));
        assertThat(before.volumes()).isEqualTo(1);
        install(old, rest, seats -> CellState.first(UNCLAIMED, seats, "w", new VolumeRecord(1, "s5", "s6")));
        RemovalCost cost = old.await(done -> inspector.costOfRemoving(Set.copyOf(members), done));
        assertThat(node.roster().view().protocol()).isEqualTo(Protocol.OLDEST - 1);
        assertThat(cost.volumes()).isEqualTo(1);
    }

    @Test
    void norARemovalFree() {
        hideTheVolume();
        RemovalCost cost = pool.await(done -> operator.costOfRemoving(Set.copyOf(hidden), done));
        assertThat(cost.volumes()).isEqualTo(1);
    }

    /** The catalog has lost its majority too, so nobody can be asked about them. */
    @Test
    void norMoreVolumesLostThanThereAre() {
        var small = new Pool(1, 7, 7, 1, 3);
        install(
                small,
                small.members(0),
                seats -> CellState.first(UNCLAIMED, seats, "w", new VolumeRecord(1, "s5", null)));
        Node node = small.at(small.members(0).get(6)).node();
        Set<Integer> lost = Set.copyOf(small.members(0).subList(0, 4));
        lost.forEach(small::kill);
        var inspector = new Inspector(small.client, node.roster().view(), node.volumes());
        RemovalCost cost = small.await(done -> inspector.costOfRemoving(lost, done));
        assertThat(cost.volumes()).isEqualTo(3);
        assertThat(cost.mayBeFewer()).isTrue();
    }

    /** The member that would count it has no row, as when it missed the creation. */
    @Test
    void norHideAVolumeThatItsCounterLacks() {
        pool.change(new RosterChange().stopRepair(true));
        leaveAnUnclaimedCell();
        pool.at(hidden.get(0)).node().replicas().drop(pool.routes.get(0).cell());
        List<Scope> stopping = List.of(Scope.parse("server:s0"), Scope.parse("server:s3"));
        Sighting seen = pool.await(done -> operator.survey(stopping, done));
        Forecast forecast = Forecast.of(stopping, Roll.of(seed.roster().view()), seen);
        assertThat(forecast.safe()).isFalse();
        assertThat(forecast.loseAllCopies()).isEqualTo(1);
    }

    @Test
    void norTheLossOfItsQuorum() {
        pool.change(new RosterChange().stopRepair(true));
        leaveAnUnclaimedCell();
        pool.at(hidden.get(0)).node().replicas().drop(pool.routes.get(0).cell());
        List<Scope> stopping = hidden.subList(3, 7).stream()
                .map(node ->
                        Scope.parse("node:" + seed.roster().view().node(node).name()))
                .toList();
        Sighting seen = pool.await(done -> operator.survey(stopping, done));
        assertThat(Forecast.of(stopping, Roll.of(seed.roster().view()), seen).loseQuorum())
                .isEqualTo(1);
    }

    @Test
    void oneThatLostItsNameIsNoVolumeInTrouble() {
        leaveAnUnclaimedCell("v0", new VolumeRecord(1, "s5", null));
        Forecast forecast = forecast("server:s5");
        assertThat(forecast.examples()).isEmpty();
        assertThat(forecast.volumes()).isEqualTo(1);
        assertThat(forecast.safe()).isTrue();
    }

    @Test
    void butASilentCatalogDoesNotShowThat() {
        leaveAnUnclaimedCell("v0", new VolumeRecord(1, "s5", null));
        pool.network.cutMethod(CATALOG_LOOK_UP);
        assertOneLosesAllCopies(forecast("server:s5"));
    }

    @Test
    void oneThatWasUsedCountsWhateverTheCatalogSays() {
        install(seats ->
                Batch.TAKEOVER.applyTo(CellState.first(UNCLAIMED, seats, "v0", new VolumeRecord(1, "s5", null))));
        assertOneLosesAllCopies(forecast("server:s5"));
    }

    @Test
    void oneWhoseNameHasNoEntryIsNoVolumeInTrouble() {
        leaveAnUnclaimedCell("w", new VolumeRecord(1, "s5", null));
        Forecast forecast = forecast("server:s5");
        assertThat(forecast.examples()).isEmpty();
        assertThat(forecast.safe()).isTrue();
    }

    @Test
    void theCellThatWonTheNameStillCounts() {
        leaveAnUnclaimedCell("v0", new VolumeRecord(1, "s0", null));
        assertOneLosesAllCopies(forecast("server:s0", "server:s3"));
    }

    @Test
    void soDoMoreVolumesThanAreLookedUp() {
        var many = new Pool(1, 7, 3, 1, 1_500);
        Node node = many.at(many.id(0)).node();
        var inspector = new Inspector(many.client, node.roster().view(), node.volumes());
        List<Scope> stopping = List.of(Scope.parse("server:s0"), Scope.parse("server:s1"), Scope.parse("server:s2"));
        Sighting seen = many.await(done -> inspector.survey(stopping, done));
        assertThat(seen.impact().get(Impact.Count.LOSE_ALL_COPIES)).isEqualTo(1_500);
    }

    private static void assertOneLosesAllCopies(Forecast forecast) {
        assertThat(forecast.safe()).isFalse();
        assertThat(forecast.loseAllCopies()).isEqualTo(1);
    }

    private Forecast forecast(String... scopes) {
        List<Scope> stopping = Stream.of(scopes).map(Scope::parse).toList();
        Sighting seen = pool.await(done -> operator.survey(stopping, done));
        return Forecast.of(stopping, Roll.of(seed.roster().view()), seen);
    }

    private void hideTheVolume() {
        leaveAnUnclaimedCell();
        pool.network.cut(party -> party == -1, hidden::contains);
    }

    private void leaveAnUnclaimedCell() {
        leaveAnUnclaimedCell("w", new VolumeRecord(1, "s5", "s6"));
    }

    private void leaveAnUnclaimedCell(String name, VolumeRecord record) {
        install(seats -> CellState.first(UNCLAIMED, seats, name, record));
    }

    private void install(Function<List<Seat>, CellState> state) {
        install(pool, others.subList(0, Seat.PER_CELL), state);
    }

    private static void install(Pool pool, List<Integer> nodes, Function<List<Seat>, CellState> state) {
        var offer = new Offer(List.of(UNCLAIMED), List.of());
        List<Seat> seats = nodes.stream()
                .map(node ->
                        pool.ask(node, Consensus.OFFER, offer).seats().get(0).orElseThrow())
                .toList();
        var install = new Install(List.of(state.apply(seats)));
        nodes.forEach(node -> pool.ask(node, Consensus.INSTALL, install));
    }
}
