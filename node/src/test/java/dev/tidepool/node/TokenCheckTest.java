package dev.tidepool.node;

import static dev.tidepool.env.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.access.Access;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.SimSigner;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway is no member of the one volume's cell. */
class TokenCheckTest {
    private final Pool pool = new Pool(1, 30, 6, 1, 1);
    private final List<Integer> members = pool.members(0);
    private final int gatewayId = pool.running.keySet().stream()
            .filter(id -> !members.contains(id))
            .reduce((first, second) -> second)
            .orElseThrow();
    private final Node gateway = pool.at(gatewayId).node();

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"v0", "no such volume"})
    void aGatewayThatMissedARemovalRefusesTheOldTokenThoughTheNameIsBack(@Nullable String volume) {
        assertThat(check(volume, 0)).isEqualTo("good");
        pool.network.isolate(node -> node == gatewayId);
        pool.change(new RosterChange().removeServer("s3"));
        pool.change(new RosterChange().addServer("s3", pool.infos.get(0).site()));
        pool.network.heal();
        assertThat(gateway.access().objectionToToken("s3", 0)).isNull();

        assertThat(check(volume, 0)).isEqualTo("CREDENTIAL_REVOKED");
        assertThat(check(volume, 1)).isEqualTo("good");
    }

    /** The gateway's machine was paused, and its clocks are a day behind. */
    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "v0")
    void othersEndATokenThatHasNotExpiredByTheGatewaysTime(@Nullable String volume) {
        pool.running.forEach(
                (id, each) -> each.node().access().use(() -> id == gatewayId ? 1_000 : 87_400, new SimSigner()));
        for (boolean cleared : List.of(false, true)) {
            assertThat(check(new TokenCheck.Token("s3", 0, 2_000), volume, cleared))
                    .isEqualTo("CREDENTIAL_EXPIRED");
            assertThat(check(new TokenCheck.Token("s3", 0, 90_000), volume, cleared))
                    .isEqualTo("good");
        }
    }

    /** The machine's links come back a second after its nodes. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void theNodesOfOnePausedMachineDoNotOutvoteTheOthers(int perMachine) {
        Pool small = Pool.sharingMachines(3 * perMachine, perMachine);
        small.clock.runFor(10 * SECOND);
        List<Integer> paused =
                IntStream.range(0, perMachine).mapToObj(small::id).toList();
        small.running.forEach(
                (id, each) -> each.node().access().use(() -> paused.contains(id) ? 1_000 : 87_400, new SimSigner()));
        small.network.isolate(paused::contains);
        small.clock.after(SECOND, small.network::heal);
        String verdict = small.await(done -> new TokenCheck(
                        small.at(paused.get(0)).node(),
                        new TokenCheck.Token("s3", 0, 2_000),
                        null,
                        Priority.CLIENT,
                        5 * SECOND,
                        objection -> done.accept(
                                objection == null ? "good" : objection.reason().name()))
                .onlyForExpiry()
                .start());
        assertThat(verdict).isEqualTo("CREDENTIAL_EXPIRED");
    }

    @Test
    void aGatewayThatMissedTheReturnOfAServerTakesItsNewToken() {
        pool.change(new RosterChange().removeServer("s3"));
        pool.clock.runFor(SECOND);
        assertThat(gateway.access().objectionToToken("s3", 0)).isEqualTo(Denial.REVOKED);
        assertThat(gateway.access().objectionToToken("s3", 1)).isNull();
        assertThat(gateway.access().objectionTo(Claims.of(Role.SERVER, "s3", 1, 60)))
                .isNull();
    }

    @Test
    void aReaderIsRevokedWithoutTheServerOfItsName() {
        String reader = RosterView.asLabel("s3");
        pool.network.isolate(node -> node == gatewayId);
        pool.change(new RosterChange().revoke(reader, 1));
        pool.network.heal();
        assertThat(check(new TokenCheck.Token(reader, 0, Long.MAX_VALUE), "v0", false))
                .isEqualTo("CREDENTIAL_REVOKED");
        assertThat(gateway.access().objectionTo(Claims.of(Role.READER, "s3", 0, 60)))
                .isEqualTo(Denial.REVOKED);
        assertThat(gateway.access().objectionTo(Claims.of(Role.SERVER, "s3", 0, 60)))
                .isNull();
        assertThat(check("v0", 0)).isEqualTo("good");
    }

    @ParameterizedTest
    @CsvSource({"empty, false", "rebooted, false", "restarted, true"})
    void aNodeThatHearsNobodyTakesAMonitorsTokenOnlyIfItsDiskForgotNothing(String how, boolean expected) {
        pool.clock.runFor(10 * SECOND);
        pool.network.isolate(node -> node == gatewayId);
        if (how.equals("rebooted")) {
            pool.losePower(gatewayId);
        } else {
            pool.kill(gatewayId);
        }
        if (how.equals("empty")) {
            pool.startEmpty(gatewayId);
        } else {
            pool.start(gatewayId);
        }
        pool.clock.runFor(10 * SECOND);
        Access access = pool.at(gatewayId).node().access();
        assertThat(access.knowsWhatAllHaveSaved()).isEqualTo(expected);
        pool.network.heal();
        pool.within(30 * SECOND, access::knowsWhatAllHaveSaved);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoDisksThatLackARevocationDoNotTakeEachOthersWord(boolean empty) {
        pool.clock.runFor(10 * SECOND);
        List<Integer> two = List.of(pool.id(0), pool.id(1));
        var images =
                two.stream().map(node -> pool.storage(node).disk().snapshot()).toList();
        String monitor = RosterView.asLabel("m");
        pool.change(new RosterChange().revoke(monitor, 1));
        pool.network.isolate(two::contains);
        two.forEach(pool::losePower);
        for (int node : two) {
            pool.storage(node).disk().restore(images.get(two.indexOf(node)));
            if (empty) {
                pool.startEmpty(node);
            } else {
                pool.start(node);
            }
        }
        pool.clock.runFor(10 * SECOND);

        Access access = pool.at(two.get(0)).node().access();
        boolean showsPages = access.knowsWhatAllHaveSaved() && access.objectionToToken(monitor, 0) == null;
        if (empty) {
            assertThat(showsPages).isFalse();
        } else {
            KnownBug.expect(
                    "empty-disk-shows-pages-to-revoked-token",
                    "true",
                    () -> assertThat(showsPages).isFalse());
        }
    }

    /** The alert for nodes that await their witnesses reads their metrics. */
    @Test
    void aThirdOfTheNodesShowTheirPagesAfterAPowerCut() {
        pool.clock.runFor(10 * SECOND);
        List<Integer> all = List.copyOf(pool.running.keySet());
        all.forEach(pool::losePower);
        all.subList(0, 10).forEach(pool::start);
        pool.within(600 * SECOND, pool.at(all.get(0)).node().access()::knowsWhatAllHaveSaved);
    }

    @Test
    void fourMembersAreEnoughAndOtherNodesAreNot() {
        pool.change(new RosterChange().stopRepair(true));
        pool.<Outcome>await(done -> gateway.submit("v0", Request.of(Transaction.READ, SECOND), done));
        List<Integer> four = members.subList(0, 4);
        pool.network.cut(from -> from == gatewayId, to -> !four.contains(to));
        assertThat(check("v0", 0)).isEqualTo("good");

        pool.network.heal();
        pool.network.cut(from -> from == gatewayId, four::contains);
        assertThat(check("v0", 0)).isEqualTo("NO_MAJORITY");
    }

    @Test
    void itFollowsACellThatHasLeftAllItsMembers() {
        assertThat(check("v0", 0)).isEqualTo("good");
        for (int member : members) {
            pool.kill(member);
            pool.within(120 * SECOND, () -> !pool.members(0).contains(member));
        }
        pool.clock.runFor(30 * SECOND);
        assertThat(check("v0", 0)).isEqualTo("good");
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "no such volume")
    void fourNodesThatMissedARevocationPassNothingThatHasNoCell(@Nullable String volume) {
        List<Integer> away = pool.running.keySet().stream().skip(25).toList();
        assertThat(away).contains(gatewayId);
        pool.network.isolate(away::contains);
        pool.change(new RosterChange().revoke("s3", 1));
        assertThat(check(volume, 0)).isEqualTo("NO_MAJORITY");
    }

    /** They have heard of the cell's move, and of nothing since. */
    @Test
    void norDoFourFormerMembers() {
        assertThat(check("v0", 0)).isEqualTo("good");
        List<Integer> former = members.subList(0, 4);
        former.forEach(node -> pool.change(new RosterChange()
                .setRole(requireNonNull(gateway.roster().view().node(node)).name(), NodeRole.DRAINING)));
        pool.within(600 * SECOND, () -> Collections.disjoint(pool.members(0), former));
        assertThat(requireNonNull(gateway.route("v0")).location().nodes()).containsAll(former);
        pool.network.isolate(node -> node == gatewayId || former.contains(node));
        pool.change(new RosterChange().revoke("s3", 1));
        assertThat(check("v0", 0)).isEqualTo("NO_MAJORITY");
    }

    @Test
    void norDoThreeThatMissedItAndAnOldDisk() {
        pool.change(new RosterChange().stopRepair(true));
        assertThat(check("v0", 0)).isEqualTo("good");
        List<Integer> away = members.subList(0, 3);
        int restored = members.get(3);
        var image = pool.storage(restored).disk().snapshot();
        pool.network.isolate(node -> node == gatewayId || away.contains(node));
        pool.change(new RosterChange().revoke("s3", 1));
        pool.losePower(restored);
        pool.storage(restored).disk().restore(image);
        pool.network.heal();
        pool.network.isolate(node -> node == gatewayId || node == restored || away.contains(node));
        pool.start(restored);
        pool.clock.runFor(3 * SECOND);

        assertThat(check("v0", 0)).isEqualTo("NO_MAJORITY");
    }

    @Test
    void fourMembersAreEnoughThoughAllHaveRestarted() {
        pool.change(new RosterChange().stopRepair(true));
        assertThat(check("v0", 0)).isEqualTo("good");
        pool.clock.runFor(3 * SECOND);
        List<Integer> four = members.subList(0, 4);
        pool.network.isolate(node -> node == gatewayId || four.contains(node));
        four.forEach(pool::kill);
        four.forEach(pool::start);
        pool.clock.runFor(3 * SECOND);
        assertThat(check("v0", 0)).isEqualTo("good");
    }

    @Test
    void fourDisksThatWereAwayClearNoOperatorsToken() {
        var token = new TokenCheck.Token("operator", 0, Long.MAX_VALUE);
        List<Integer> four = members.subList(0, 4);
        var ownDisks = four.stream().map(pool::storage).toList();
        four.forEach(pool::kill);
        four.forEach(pool::startEmpty);
        pool.clock.runFor(5 * SECOND);
        assertThat(TokenCheck.isClearedByOwnRoster(pool.at(four.get(0)).node(), token))
                .isTrue();
        pool.change(new RosterChange().revoke(token.holder(), 1));
        four.forEach(pool::kill);
        pool.network.isolate(four::contains);
        four.forEach(node -> pool.startOn(node, ownDisks.get(four.indexOf(node))));
        Node returned = pool.at(four.get(0)).node();
        pool.within(60 * SECOND, returned.roster().freshness()::isCrossChecked);

        assertThat(returned.access().objectionToToken(token.holder(), 0)).isNull();
        assertThat(TokenCheck.isClearedByOwnRoster(returned, token)).isFalse();
    }

    private String check(@Nullable String volume, long generation) {
        return check(new TokenCheck.Token("s3", generation, Long.MAX_VALUE), volume, false);
    }

    private String check(TokenCheck.Token token, @Nullable String volume, boolean cleared) {
        return pool.await(done -> {
            var check = new TokenCheck(
                    gateway,
                    token,
                    volume,
                    Priority.FAILOVER,
                    5 * SECOND,
                    objection -> done.accept(
                            objection == null ? "good" : objection.reason().name()));
            (cleared ? check.onlyForExpiry() : check).start();
        });
    }
}
