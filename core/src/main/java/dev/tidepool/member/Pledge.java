package dev.tidepool.member;

import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Invariant;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/** A member's promise and vote in one slot. */
public record Pledge(long slot, Ballot promised, @Nullable Vote vote) implements Writable {
    public static Pledge decode(byte[] row) {
        return new WireReader(row).whole(in -> new Pledge(in.varint(), Ballot.read(in), in.optional(Vote::read)));
    }

    /** The acceptor's rules, for each change within a slot. */
    void checkFollows(Pledge before) {
        Invariant.check(slot == before.slot, "a pledge is not for the open slot");
        Invariant.check(!before.promised.outranks(promised), "a promise fell");
        Invariant.check(!votedIn().outranks(promised), "a vote is above its promise");
        Invariant.check(!before.votedIn().outranks(votedIn()), "a vote was taken back");
        Invariant.check(
                votedIn().equals(before.votedIn()) || !before.promised.outranks(votedIn()), "a vote broke a promise");
    }

    private Ballot votedIn() {
        return vote == null ? Ballot.NONE : vote.ballot();
    }

    @Override
    public void write(WireWriter out) {
        out.varint(slot).value(promised).optional(vote, WireWriter::value);
    }
}
