package dev.tidepool.member;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.SwapLives;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Origin;
import dev.tidepool.member.Answer.When;
import dev.tidepool.store.Store;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Promises and votes: the acceptor of Paxos, for all of a node's cells. A node has only one. */
public final class Acceptor {
    /** Answers that may wait for the disk, at some 500 bytes each. Past it the node is of no use to a quorum anyway. */
    private static final int MAX_AWAITING_SYNC = 16_384;

    private static final int MAX_AWAITING_SYNC_FOR_FAILOVER = 65_536;

    private static final long BACKLOG_FOR_PROMISES_NS = 250_000_000;

    private static final int VOTE_BUCKETS = 4_096;

    private final Store store;
    private final Rows replicas;

    /** Where the log holds the latest vote of any cell in each bucket. Sharing one can only delay an answer. */
    private final long[] votePositions = new long[VOTE_BUCKETS];

    private final OldBallots old;
    private int awaitingSync;

    /** What is remembered of the ballots in cells that are not anchored, since callers of 0.8.0 use them too. */
    public interface OldBallots {
        OldBallots NONE = new OldBallots() {};

        default void promiseRose(long cell, Ballot ballot, Standing standing, boolean forKeyHolder) {}

        /** Whether no caller with a credential can have used this promise. */
        default boolean isOfKeyHolder(long cell, Ballot promised, Standing standing) {
            return true;
        }

        /** The request with this ballot has made the member vote for the takeover that ends the epoch. */
        default void tookOver(long cell, long epoch, long slot, Ballot ballot) {}
    }

    public Acceptor(Store store, Rows replicas) {
        this(store, replicas, OldBallots.NONE);
    }

    public Acceptor(Store store, Rows replicas, OldBallots old) {
        this.old = old;
        this.store = store;
        this.replicas = replicas;
    }

    public Answer prepare(Prepare prepare, boolean forFailover) {
        return prepare(prepare, forFailover, null);
    }

    Answer prepare(Prepare prepare, boolean forFailover, @Nullable Origin asker) {
        return prepare(prepare, forFailover, asker, asker != null && asker.claims() != null);
    }

    private Answer prepare(Prepare prepare, boolean forFailover, @Nullable Origin asker, boolean underCredential) {
        try {
            return replicas.isQuarantined(prepare.cell())
                    ? Answer.QUARANTINED
                    : promise(prepare, forFailover, asker, underCredential);
        } catch (RuntimeException | AssertionError fault) {
            replicas.quarantine(prepare.cell(), fault);
            return Answer.QUARANTINED;
        }
    }

    public Answer accept(Accept accept, boolean forFailover) {
        return accept(accept, forFailover, null);
    }

    Answer accept(Accept accept, boolean forFailover, @Nullable Origin asker) {
        try {
            return replicas.isQuarantined(accept.cell()) ? Answer.QUARANTINED : vote(accept, forFailover, asker);
        } catch (RuntimeException | AssertionError fault) {
            replicas.quarantine(accept.cell(), fault);
            return Answer.QUARANTINED;
        }
    }

    /** For a promise that no key holder may take for its own. */
    public Answer prepareUnderCredential(Prepare prepare, boolean forFailover) {
        return prepare(prepare, forFailover, null, true);
    }

    /** Whether the cell's promise and vote would outlast a power cut, if they were meant to. */
    public boolean isSynced(long cell) {
        return store.isDurable(votePositions[bucket(cell)]);
    }

    public void learn(Decision decision) {
        try {
            replicas.apply(decision);
        } catch (RuntimeException | AssertionError fault) {
            replicas.quarantine(decision.cell(), fault);
        }
    }

    private Answer promise(Prepare prepare, boolean forFailover, @Nullable Origin asker, boolean underCredential) {
        long cell = prepare.cell();
        ReplicaRow row = replicas.row(cell, prepare.carried(), forFailover);
        if (row == null) {
            return Answer.NO_SUCH_CELL;
        }
        Member member = member(cell, row, prepare.knownSlot(), prepare.recordOnly(), forFailover);
        if (member == null) {
            return Answer.withoutSeat(row.slot(), news(row, prepare.knownSlot()));
        }
        if (row.isAnchored()) {
            return promiseIfAnchored(prepare, member, row, underCredential);
        }
        boolean claimedBySecondary = prepare.claimant() != null
                && prepare.claimant().equals(row.secondary())
                && !replicas.bars().refusesTakeover(prepare.claimant());
        Pledge pledge = member.pledge();
        Ballot ballot = prepare.ballot();
        if (prepare.recordOnly() && !ballot.isNone() && member.standing() != Standing.CURRENT) {
            ballot = ballot.lifted(); // It can promise no light ballot, and saying only that would cost a round.
        }
        if (!underCredential && mayHaveAnotherValue(prepare, member)) {
            ballot = new Ballot(pledge.promised().round() + 1, 0); // The proposer is outbid, and draws another.
        }
        if (ballot.isNone() || row.epoch() > prepare.lastEpoch() || member.forbids(ballot)) {
            return show(member, pledge);
        }
        if (ballot.outranks(pledge.promised()) && !isDiskSlow(member)) {
            old.promiseRose(cell, ballot, member.standing(), !underCredential);
        }
        // No quorum has judged the credential yet, and one vote can be completed by others.
        if (claimedBySecondary
                && row.epoch() == prepare.lastEpoch()
                && !member.forbids(Ballot.TAKEOVER)
                && !(underCredential && replicas.bars().mayLackNewsIn(cell))) {
            // A reader may have repeated another promote's vote here, which raises no promise.
            boolean isCause = pledge.highestKnown() == null;
            if (isCause && !isDiskSlow(member)) {
                old.tookOver(cell, row.epoch(), pledge.slot(), prepare.ballot());
            }
            if (pledge.vote() == null && !isDiskSlow(member)) {
                replicas.noteVote(row, Batch.TAKEOVER, List.of(), asker);
            }
            return sync(
                    member, new Pledge(pledge.slot(), ballot, Vote.TAKEOVER), true, isCause && prepare.recordOnly());
        }
        Pledge promise = pledge.promising(ballot);
        if (!ballot.isLight()) {
            return sync(member, promise, true, false);
        }
        replicas.put(cell, pledge, promise);
        replicas.expose();
        return show(member, promise);
    }

    /** There is no takeover, a credential gets no ballot, and every promise is synced. */
    private Answer promiseIfAnchored(Prepare prepare, Member member, ReplicaRow row, boolean underCredential) {
        Ballot ballot = prepare.ballot();
        if (underCredential || !ballot.isDrawn() || row.epoch() > prepare.lastEpoch() || member.forbids(ballot)) {
            return show(member, member.pledge());
        }
        return sync(member, member.pledge().promising(ballot), true, false);
    }

    /** Whether a key holder would take the promise for its own, though a credential may have used the ballot here. */
    private boolean mayHaveAnotherValue(Prepare prepare, Member member) {
        Ballot promised = member.pledge().promised();
        Vote vote = member.pledge().vote();
        return !prepare.ballot().isNone()
                && (promised.equals(prepare.ballot())
                        || promised.equals(prepare.ballot().lifted()))
                && (vote == null || !vote.ballot().equals(promised))
                && !old.isOfKeyHolder(member.cell(), promised, member.standing());
    }

    private Answer vote(Accept accept, boolean forFailover, @Nullable Origin asker) {
        ReplicaRow row = replicas.row(accept.cell(), accept.carried(), forFailover);
        if (row == null) {
            return Answer.NO_SUCH_CELL;
        }
        Member member = member(accept.cell(), row, accept.slot() - 1, false, forFailover);
        if (member == null) {
            return Answer.withoutSeat(row.slot(), news(row, accept.slot() - 1));
        }
        Vote vote = accept.vote();
        Pledge pledge = member.pledge();
        boolean repeated = pledge.vote() != null && pledge.vote().ballot().equals(vote.ballot());
        if (pledge.slot() == accept.slot() && row.isAnchored() && pledge.knowsAnotherValueIn(vote)) {
            replicas.raiseAlarm(accept.cell(), "was asked for a second value in one ballot, and refused it");
            return Answer.QUARANTINED;
        }
        if (pledge.slot() != accept.slot() || repeated) {
            return show(member, withoutValue(pledge));
        }
        if (member.forbids(vote.ballot())) {
            return show(member, withoutValue(row.isAnchored() ? pledge.promisingAtLeast(member.floor()) : pledge));
        }
        if (omitsLives(vote, row, member.boots())) {
            return show(member, withoutValue(pledge)); // The proposer's next ballot will hear of them.
        }
        if (vote.ballot().isAnchors() && !row.isAnchored()) {
            return Answer.VETOED;
        }
        if (vote.ballot().equals(Ballot.KEPT) || replicas.fills().vetoes(vote.value(), row, pledge)) {
            return Answer.VETOED;
        }
        if (replicas.bars().vetoes(vote, row)) {
            return replicas.bars().isUnsureOf(accept.cell(), vote.value()) ? Answer.DEFERRED : Answer.VETOED;
        }
        if (replicas.bars().defers(row, vote.value(), member.boots())) {
            return Answer.DEFERRED;
        }
        if (!replicas.hasRoomForVote(vote.value(), row, forFailover)) {
            return Answer.NO_ROOM;
        }
        if (!isDiskSlow(member)) {
            replicas.noteVote(row, vote.value(), accept.askers(), asker);
        }
        return sync(member, new Pledge(pledge.slot(), vote.ballot(), vote), false, false);
    }

    /** A failover's vote waits behind all that is logged before it. So past some backlog, no other write may begin. */
    public boolean isTooFarBehindForNewWrites() {
        return diskBacklogNs() > BACKLOG_FOR_PROMISES_NS;
    }

    /** Writes that have begun may end in doubt if they are refused, so they have more room. */
    public boolean isTooFarBehindForVotes() {
        return diskBacklogNs() > 2 * BACKLOG_FOR_PROMISES_NS;
    }

    long diskBacklogNs() {
        return store.backlogNs();
    }

    /** Runs the task once every answer so far may be shown. */
    public void afterSync(Runnable task) {
        awaitingSync++;
        store.whenDurable(() -> {
            awaitingSync--;
            task.run();
        });
    }

    /** Null if the node has no seat that it may vote with. */
    private @Nullable Member member(long cell, ReplicaRow row, long knownSlot, boolean brief, boolean forFailover) {
        Seat seat = row.seat();
        Standing standing = replicas.standing(row);
        if (seat == null || !standing.votes() || replicas.sitsOut(cell)) {
            return null;
        }
        ReplicaRow news = news(row, knownSlot);
        Pledge pledge = replicas.pledge(cell, row.slot() + 1);
        Invariant.check(pledge.slot() == row.slot() + 1, "a member answers with the pledge of another slot");
        Boots boots = replicas.bootsIn(row);
        Vote vote = pledge.vote();
        return new Member(
                cell,
                brief && news != null ? news.inBrief() : news,
                seat,
                standing,
                boots,
                pledge,
                vote != null && omitsLives(vote, row, boots) ? vote.ballot() : null,
                floorOf(row, standing),
                forFailover);
    }

    /**
     * What a seat has promised in every slot, without writing it down. To know a life of the anchor is to have promised
     * that life's ballot. Without an anchor, a seat from before a reboot may have lost any light promise, so it keeps them all.
     */
    private Ballot floorOf(ReplicaRow row, Standing standing) {
        if (row.isAnchored()) {
            return Ballot.ofAnchor(replicas.lives().latest(row, row.anchor()));
        }
        return standing == Standing.CURRENT ? Ballot.NONE : Ballot.TOP_LIGHT;
    }

    /** To know a life is also to have promised that no swap will omit it. */
    private static boolean omitsLives(Vote vote, ReplicaRow row, Boots known) {
        Action.Reseat swap =
                known.isEmpty() || !row.isAnchored() ? null : vote.value().swapAfter(row.generation());
        return swap != null && SwapLives.omits(swap, row.seats(), known);
    }

    private static @Nullable ReplicaRow news(ReplicaRow row, long knownSlot) {
        return row.slot() > knownSlot ? row : null;
    }

    private Answer sync(Member member, Pledge pledge, boolean withValue, boolean castTakeover) {
        if (isDiskSlow(member)) {
            return Answer.SLOW_DISK;
        }
        Invariant.check(member.standing().votes(), "a seat that is void or withheld promises or votes");
        Invariant.check(
                !member.floor().outranks(pledge.promised()), "a promise is below what the seat keeps in every slot");
        Vote vote = pledge.vote();
        Invariant.check(
                vote == null
                        || member.pledge().hasVoteIn(vote.ballot())
                        || !member.floor().outranks(vote.ballot()),
                "a vote is below what the seat keeps in every slot");
        replicas.put(member.cell(), member.pledge(), pledge);
        votePositions[bucket(member)] = store.position();
        return member.answer(When.AFTER_SYNC, withValue ? pledge : withoutValue(pledge), castTakeover);
    }

    /** Four answers that show one vote make it a decision, so a vote that a crash could erase is never shown. */
    private Answer show(Member member, Pledge pledge) {
        if (pledge.vote() == null || store.isDurable(votePositions[bucket(member)])) {
            return member.answer(When.NOW, pledge, false);
        }
        return isDiskSlow(member) ? Answer.SLOW_DISK : member.answer(When.AFTER_SYNC, pledge, false);
    }

    private static int bucket(Member member) {
        return bucket(member.cell());
    }

    private static int bucket(long cell) {
        return Long.hashCode(cell) & (VOTE_BUCKETS - 1);
    }

    private boolean isDiskSlow(Member member) {
        return isDiskSlow(member.forFailover());
    }

    public boolean isDiskSlow(boolean forFailover) {
        return awaitingSync >= (forFailover ? MAX_AWAITING_SYNC_FOR_FAILOVER : MAX_AWAITING_SYNC);
    }

    private static Pledge withoutValue(Pledge pledge) {
        Vote vote = pledge.vote();
        return vote == null
                ? pledge
                : new Pledge(pledge.slot(), pledge.promised(), new Vote(vote.ballot(), Batch.EMPTY));
    }

    /**
     * This node in one cell, as one request finds it.
     *
     * @param overruled the ballot of its vote, if that is for a swap which omits a life that it has since learned of
     */
    private record Member(
            long cell,
            @Nullable Writable news,
            Seat seat,
            Standing standing,
            Boots boots,
            Pledge pledge,
            @Nullable Ballot overruled,
            Ballot floor,
            boolean forFailover) {
        boolean forbids(Ballot ballot) {
            return pledge.promised().outranks(ballot) || floor.outranks(ballot);
        }

        Answer answer(When when, Pledge held, boolean castTakeover) {
            // Every member keeps the anchor's floor, so it is news only beside a vote. A refill would store it.
            Pledge floored = floor.isAnchors() && held.vote() == null ? held : held.promisingAtLeast(floor);
            Pledge outbid = floor.isAnchors() ? floored : held;
            Pledge shown = held;
            if (boots.hasChangedHands(seat)) {
                shown = held.hasVoteIn(overruled) ? held.withVoteAsHearsay() : outbid.withOutbidVoteAsHearsay();
            }
            Invariant.check(!pledge.promised().outranks(floored.promised()), "an answer hides a promise");
            Invariant.check(pledge.highestKnown() == null || shown.highestKnown() != null, "an answer hides a vote");
            var fields = new AcceptorState(
                    pledge.slot() - 1,
                    null,
                    seat,
                    !standing.isProven(),
                    floored.promised(),
                    shown.vote(),
                    standing == Standing.UNWITNESSED,
                    shown.hearsay(),
                    castTakeover,
                    boots);
            return new Answer(when, fields, news);
        }
    }
}
