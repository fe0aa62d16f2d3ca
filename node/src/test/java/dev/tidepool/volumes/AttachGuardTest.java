package dev.tidepool.volumes;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Vote;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterReader;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimHost;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttachGuardTest {
    private static final int CLIENT = -2;
    private static final VolumeRecord FIRST = new VolumeRecord(1, "s0", "s1");

    private final Pool pool = new Pool(1, 28, 7, 1, 1);
    private final List<Integer> members = pool.members(0);
    private final List<Integer> seeds = IntStream.range(0, 3).mapToObj(pool::id).toList();
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();
    private final SimHost host = pool.network.start(CLIENT);
    private final Rpc rpc = new Rpc(host, host, new SplittableRandom(1));
    private final Volumes client = new Volumes(rpc, Contacts.among(roster::nodeIds, roster::node, null));

    @Test
    void aMistypedServerIsNotAttachedByAClientOrByANode() {
        assertUnknownTo(client, attach("s22"));
        assertUnknownTo(pool.at(pool.id(20)).node().volumes(), attach("s22"));
        seeds.forEach(pool::kill);
        assertUnknownTo(client, attach("s22"));
        assertThat(run(client, attach("s2")).record()).isEqualTo(new VolumeRecord(2, "s0", "s2"));
    }

    @Test
    void aKeyThatNamedAnUnknownServerWorksOnceThatIsAdded() {
        Request attach = keyed(attach("new"));
        Outcome first = pool.await(done -> client.submit("v0", attach, done));
        assertThat(first.reason()).isEqualTo(Outcome.Reason.NO_SUCH_SERVER);
        assertThat(add(pool, seeds, "new")).isTrue();
        assertThat(run(client, attach).record()).isEqualTo(new VolumeRecord(2, "s0", "new"));
    }

    @Test
    void aBarredServerIsRefusedAsBarredWithOrWithoutALookUp() {
        pool.change(new RosterChange().barServer("s2", true));
        assertThat(run(client, attach("s2"))).isEqualTo(new Result(Verdict.BARRED, FIRST, List.of()));
        run(client, new Action.Promote("s0", 1));
        assertThat(run(client, new Action.Attach("s0", 2, "s2")).verdict()).isEqualTo(Verdict.BARRED);
    }

    @Test
    void nodesThatRestartApartStillTellABarredServerFromAMistypedOne() {
        run(client, Transaction.READ);
        pool.change(new RosterChange().barServer("s2", true));
        List<Integer> all = roster.nodeIds();
        all.forEach(pool::kill);
        pool.network.cut(from -> from >= 0, to -> to >= 0);
        all.forEach(pool::start);
        assertThat(run(client, attach("s2")).verdict()).isEqualTo(Verdict.BARRED);
        assertUnknownTo(client, attach("s22"));
    }

    /** The client loses its network at each point in turn. */
    @Test
    @Medium
    void aBarredServerIsNeverCalledUnknown() {
        run(client, Transaction.READ);
        pool.change(new RosterChange().barServer("s2", true));
        for (int step = 0; step < 40; step++) {
            pool.clock.after(step * SECOND / 10_000, () -> pool.network.isolate(party -> party == CLIENT));
            pool.clock.after(SECOND, pool.network::heal);
            assertThat(run(client, attach("s2")).verdict()).as("step %d", step).isEqualTo(Verdict.BARRED);
            pool.clock.runFor(2 * SECOND);
        }
    }

    @Test
    void aMistypedServerDoesNotSlipThroughWhileTheClientIsCutOff() {
        pool.network.isolate(party -> party == CLIENT);
        pool.clock.after(5 * SECOND, pool.network::heal);
        assertUnknownTo(client, attach("s22"));
    }

    @Test
    void membersThatAreSlowToAnswerAreNotAskedOverAndOver() {
        Volumes tool = Proposing.volumes(rpc, Contacts.among(roster::nodeIds, roster::node, null), 1);
        run(tool, Transaction.READ);
        pool.network.delay(SECOND / 10, SECOND / 10);
        long before = host.messagesSent();
        tool.submit("v0", Request.of(attach("s2"), 10 * SECOND), outcome -> {});
        pool.clock.runFor(SECOND / 5 - 1);
        assertThat(host.messagesSent() - before).isEqualTo(4);
    }

    @Test
    void aServerThatGossipHasNotBroughtYetIsAccepted() {
        run(client, Transaction.READ);
        List<Integer> stale = addServerUnheard("new");
        assertThat(stale).containsAnyElementsOf(members);
        // The first answer comes from a member whose roster lacks it.
        pool.network.cut(from -> from == CLIENT, to -> members.contains(to) && !stale.contains(to));
        assertThat(run(client, attach("new")).verdict()).isEqualTo(Verdict.OK);
    }

    @Test
    void aCreatorWithAStaleRosterLearnsOfANewServer() {
        int stale = addServerUnheard("new").get(0);
        var reader = new RosterReader(rpc, seeds);
        pool.await(done -> reader.fetchFrom(stale, done::accept));
        assertThat(reader.view().server("new")).isNull();
        pool.await(done -> reader.seekServers(List.of("s0", "new"), () -> done.accept(true)));
        assertThat(reader.view().server("new")).isNotNull();

        Node node = pool.at(stale).node();
        pool.network.heal();
        pool.await(done -> node.roster().servers().learn(List.of("new", "mistyped"), () -> done.accept(true)));
        assertThat(node.roster().view().missingServers(List.of("new", "mistyped")))
                .containsExactly("mistyped");
    }

    @Test
    void fourMembersAreAllThatAnAttachNeeds() {
        run(client, Transaction.READ);
        List<Integer> reached =
                members.stream().filter(node -> !seeds.contains(node)).limit(4).toList();
        pool.network.isolate(party -> party == CLIENT || reached.contains(party));
        assertThat(run(client, attach("s2")).verdict()).isEqualTo(Verdict.OK);
    }

    /** It may be mistyped, or have been added beyond the cut. */
    @Test
    void aServerThatNoNodeInReachKnowsIsNeitherAttachedNorRefused() {
        run(client, Transaction.READ);
        pool.change(new RosterChange().barServer("s2", true));
        pool.network.cut(from -> from == CLIENT, to -> !members.contains(to) || seeds.contains(to));
        Outcome outcome = pool.await(done -> client.submit("v0", Request.of(attach("s22"), 5 * SECOND), done));
        assertThat(outcome).isInstanceOf(Outcome.NotApplied.class);
        assertThat(run(client, attach("s2"))).isEqualTo(new Result(Verdict.BARRED, FIRST, List.of()));
    }

    @Test
    void aServerThatWasAddedBeyondACutIsNotRefused() {
        run(client, Transaction.READ);
        List<Integer> beyond = roster.nodeIds().stream()
                .filter(node -> !members.contains(node) && !seeds.contains(node))
                .skip(10)
                .limit(4)
                .toList();
        pool.network.isolate(party -> beyond.contains(party) || (party < 0 && party != CLIENT));
        var editor = new RosterEditor(pool.client, beyond, node -> {});
        var change = new RosterChange().addServer("new", new Site("z0", "r3"));
        assertThat(pool.<Boolean>await(done -> editor.apply(change, problem -> done.accept(problem == null))))
                .isTrue();

        Request attach = keyed(attach("new"));
        Volumes member = pool.at(members.get(0)).node().volumes();
        for (Volumes party : List.of(client, member)) {
            Outcome outcome = pool.await(done -> party.submit("v0", attach, done));
            assertThat(outcome).isNotInstanceOf(Outcome.Answered.class);
        }
        pool.network.heal();
        assertThat(run(client, attach).record()).isEqualTo(new VolumeRecord(2, "s0", "new"));
    }

    /** The operator's seeds are the last nodes. It reaches either them alone, or any four others too. */
    @Test
    @Medium
    void aServerThatWasAddedThroughTheLastNodesOfALargeClusterIsNotRefused() {
        var large = new Pool(1, 84, 7, 1, 1);
        Node member = large.at(large.members(0).get(0)).node();
        List<Integer> others = new ArrayList<>(member.roster().view().nodeIds());
        others.removeAll(large.members(0));
        int confirmed = 0;
        for (int from = 0; from + 8 <= others.size(); from += 23) {
            List<Integer> last = others.subList(others.size() - 4, others.size());
            List<Integer> more = others.subList(from, from + 4);
            String server = "new" + from;
            large.network.isolate(party -> last.contains(party) || more.contains(party) || party < 0);
            if (add(large, last, server)) {
                confirmed++;
                Outcome outcome = large.await(done -> member.volumes().submit("v0", keyed(attach(server)), done));
                assertThat(outcome).isNotInstanceOf(Outcome.Answered.class);
            }
            large.network.heal();
            large.clock.runFor(30 * SECOND);
        }
        assertThat(confirmed).as("the additions that were confirmed").isEqualTo(4);
    }

    @Test
    @Medium
    void fourLateNodesAloneConfirmNoServerThatIsThenRefused() {
        var large = new Pool(1, 84, 7, 1, 1);
        Node member = large.at(large.members(0).get(0)).node();
        List<Integer> beyond = member.roster().view().nodeIds().stream()
                .skip(72)
                .filter(node -> !large.members(0).contains(node))
                .limit(4)
                .toList();
        large.network.isolate(party -> beyond.contains(party) || party < 0);
        boolean confirmed = add(large, beyond, "new");
        Outcome outcome = large.await(done -> member.volumes().submit("v0", keyed(attach("new")), done));
        assertThat(confirmed && outcome instanceof Outcome.Answered)
                .as("confirmed, and then %s", outcome)
                .isFalse();
    }

    /** Beyond the cut are the three seeds, and one node that completes each introduction. */
    @Test
    @Medium
    void norDoNodesThatJoinedALargeClusterBeyondACut() {
        var large = new Pool(1, 84, 7, 1, 1);
        List<Integer> before = large.at(large.id(0)).node().roster().view().nodeIds();
        var beyond = new ArrayList<>(List.of(large.id(0), large.id(1), large.id(2), before.get(83)));
        int near = large.members(0).stream()
                .filter(node -> !beyond.contains(node))
                .findFirst()
                .orElseThrow();
        large.network.isolate(party -> beyond.contains(party) || !before.contains(party));
        for (int i = 0; i < 6; i++) {
            beyond.add(large.addNode());
        }
        large.clock.runFor(30 * SECOND);
        boolean confirmed = add(large, beyond, "new");
        Outcome outcome = large.await(done -> large.at(near).node().volumes().submit("v0", keyed(attach("new")), done));
        assertThat(confirmed).isTrue();
        assertThat(outcome).isNotInstanceOf(Outcome.Answered.class);
    }

    @Test
    void aServerIsSoughtOnANodeThatTheClientHasNotHeardOf() {
        List<Integer> ids = roster.nodeIds();
        var behind = new Volumes(rpc, Contacts.among(() -> ids, roster::node, null));
        var beyond = new ArrayList<>(ids.stream()
                .filter(node -> !members.contains(node))
                .skip(15)
                .limit(3)
                .toList());
        do {
            beyond.subList(3, beyond.size()).clear();
            beyond.add(pool.addNode());
            pool.clock.runFor(10 * SECOND);
        } while (roster.nodeIds().indexOf(beyond.get(3)) < ids.size() / 2);
        pool.network.isolate(party -> beyond.contains(party) || (party < 0 && party != CLIENT));
        assertThat(add(pool, beyond, "new")).isTrue();
        Outcome outcome = pool.await(done -> behind.submit("v0", keyed(attach("new")), done));
        assertThat(outcome).isNotInstanceOf(Outcome.Answered.class);
    }

    @Test
    void aCreatorDoesNotCallAServerUnknownThatWasAddedBeyondACut() {
        List<Integer> beyond = IntStream.range(20, 24).mapToObj(pool::id).toList();
        pool.network.isolate(party -> beyond.contains(party) || (party < 0 && party != CLIENT));
        assertThat(add(pool, beyond, "new")).isTrue();
        Node node = pool.at(pool.id(0)).node();
        pool.await(done -> node.roster().servers().learn(List.of("new"), () -> done.accept(true)));
        Creation creation = pool.await(
                done -> new Creator(node.rpc(), node.roster().view()).create(new NewVolume("late", "new", null), done));
        assertThat(creation.status()).isEqualTo(Creation.Status.FAILED);
        assertThat(creation.problem()).contains("no node in reach knows the storage server 'new'");
        pool.network.heal();
        List<String> names = List.of("new", "mistyped");
        var nearer = new RosterReader(rpc, beyond);
        pool.await(done -> nearer.fetchFrom(pool.id(0), done::accept));
        pool.await(done -> nearer.seekServers(names, () -> done.accept(true)));
        assertThat(nearer.view().missingServers(names)).containsExactly("mistyped");
    }

    private static boolean add(Pool to, List<Integer> through, String server) {
        var editor = new RosterEditor(to.client, through, node -> {});
        var change = new RosterChange().addServer(server, new Site("z0", "r3"));
        return to.<Boolean>await(done -> editor.apply(change, problem -> done.accept(problem == null)));
    }

    @Test
    void aPartyThatKnowsNoNodeYetEndsItsAttachUnsent() {
        var lost = new Volumes(rpc, Contacts.among(List::of, roster::node, null));
        Outcome outcome = pool.await(done -> lost.submit("v0", Request.of(attach("s2"), SECOND), done));
        assertThat(outcome).isInstanceOf(Outcome.NotApplied.class);
    }

    @Test
    void aPrimaryCannotAttachItsOwnStandIn() {
        assertUnknownTo(client, attach("barred:s0"));
    }

    @Test
    void aRetryOfAnAttachGetsItsFirstAnswerThoughItsServerWasRemoved() {
        Result first = run(client, keyed(attach("s2")));
        run(client, new Action.Promote("s0", 2));
        pool.change(new RosterChange().removeServer("s2"));

        assertThat(first.verdict()).isEqualTo(Verdict.OK);
        assertThat(run(client, keyed(attach("s2")))).isEqualTo(first);
        assertThat(run(client, new Action.Attach("s0", 3, "s2")).verdict()).isEqualTo(Verdict.BARRED);
    }

    @Test
    void aNodeThatHasTheServerAsksNobody() {
        run(client, attach("s2"));
        run(pool.at(pool.id(20)).node().volumes(), new Action.Attach("s0", 2, "s3"));
        assertThat(questions()).isZero();
    }

    @Test
    void theAttachAfterAFailoverGetsNoMistypedServerThoughAnotherPartyTookASlot() {
        run(client, new Action.Promote("s0", 1));
        run(pool.at(pool.id(20)).node().volumes(), keyed(new Action.Promote("s1", 1)));
        assertUnknownTo(client, new Action.Attach("s0", 2, "s22"));
    }

    @Test
    void aKeyedAttachAfterAFailoverIsGrantedAServerThatMostMembersHaveNotHeardOf() {
        assertThat(addServerUnheard("new")).filteredOn(members::contains).hasSizeGreaterThan(3);
        run(client, new Action.Promote("s0", 1));
        assertThat(run(client, keyed(new Action.Attach("s0", 2, "new"))).verdict())
                .isEqualTo(Verdict.OK);
    }

    @Test
    void theAttachAfterAFailoverGetsNoMistypedServerButIsGrantedANewOne() {
        run(client, new Action.Promote("s0", 1));
        assertUnknownTo(client, new Action.Attach("s0", 2, "s22"));

        run(client, new Action.Promote("s0", 2));
        assertThat(addServerUnheard("new")).filteredOn(members::contains).hasSizeGreaterThan(3);
        assertThat(run(client, new Action.Attach("s0", 3, "new")).record()).isEqualTo(new VolumeRecord(4, "s0", "new"));
    }

    @Test
    void aRefusalSettlesAnEarlierTryThatSomeMembersVotedFor() {
        var earlier = new Batch(List.of(new Command(1, 1, attach("s2"))));
        var accept = new Accept(pool.routes.get(0).cell(), 1, new Vote(new Ballot(1, 2), earlier), null);
        pool.ask(members.get(0), Consensus.ACCEPT, accept);
        pool.network.isolate(members.subList(0, 1)::contains);
        pool.change(new RosterChange().barServer("s2", true).stopRepair(true));
        assertThat(run(client, attach("s2")).verdict()).isEqualTo(Verdict.BARRED);

        pool.network.heal();
        members.subList(4, 7).forEach(pool::kill);
        assertThat(run(client, Transaction.READ).record()).isEqualTo(FIRST);
    }

    /** Saves it on four nodes, between which and the others nothing passes. Returns the others. */
    private List<Integer> addServerUnheard(String server) {
        pool.network.cut(from -> from >= 0, to -> to >= 0);
        var editor = new RosterEditor(pool.client, seeds, node -> {});
        var change = new RosterChange().addServer(server, new Site("z0", "r3"));
        assertThat(pool.<Boolean>await(done -> editor.apply(change, problem -> done.accept(problem == null))))
                .isTrue();
        var stale = new ArrayList<>(roster.nodeIds());
        stale.removeIf(node -> pool.at(node).node().roster().view().server(server) != null);
        return stale;
    }

    private void assertUnknownTo(Volumes party, Action attach) {

        Outcome outcome = pool.await(done -> party.submit("v0", Request.of(attach, 10 * SECOND), done));
        assertThat(outcome).isInstanceOf(Outcome.NotApplied.class);
        assertThat(outcome.reason()).isEqualTo(Outcome.Reason.NO_SUCH_SERVER);
        assertThat(run(party, Transaction.READ).record().epoch()).isEqualTo(attach.lastEpoch());
    }

    private long questions() {
        return roster.nodeIds().stream()
                .flatMap(node -> pool.at(node).node().requestCounts().stream())
                .filter(count -> count.method().equals("roster.find-server"))
                .mapToLong(RequestCount::received)
                .sum();
    }

    private static Request keyed(Action action) {
        return new Request(action, Priority.CLIENT, 10 * SECOND, new Request.Key(7, 7));
    }

    private static Action attach(String secondary) {
        return new Action.Attach("s0", 1, secondary);
    }

    private Result run(Volumes party, Action action) {
        return run(party, Request.of(action, 10 * SECOND));
    }

    private Result run(Volumes party, Request request) {
        Outcome outcome = pool.await(done -> party.submit("v0", request, done));
        assertThat(outcome).isInstanceOf(Outcome.Answered.class);
        return ((Outcome.Answered) outcome).result();
    }
}
