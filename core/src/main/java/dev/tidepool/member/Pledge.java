package dev.tidepool.member;

import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Invariant;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A member's promise and vote in one slot.
 *
 * @param hearsay a partner's vote, which this member may have cast too and lost with an old disk
 */
public record Pledge(
        long slot,
        Ballot promised,
        @Nullable Vote vote,
        @Nullable Vote hearsay) implements Writable {
    public Pledge(long slot, Ballot promised, @Nullable Vote vote) {
        this(slot, promised, vote, null);
    }

    public static Pledge decode(byte[] row) {
        return new WireReader(row).whole(Pledge::read);
    }

    /** Reads to the end of the input. */
    public static Pledge read(WireReader in) {
        return new Pledge(in.varint(), Ballot.read(in), in.optional(Vote::read), in.hasMore() ? Vote.read(in) : null);
    }

    /**
     * The promise of a stored pledge for this slot, if its proposer still needs the next: it is urgent, or came after the
     * vote. It decodes no value.
     */
    static Ballot promiseToKeep(byte @Nullable [] row, long slot) {
        WireReader in = row == null ? null : new WireReader(row);
        if (in == null || in.varint() != slot) {
            return Ballot.NONE;
        }
        Ballot promised = Ballot.read(in);
        return promised.isUrgent() || (in.bool() && promised.outranks(Ballot.read(in))) ? promised : Ballot.NONE;
    }

    /** Whether it may have replaced or lost a vote, which some proposer has seen and may still finish. */
    public boolean mayHideVote() {
        return hearsay != null || votedIn().outranks(Ballot.TAKEOVER);
    }

    /** An overheard vote may be the only trace of one that this seat cast and lost. */
    public @Nullable Vote highestKnown() {
        return Vote.higher(vote, hearsay);
    }

    public boolean isBlank() {
        return promised.isNone() && highestKnown() == null;
    }

    Pledge promising(Ballot ballot) {
        return new Pledge(slot, ballot, vote, hearsay);
    }

    Pledge promisingAtLeast(Ballot floor) {
        return floor.outranks(promised) ? promising(floor) : this;
    }

    /** Only a process that was resumed from a snapshot of its memory, or a bug, gives one ballot two values. */
    boolean knowsAnotherValueIn(Vote asked) {
        return isRival(vote, asked) || isRival(hearsay, asked);
    }

    private static boolean isRival(@Nullable Vote known, Vote asked) {
        return known != null
                && known.ballot().equals(asked.ballot())
                && !known.value().equals(asked.value());
    }

    /**
     * For a seat that has rejoined or refilled. Its vote may have come after a higher promise that its disk had lost, and
     * would then complete a quorum behind the back of that promise's proposer.
     */
    Pledge withOutbidVoteAsHearsay() {
        return vote != null && promised.outranks(vote.ballot()) ? withVoteAsHearsay() : this;
    }

    Pledge withVoteAsHearsay() {
        return new Pledge(slot, promised, null, highestKnown());
    }

    boolean hasVoteIn(@Nullable Ballot ballot) {
        return vote != null && vote.ballot().equals(ballot);
    }

    /** With a partner's promise and vote, where they are higher. */
    Pledge overhearing(Pledge partner) {
        Vote theirs = partner.highestKnown();
        boolean news = theirs != null && theirs.ballot().outranks(votedIn());
        return new Pledge(
                slot,
                partner.promised.outranks(promised) ? partner.promised : promised,
                vote,
                news ? Vote.higher(hearsay, theirs) : hearsay);
    }

    /** The acceptor's rules, for each change within a slot. */
    void checkFollows(Pledge before) {
        Invariant.check(slot == before.slot, "a pledge is not for the open slot");
        Invariant.check(!before.promised.outranks(promised), "a promise fell");
        Invariant.check(
                !votedIn().equals(before.votedIn()) || Objects.equals(vote, before.vote), "a vote changed its value");
        Invariant.check(
                before.hearsay == null || !before.hearsay.ballot().outranks(knownIn()),
                "an overheard vote was forgotten");
        Invariant.check(!votedIn().outranks(promised), "a vote is above its promise");
        Invariant.check(!knownIn().outranks(promised), "a vote was overheard without its promise");
        Invariant.check(!before.votedIn().outranks(votedIn()), "a vote was taken back");
        Invariant.check(
                votedIn().equals(before.votedIn()) || !before.promised.outranks(votedIn()), "a vote broke a promise");
    }

    private Ballot knownIn() {
        Vote known = highestKnown();
        return known == null ? Ballot.NONE : known.ballot();
    }

    private Ballot votedIn() {
        return vote == null ? Ballot.NONE : vote.ballot();
    }

    @Override
    public void write(WireWriter out) {
        promised.write(out.varint(slot));
        out.optional(vote);
        if (hearsay != null) {
            out.value(hearsay);
        }
    }
}
