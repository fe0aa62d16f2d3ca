package dev.tidepool.witness;

import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Standing;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored form of what a node knows of its disk's past. The tick has a row of its own, as it changes often. */
final class Lineage {
    private static final long ROW = 10;
    private static final long TICK_ROW = 11;

    /** Older folders lack this row. */
    private static final long DOUBTS_ROW = 12;

    private static final long BOOT_ROW = 15;
    private static final int BRANCHES_KEPT = 16;

    long history;

    /** The store's incarnation at the last start. How the store judges it now says what has happened since. */
    int run;

    /** Newest first. The first one grants new seats. */
    List<Incarnation> incarnations = new ArrayList<>();

    /** The most that any other incarnation is trusted. Those are from before this row, and the store judges them. */
    Standing others = Standing.CURRENT;

    /** The last tick before the start that is yet to be proven, if there is one. */
    long endTick;

    /** Whether that start found the folder to be a copy. */
    boolean copied;

    /** Whether the node has yet to fetch its partners' votes since its last start with no mark. */
    boolean behind;

    /** A hash of the node's address at the last start. */
    long address;

    /**
     * Whether the first incarnation was begun by a start with no mark, and has yet to grant or refill a seat. It needs no ticks
     * so far, and ticks would make the real disk look old if this one is a copy.
     */
    boolean dormant;

    /** The latest boot of this node that it has drawn or heard of. */
    Boot lastBoot = Boot.NONE;

    /** Whether this log drew that boot, and has had its mark ever since. */
    boolean holdsBoot;

    /** Whether all seats that vote were last found to count in full. */
    boolean rejoined;

    List<Integer> witnesses = List.of();

    /** The branches that led to this log, newest first, each with its last tick. The running one is not among them. */
    List<Tick> past = new ArrayList<>();

    /** The last tick of the branches that are no longer listed. */
    long forgottenTick;

    long branch;
    long tick;

    /** One label of seats. */
    static final class Incarnation {
        final int id;
        Standing standing = Standing.CURRENT;

        /** What the standing becomes if the witnesses confirm {@link Lineage#endTick}. */
        Standing ifProven = Standing.CURRENT;

        /** Seats up to this serial are from before a start that may have lost unsynced promises. */
        int lastLossySerial;

        /** Whether its seats came here in a copy of the folder, which the standing vouch does not cover. */
        boolean copied;

        Incarnation(int id) {
            this.id = id;
        }
    }

    void beginBranch(long drawn) {
        if (tick > (past.isEmpty() ? forgottenTick : past.get(0).counter())) {
            past.add(0, latest());
        }
        if (past.size() > BRANCHES_KEPT) {
            forgottenTick = past.remove(BRANCHES_KEPT).counter();
        }
        branch = drawn;
    }

    Tick latest() {
        return new Tick(history, branch, tick);
    }

    /** Whether a tick shows that this log, or another copy of it, has gone on in a way that this one does not hold. */
    boolean lacks(Tick heard) {
        if (heard.isInBranchOf(latest())) {
            return heard.counter() > tick; // The process was resumed from a snapshot of its memory.
        }
        return heard.history() == history && heard.counter() > forgottenTick && !had(heard);
    }

    /** Whether this log made the tick before the running process began. */
    boolean had(Tick heard) {
        return past.stream()
                .anyMatch(end -> end.history() == heard.history()
                        && end.branch() == heard.branch()
                        && heard.counter() <= end.counter());
    }

    static @Nullable Lineage load(Store store) {
        byte[] row = store.get(Table.NODE, ROW);
        if (row == null) {
            return null;
        }
        Lineage lineage = new WireReader(row).whole(Lineage::read);
        byte[] tickRow = store.get(Table.NODE, TICK_ROW);
        if (tickRow != null) {
            lineage.tick = new WireReader(tickRow).varint();
        }
        byte[] doubtsRow = store.get(Table.NODE, DOUBTS_ROW);
        if (doubtsRow != null) {
            var in = new WireReader(doubtsRow);
            lineage.behind = in.bool();
            List<Integer> copies = in.list(WireReader::int32);
            lineage.incarnations.forEach(each -> each.copied = copies.contains(each.id));
        }
        byte[] bootRow = store.get(Table.NODE, BOOT_ROW);
        if (bootRow != null) {
            var in = new WireReader(bootRow);
            lineage.lastBoot = Boot.read(in);
            lineage.holdsBoot = in.bool();
            lineage.rejoined = in.bool();
        }
        return lineage;
    }

    private static Lineage read(WireReader in) {
        var lineage = new Lineage();
        lineage.history = in.int64();
        lineage.run = in.int32();
        lineage.incarnations = new ArrayList<>(in.list(each -> {
            var incarnation = new Incarnation(each.int32());
            incarnation.standing = each.oneOf(Standing.ALL);
            incarnation.ifProven = each.oneOf(Standing.ALL);
            incarnation.lastLossySerial = each.int32();
            return incarnation;
        }));
        lineage.others = in.oneOf(Standing.ALL);
        lineage.endTick = in.varint();
        lineage.copied = in.bool();
        lineage.witnesses = in.list(WireReader::int32);
        lineage.past = new ArrayList<>(in.list(Tick::read));
        lineage.forgottenTick = in.varint();
        lineage.branch = in.int64();
        lineage.address = in.int64();
        lineage.dormant = in.bool();
        return lineage;
    }

    void save(Store store) {
        var out = new WireWriter().int64(history).int32(run);
        out.list(
                incarnations,
                (each, incarnation) -> each.int32(incarnation.id)
                        .varint(Standing.ALL.indexOf(incarnation.standing))
                        .varint(Standing.ALL.indexOf(incarnation.ifProven))
                        .int32(incarnation.lastLossySerial));
        out.varint(Standing.ALL.indexOf(others)).varint(endTick).bool(copied).list(witnesses, WireWriter::int32);
        out.list(past).varint(forgottenTick).int64(branch).int64(address).bool(dormant);
        List<Integer> copies = incarnations.stream()
                .filter(each -> each.copied)
                .map(each -> each.id)
                .toList();
        store.put(
                Table.NODE,
                DOUBTS_ROW,
                new WireWriter().bool(behind).list(copies, WireWriter::int32).toArray());
        // Before the standings, so that no log has a reboot recorded and its earlier boot still held.
        if (!lastBoot.isNone()) {
            store.put(
                    Table.NODE,
                    BOOT_ROW,
                    new WireWriter()
                            .value(lastBoot)
                            .bool(holdsBoot)
                            .bool(rejoined)
                            .toArray());
        }
        store.put(Table.NODE, ROW, out.toArray());
    }

    /** The flag is part of the stored form, and means nothing. */
    void saveTick(Store store) {
        store.put(
                Table.NODE, TICK_ROW, new WireWriter().varint(tick).bool(false).toArray());
    }
}
