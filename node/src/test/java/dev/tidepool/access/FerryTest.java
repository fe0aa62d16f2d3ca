package dev.tidepool.access;

import static dev.tidepool.access.Guarded.batchOf;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.legacy.OldMethods;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A reader that breaks the protocol carries the nodes' parcels, while no node reaches another. */
class FerryTest {
    private static final int ENVELOPE_BYTES = 11;
    private static final Action PUT = Transaction.put("s0", 1, Bytes.utf8("k"), Bytes.utf8("v"));

    private final Guarded cluster = Guarded.withOldCallers(1);
    private final List<Integer> members = cluster.members;
    private final Rpc rogue = cluster.reader().rpc;
    private final List<Parcel> seen = new ArrayList<>();
    private Consumer<Parcel> conduct = parcel -> {};
    private final Rpc.Listener<Parcel> listener = (node, parcel) -> {
        seen.add(parcel);
        conduct.accept(parcel);
    };
    private final Rpc.Exchange<Attestation.Request, Parcel> offers =
            rogue.open(OldMethods.FINISH, Priority.CLIENT, listener);
    private final Rpc.Exchange<Parcel, Parcel> deliveries = rogue.open(OldMethods.DELIVER, Priority.CLIENT, listener);

    FerryTest() {
        cluster.cutNodesFromEachOther();
    }

    @Test
    void anIdleCellGetsNoRound() {
        offerFor(5);
        assertThat(seen).isEmpty();
    }

    @Test
    void aNodeStopsOnceItsCarrierHasLeft() {
        leaveAVoteOpen();
        offerFor(1);
        cluster.pool.clock.runFor(12 * SECOND);
        assertThat(seen).isNotEmpty();
        seen.clear();
        cluster.pool.clock.runFor(5 * SECOND);
        assertThat(seen).isEmpty();
    }

    @Test
    void aParcelThatWasChangedOrIsForAnotherNodeIsIgnored() {
        leaveAVoteOpen();
        offerFor(1);
        Parcel p = seen.get(0);
        byte[] other = p.message().toArray();
        other[other.length - 1] ^= 1;
        int stranger =
                members.stream().filter(node -> node != p.to()).findFirst().orElseThrow();
        deliveries.send(List.of(stranger), p);
        deliver(new Parcel(p.cell(), p.slot(), p.from(), stranger, false, p.sentNs(), p.message(), p.seal()));
        deliver(new Parcel(p.cell(), p.slot() + 1, p.from(), p.to(), false, p.sentNs(), p.message(), p.seal()));
        deliver(new Parcel(p.cell(), p.slot(), p.from(), p.to(), false, p.sentNs(), Bytes.wrap(other), p.seal()));
        cluster.pool.clock.runFor(SECOND);
        assertThat(seen).noneMatch(Parcel::isReply);

        deliver(p);
        cluster.pool.clock.runFor(SECOND);
        assertThat(seen).anyMatch(Parcel::isReply);
    }

    @Test
    void repliesThatWereKeptForLongDoNotCount() {
        leaveAVoteOpen();
        List<String> before = cluster.stored(cluster.cell);
        conduct = parcel -> cluster.pool.clock.after(parcel.isReply() ? 11 * SECOND : 0, () -> deliver(parcel));
        offerFor(110);
        assertThat(seen).anyMatch(Parcel::isReply);
        assertThat(cluster.stored(cluster.cell)).isEqualTo(before);
    }

    @Test
    void parcelsAreWorthNothingInALaterSlot() {
        List<Parcel> hoard = hoardBallots(20);
        cluster.server("s0").answer(PUT);
        cluster.pool.clock.runFor(SECOND);
        List<String> before = cluster.stored(cluster.cell);
        hoard.forEach(this::deliver);
        cluster.pool.clock.runFor(SECOND);
        assertThat(cluster.stored(cluster.cell)).isEqualTo(before);
    }

    @Test
    void hoardedBallotsHoldOffNoPromote() {
        assertThat(besideHoardedBallots("s1", new Action.Promote("s1", 1))).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void norAWriter() {
        assertThat(besideHoardedBallots("s0", PUT)).isInstanceOf(Outcome.Answered.class);
    }

    /** The hoard's ballots are shown one after another, each higher than the last, for as long as the server waits. */
    private Outcome besideHoardedBallots(String name, Action action) {
        List<Parcel> hoard = hoardBallots(250);
        long waitNs = 1_000 * MS; // A leader first waits for the cut to show.
        for (int i = 0; i < hoard.size(); i++) {
            Parcel parcel = hoard.get(i);
            cluster.pool.clock.after(i * waitNs / hoard.size(), () -> deliver(parcel));
        }
        Guarded.Party server = cluster.server(name);
        server.reachOnly(members.subList(1, 7));
        return server.run("v0", Request.of(action, waitNs));
    }

    /** Keeps the nodes in a duel among four members, who get a second phase only too late. The others' first phases are kept. */
    private List<Parcel> hoardBallots(int seconds) {
        leaveAVoteOpen();
        var hoard = new ArrayList<Parcel>();
        conduct = parcel -> {
            boolean isPrepare = parcel.message().toArray()[0] == Consensus.PREPARE.code();
            if (parcel.isReply() || (members.indexOf(parcel.to()) < 4 && (isPrepare || isOutbid(parcel)))) {
                deliver(parcel);
            } else if (isPrepare) {
                hoard.add(parcel);
            }
        };
        offerFor(seconds);
        conduct = parcel -> {};
        assertThat(cluster.pool.newest(cluster.cell).slot()).isZero();
        assertThat(promiseOf(members.get(0)).round()).as("the duel went on").isGreaterThan(5_000);
        return hoard;
    }

    private boolean isOutbid(Parcel accept) {
        var in = accept.message().reader();
        in.skip(ENVELOPE_BYTES);
        return promiseOf(accept.to()).outranks(Accept.read(in).vote().ballot());
    }

    private Ballot promiseOf(int node) {
        return cluster.pool.at(node).node().replicas().pledge(cluster.first).promised();
    }

    private void offerFor(int seconds) {
        for (int i = 0; i < seconds; i++) {
            offers.send(members.subList(0, 3), new Attestation.Request(cluster.cell));
            cluster.pool.clock.runFor(SECOND);
        }
    }

    private void deliver(Parcel parcel) {
        deliveries.send(List.of(parcel.to()), parcel);
    }

    private void leaveAVoteOpen() {
        var vote = new Vote(new Ballot(5, 2), batchOf(PUT));
        cluster.plant(members.subList(0, 3), Consensus.ACCEPT, new Accept(cluster.cell, 1, vote, null));
        cluster.plant(members, Consensus.PREPARE, new Prepare(cluster.cell, 0, new Ballot(9, 2), 1, null, null));
    }
}
