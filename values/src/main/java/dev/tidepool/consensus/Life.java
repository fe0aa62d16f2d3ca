package dev.tidepool.consensus;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * Says which process speaks for a seat. Each start raises one part, and the parts rank in the order given. No clock has
 * a say, since a disk that was taken for lost would return with the latest time. See journal/lives.md.
 *
 * @param fill the count of the {@link Fill} with which another disk took the seat over, or 0
 * @param holder that fill's incarnation, which tells two fills with one count apart
 * @param boot the count of the {@link Boot} that the disk drew after it last lost its mark, or 0
 * @param run counts the disk's starts. It ranks last, as a start with the mark counts in full at once, and so must never
 *     outrank a clone that has rejoined
 */
public record Life(int fill, int holder, long boot, long run) implements Comparable<Life>, Writable {
    /** That of a seat whose node has never restarted. */
    public static final Life FIRST = new Life(0, 0, 0, 0);

    private static final int HAS_FILL = 1;
    private static final int HAS_BOOT = 2;
    private static final int HAS_RUN = 4;

    public static Life of(Fill fill, long boot, long run) {
        return fill.isNone() && boot == 0 && run == 0 ? FIRST : new Life(fill.count(), fill.holder(), boot, run);
    }

    public static Life read(WireReader in) {
        int parts = in.upTo(HAS_FILL | HAS_BOOT | HAS_RUN);
        if (parts == 0) {
            return FIRST;
        }
        boolean filled = (parts & HAS_FILL) != 0;
        var life = new Life(
                filled ? in.upTo(Fill.MAX_COUNT) : 0,
                filled ? in.int32() : 0,
                (parts & HAS_BOOT) != 0 ? in.varint() : 0,
                (parts & HAS_RUN) != 0 ? in.varint() : 0);
        WireReader.require(life.parts() == parts && life.boot >= 0 && life.run >= 0, "no node has this life");
        return life;
    }

    /** Only the parts that were ever raised take room. */
    @Override
    public void write(WireWriter out) {
        out.varint(parts());
        if (fill != 0) {
            out.varint(fill).int32(holder);
        }
        if (boot != 0) {
            out.varint(boot);
        }
        if (run != 0) {
            out.varint(run);
        }
    }

    private int parts() {
        return (fill != 0 ? HAS_FILL : 0) | (boot != 0 ? HAS_BOOT : 0) | (run != 0 ? HAS_RUN : 0);
    }

    public boolean isAfter(Life other) {
        return compareTo(other) > 0;
    }

    public boolean differsOnlyInRun(Life other) {
        return fill == other.fill && holder == other.holder && boot == other.boot;
    }

    @Override
    public int compareTo(Life other) {
        if (fill != other.fill || holder != other.holder) {
            return fill != other.fill ? Integer.compare(fill, other.fill) : Integer.compare(holder, other.holder);
        }
        return boot != other.boot ? Long.compare(boot, other.boot) : Long.compare(run, other.run);
    }

    // A record's own goes through method handles, which only the optimizing compiler sees through.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Life that && compareTo(that) == 0;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(31 * (31 * (31L * fill + holder) + boot) + run);
    }
}
