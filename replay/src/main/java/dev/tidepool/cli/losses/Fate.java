package dev.tidepool.cli.losses;

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.losses.NodeTrace.Grant;
import dev.tidepool.cli.losses.NodeTrace.Row;
import dev.tidepool.consensus.Standing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One cell through a run: its seats, and the quorums in which repair could have mended it. Nodes are indexes. */
public final class Fate {
    private final Reach reach;
    private final Row[] rows;

    /** Of the seat that each node holds in the newest generation. A seat that is withheld keeps the one before. */
    private final Standing[] kept;

    private final boolean[] withheld;
    private Row newest;
    private boolean changed;
    private boolean viable;
    private boolean lostBySwap;
    private long reviewedGeneration;
    private int seats;
    private int proven;
    private int fewestSeats = Seat.PER_CELL;
    private long wholeAtMs;
    private long swappedAtMs;
    private Span worst = new Span(0, 0);
    private final Chance sinceWhole = new Chance();
    private final Chance sinceLoss = new Chance();

    record Span(long fromMs, long toMs) {}

    Fate(long cell, int nodes, Reach reach) {
        this.reach = reach;
        newest = Row.gone(cell);
        rows = new Row[nodes];
        kept = new Standing[nodes];
        withheld = new boolean[nodes];
        Arrays.fill(rows, newest);
        Arrays.fill(kept, Standing.VOID);
    }

    public long cell() {
        return newest.cell();
    }

    /** Whether it has no quorum, even if all nodes run and reach each other. */
    public boolean isLost() {
        return !hasQuorumAmong(node -> !withheld[node]);
    }

    public boolean isLostBySwap() {
        return lostBySwap;
    }

    /** The fewest that were ever left on disks. */
    public int fewestSeats() {
        return fewestSeats;
    }

    /** Its longest quorum since all its seats last counted in full. */
    public long quorumSinceWholeMs() {
        return sinceWhole.longestMs;
    }

    /** Its longest quorum since the last loss of slack that it survived. */
    public long quorumSinceLossMs() {
        return sinceLoss.longestMs;
    }

    /** From when it was last whole until it was at its weakest. */
    Span worst() {
        return worst;
    }

    void take(int node, Row row, long atMs) {
        rows[node] = row;
        changed = true;
        if (row.generation() > newest.generation()) {
            newest = row;
            swappedAtMs = atMs;
        }
    }

    /** One node's frame can show a swap before another's shows the seat that it gave for it. */
    boolean awaitsFramesAt(long atMs) {
        return atMs < swappedAtMs + Reach.AWAY_MS;
    }

    /** @param circles for each node that runs, the nodes that it can call */
    void review(long atMs, List<BitSet> circles) {
        int provenBefore = proven;
        boolean viableBefore = viable;
        if (changed) {
            recount();
        }
        boolean quorum = false;
        for (int i = 0; i < circles.size() && !quorum; i++) {
            BitSet circle = circles.get(i);
            quorum = hasQuorumAmong(node -> circle.get(node) && !withheld[node]);
        }
        // A cell that its own swap ended had a quorum for that, so it is no excuse that it was whole.
        boolean endedBySwap = !viable && newest.generation() > reviewedGeneration;
        reviewedGeneration = newest.generation();
        if (viableBefore || viable) {
            lostBySwap = endedBySwap;
        }
        if (provenBefore == Seat.PER_CELL) {
            wholeAtMs = atMs;
            sinceWhole.reset();
        }
        if (proven < provenBefore && (viable || provenBefore == Seat.PER_CELL)) {
            sinceLoss.reset();
        }
        sinceWhole.note(atMs, quorum);
        sinceLoss.note(atMs, quorum);
        if (seats < fewestSeats ? viableBefore : viableBefore && !viable) {
            worst = new Span(wholeAtMs, atMs);
        }
        fewestSeats = Math.min(fewestSeats, seats);
    }

    private void recount() {
        changed = false;
        seats = 0;
        proven = 0;
        for (int node = 0; node < rows.length; node++) {
            Grant grant = grantOf(node);
            Standing standing = grant == null ? Standing.VOID : worthOf(grant, rows[node], node);
            withheld[node] = standing == Standing.WITHHELD;
            kept[node] = withheld[node] ? kept[node] : standing;
            seats += kept[node].votes() ? 1 : 0;
            proven += kept[node].isProven() ? 1 : 0;
        }
        viable = hasQuorumAmong(node -> true);
    }

    /** A fill ends with its generation, whether or not its node has heard of the next. */
    private Standing worthOf(Grant grant, Row row, int node) {
        boolean ended = row.generation() < newest.generation()
                && row.fills().contains(reach.idOf(node))
                && row.seats().contains(grant.seat());
        return ended ? Standing.VOID : grant.standing();
    }

    private @Nullable Grant grantOf(int node) {
        for (Grant grant : rows[node].grants()) {
            if (newest.seats().contains(grant.seat())) {
                return grant;
            }
        }
        return null;
    }

    /** The rule of docs/disks.md. A suspect adds an answer and asks for one, so it helps only if all seven answer. */
    private boolean hasQuorumAmong(IntPredicate present) {
        int answers = 0;
        int inFull = 0;
        int unwitnessed = 0;
        for (int node = 0; node < kept.length; node++) {
            if (kept[node].votes() && present.test(node)) {
                answers++;
                inFull += kept[node].isProven() ? 1 : 0;
                unwitnessed += kept[node] == Standing.UNWITNESSED ? 1 : 0;
            }
        }
        return inFull >= Seat.MAJORITY || inFull + unwitnessed > Seat.MAJORITY || answers == Seat.PER_CELL;
    }

    /** Its seats just now, in a line. */
    String describe() {
        var line = new StringBuilder(sinceLoss.fromMs == null ? "NO QUORUM" : "quorum   ");
        line.append(" generation ").append(newest.generation()).append(':');
        for (int node = 0; node < rows.length; node++) {
            Grant grant = grantOf(node);
            if (grant != null) {
                Standing standing = worthOf(grant, rows[node], node);
                line.append(' ').append(reach.nameOf(node));
                line.append(
                        standing == Standing.CURRENT
                                ? ""
                                : "/" + standing.name().toLowerCase(Locale.ROOT));
                line.append(rows[node].fills().contains(reach.idOf(node)) ? "/refilled" : "");
                line.append(rows[node].generation() < newest.generation() ? "/behind" : "");
                line.append(reach.runs(node) ? "" : "/away");
            }
        }
        return line.toString();
    }

    /** The longest unbroken quorum since some moment. */
    private static final class Chance {
        private @Nullable Long fromMs;
        private long longestMs;

        void reset() {
            fromMs = null;
            longestMs = 0;
        }

        void note(long atMs, boolean quorum) {
            long from = fromMs == null ? atMs : fromMs;
            longestMs = Math.max(longestMs, atMs - from);
            fromMs = quorum ? from : null;
        }
    }
}
