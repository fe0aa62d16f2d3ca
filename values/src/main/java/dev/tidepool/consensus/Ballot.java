package dev.tidepool.consensus;

import dev.tidepool.env.Invariant;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to decide a slot. It carries one value, since its random bits are drawn anew for each attempt.
 *
 * <p>Ballots below {@link #FIRST_DURABLE_ROUND} are <em>light</em>: they are promised without a sync. A reboot can lose
 * such a promise, so a seat from before the reboot acts for good as if it had promised {@link #TOP_LIGHT}. An
 * anchored cell syncs every promise, and needs no such floor.
 *
 * @param life of the anchor, if the ballot is {@linkplain #ofAnchor its own}
 */
public record Ballot(long round, long random, @Nullable Life life) implements Comparable<Ballot>, Writable {
    public static final long FIRST_DURABLE_ROUND = 1 << 20;

    public static final Ballot NONE = new Ballot(0, 0);

    /** The lowest ballot. It needs no first phase, because its only value is a constant. */
    public static final Ballot TAKEOVER = new Ballot(0, 2);

    /** Members veto it, because clients before 0.6.0 use it for an attach whose secondary they have not looked up. */
    public static final Ballot KEPT = new Ballot(1, 0);

    public static final Ballot TOP_LIGHT = new Ballot(FIRST_DURABLE_ROUND - 1, Long.MAX_VALUE - 1);

    /** Far enough from the end of the range that outbidding cannot overflow. */
    private static final long MAX_ROUND = 1L << 62;

    /** All are 0 in a ferried ballot. That leaves it 46 random bits, and an ordinary one rarely looks like it. */
    private static final long FERRIED_BITS = (1 << 17) - 1;

    /** In the place of the random bits of round 0: the anchor's life follows. */
    private static final int ANCHORS = 4;

    public Ballot(long round, long random) {
        this(round, random, null);
    }

    /**
     * The ballot in which this life of a cell's anchor needs no first phase. It is below every drawn ballot, and above those
     * of earlier lives. It carries one value in a slot, since a life logs its own vote before it asks for others.
     */
    public static Ballot ofAnchor(Life life) {
        return new Ballot(0, ANCHORS, life);
    }

    /** An urgent ballot is a promote's or an attach's. Other drivers give way to it. */
    public static Ballot draw(long round, boolean urgent, RandomGenerator random) {
        Invariant.check(round > 0, "a drawn ballot must outrank the takeover");
        return new Ballot(round, (random.nextLong(Long.MAX_VALUE - 1) & ~1L) | (urgent ? 1 : 0));
    }

    /** The next after an ordinary ballot. It has 40 new random bits, and is of the same round for millions of steps. */
    public Ballot drawJustAbove(RandomGenerator generator) {
        long step = 2 + 2 * generator.nextLong(1L << 40);
        return random < TOP_LIGHT.random - step ? new Ballot(round, random + step) : draw(round + 1, false, generator);
    }

    public static Ballot read(WireReader in) {
        long round = in.varint();
        long random = round == 0 ? in.int8() : in.int64();
        if (round == 0 && random == ANCHORS) {
            return ofAnchor(Life.read(in));
        }
        var ballot = new Ballot(round, random);
        boolean drawn = round > 0 && round < MAX_ROUND && ballot.random >= 0 && ballot.random <= TOP_LIGHT.random;
        WireReader.require(drawn || ballot.isNone() || ballot.equals(TAKEOVER), "no driver makes this ballot");
        return ballot;
    }

    @Override
    public void write(WireWriter out) {
        out.varint(round);
        if (round == 0) {
            out.int8((int) random);
        } else {
            out.int64(random);
        }
        if (life != null) {
            life.write(out);
        }
    }

    // A record's own goes through method handles, which only the optimizing compiler sees through.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Ballot that && compareTo(that) == 0;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(31 * round + random);
    }

    public boolean isNone() {
        return round == 0 && random == 0;
    }

    /** Whether it needs a first phase. */
    public boolean isDrawn() {
        return round > 0;
    }

    public boolean isAnchors() {
        return life != null;
    }

    public boolean isLight() {
        return round < FIRST_DURABLE_ROUND;
    }

    /** A light ballot's durable twin, which belongs to the same driver. */
    public Ballot lifted() {
        return isLight() ? new Ballot(round + FIRST_DURABLE_ROUND, random) : this;
    }

    public boolean isUrgent() {
        return (random & 1) == 1;
    }

    /** For a round that a caller carries. That caller can save such ballots up and show them at will, so nobody waits for one. */
    public Ballot ferried() {
        return new Ballot(round, random & ~FERRIED_BITS);
    }

    public boolean isFerried() {
        return random != 0 && (random & FERRIED_BITS) == 0;
    }

    public boolean outranks(Ballot other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Ballot other) {
        if (round != other.round) {
            return Long.compare(round, other.round);
        }
        return life != null && other.life != null ? life.compareTo(other.life) : Long.compare(random, other.random);
    }
}
