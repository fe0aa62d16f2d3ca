package dev.tidepool.store;

import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Network;
import dev.tidepool.env.Scheduler;
import dev.tidepool.metrics.Histogram;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The {@link Store} over a {@link Disk} and a {@link Mark}. It belongs to its scheduler's thread. */
public final class LogStore implements Store {
    /** A node starts with two segments, so 300 nodes on one disk take 600 MiB. */
    public static final int DEFAULT_SEGMENT_BYTES = 1 << 20;

    /** Twice the largest message. It keeps a segment with one such row readable in one piece. */
    public static final int MOST_VALUE_BYTES = 2 * Network.MAX_MESSAGE_BYTES;

    /** Written once, when a log is begun. */
    public static final String IDENTITY_FILE = Identity.FILE;

    public static final String SEGMENT_PREFIX = "segment-";

    /** In the store's own table, from the first frame of a start in doubt until {@link #doubtIsSaved}. Its byte is 1 for a proof. */
    private static final long DOUBT_KEY = 3;

    private final Tables tables;
    private final DiskVerdict verdict;
    private final long logId;
    private final Doubt doubt;
    private final Segments segments;
    private final GroupCommit commits;
    private final Checkpointer checkpointer;
    private Incarnations incarnations;

    /**
     * What a store runs on.
     *
     * @param random must differ from one start to the next, as incarnations and stamps are drawn from it
     */
    public record Host(Disk disk, Mark mark, Scheduler scheduler, RandomGenerator random, int segmentBytes) {}

    /** Says what a folder shows of the log that was read from it. It may throw to refuse that log. */
    public interface Judge {
        Doubt judge(long logId, long endPosition);
    }

    /**
     * Recovers the tables, judges them, and syncs them before it returns. If that sync fails, as on a full disk, the store
     * has a {@link #fault} until it has succeeded.
     *
     * @throws DiskException if the disk cannot be read or given a first log, or is of another cluster or node or a newer version; in those last
     *     cases the disk and the mark are left as they were
     */
    public static LogStore open(Host host, long cluster, int node) {
        return open(host, cluster, node, () -> {}, (logId, end) -> Doubt.NONE);
    }

    /**
     * Opens a log that its folder may speak against.
     *
     * @param ifNotTheLast runs if the log is void or in doubt. It runs before any change, and may throw to refuse it
     */
    public static LogStore open(Host host, long cluster, int node, Runnable ifNotTheLast, Judge folder) {
        Mark.Level marked = host.mark.read();
        Inspection found = Inspection.of(host, marked, cluster, node, ifNotTheLast);
        LogReader log = found.log();
        Doubt shown = found.verdict().keepsData()
                ? folder.judge(log.logId(), log.end().position())
                : Doubt.NONE;
        // The mark is raised before any reply, so a log that agrees with it has lost nothing that was confirmed.
        boolean lostSyncs = shown == Doubt.LOST_SYNCS && !found.verdict().agreesWithMark();
        boolean inDoubt = shown != Doubt.NONE || found.verdict() == DiskVerdict.IN_DOUBT;
        Doubt doubt = lostSyncs ? Doubt.LOST_SYNCS : inDoubt ? Doubt.MAY_BE_OLD : Doubt.NONE;
        return new LogStore(host, marked, found, new Identity(cluster, node, log.logId()), doubt);
    }

    private LogStore(Host host, Mark.@Nullable Level marked, Inspection found, Identity identity, Doubt shown) {
        logId = identity.logId();
        LogReader recovered = found.log();
        verdict = found.verdict();
        tables = recovered.tables();
        segments = new Segments(host.disk, recovered.logId(), host.segmentBytes, tables, found.earlierFiles());
        recovered.files().forEach(segments::adopt);

        Incarnations before = Incarnations.in(tables);
        incarnations =
                verdict == DiskVerdict.WHOLE ? before : before.next(host.random, verdict == DiskVerdict.SYNCED_ONLY);
        var log = new LogWriter(host.disk, host.mark, segments, recovered, incarnations.current(), host.random);
        byte[] row = incarnations.encode();
        tables.change(Tables.OWN, Incarnations.KEY, row);
        log.append(Tables.OWN, Incarnations.KEY, row);
        if (Identity.in(tables) == null) {
            tables.change(Tables.OWN, Identity.KEY, identity.encode());
            log.append(Tables.OWN, Identity.KEY, identity.encode());
        }
        if (shown.compareTo(savedDoubt(tables)) > 0) {
            // This start wipes out the signs, and may be killed at any moment.
            byte[] isProof = {(byte) (shown == Doubt.LOST_SYNCS ? 1 : 0)};
            tables.change(Tables.OWN, DOUBT_KEY, isProof);
            log.append(Tables.OWN, DOUBT_KEY, isProof);
        }
        doubt = savedDoubt(tables);
        LogPoint start = log.seal();
        if (marked != null && verdict == DiskVerdict.SYNCED_ONLY) {
            // A crash from here on leaves either incarnation in the log, and the next start must know both as its own.
            host.mark.set(new Mark.Level(incarnations.current(), before.current(), marked.synced(), start));
        }
        log.begin();
        // Such files are a sign too, so they stay until the doubt is on the disk.
        List<String> badIdentity = found.badIdentity();
        if (badIdentity != null) {
            DiskException failure = log.failure();
            if (failure != null) {
                throw failure;
            }
            Inspection.begin(host.disk, badIdentity, identity);
        }
        if (!found.headless().isEmpty()) {
            DiskException failure = log.failure();
            if (failure != null && verdict == DiskVerdict.IN_DOUBT) {
                throw failure;
            }
            host.disk.setAside(found.headless());
        }

        commits = new GroupCommit(host.scheduler, log, host.segmentBytes);
        checkpointer = new Checkpointer(host.scheduler, tables, segments, log, commits);
        var spareMaker = new SpareMaker(host.scheduler, host.disk, segments, commits);
        Runnable housekeeping = () -> {
            checkpointer.wake();
            spareMaker.wake();
        };
        commits.afterEachCommit(housekeeping);
        host.scheduler.soon(housekeeping);
    }

    private static Doubt savedDoubt(Tables tables) {
        byte[] isProof = tables.rows(Tables.OWN).get(DOUBT_KEY);
        if (isProof == null) {
            return Doubt.NONE;
        }
        return isProof[0] == 0 ? Doubt.MAY_BE_OLD : Doubt.LOST_SYNCS;
    }

    /** Random, and the same in every copy of the log. */
    public long logId() {
        return logId;
    }

    /** What this start found. */
    public DiskVerdict verdict() {
        return verdict;
    }

    @Override
    public boolean mayBeOld() {
        return doubt != Doubt.NONE;
    }

    @Override
    public boolean hasLostSyncs() {
        return doubt == Doubt.LOST_SYNCS;
    }

    @Override
    public void doubtIsSaved() {
        change(Tables.OWN, DOUBT_KEY, null);
    }

    /** How long each sync of the log has taken, as the loop saw it. */
    public Histogram syncTimes() {
        return commits.syncTimes.copy();
    }

    /** Tells how much is free on the disk, so that no checkpoint begins that would fill it. */
    public void noteFreeBytes(long freeBytes) {
        checkpointer.noteFreeBytes(freeBytes);
    }

    /** The size of the spare segments. */
    public long spareBytes() {
        return (long) segments.spares() * segments.segmentBytes();
    }

    /** The size of the log's files, without the spares. */
    public long logBytes() {
        return segments.bytesInUse();
    }

    @Override
    public byte @Nullable [] get(Table table, long key) {
        return tables.rows(table.code()).get(key);
    }

    @Override
    public void prefetch(Table table, long[] keys, int count) {
        tables.rows(table.code()).prefetch(keys, count);
    }

    @Override
    public void put(Table table, long key, byte[] value) {
        Invariant.check(value.length <= MOST_VALUE_BYTES, "a row is too large for the log");
        change(table.code(), key, value);
    }

    @Override
    public void amend(Table table, long key, byte[] value) {
        byte[] old = get(table, key);
        byte[] patch = old == null || value.length > MOST_VALUE_BYTES ? null : Patch.between(old, value);
        if (old == null || patch == null) {
            put(table, key, value);
        } else {
            Invariant.check(Arrays.equals(Patch.apply(patch, old), value), "a patch gives another row");
            tables.change(table.code(), key, value);
            commits.change(table.code() | Tables.PATCH, key, patch);
        }
    }

    @Override
    public void remove(Table table, long key) {
        change(table.code(), key, null);
    }

    private void change(int table, long key, byte @Nullable [] value) {
        byte[] old = tables.change(table, key, value);
        if (old != null || value != null) {
            commits.change(table, key, value);
        }
    }

    @Override
    public int size(Table table) {
        return tables.rows(table.code()).size();
    }

    @Override
    public long heapBytes() {
        return tables.heapBytes();
    }

    @Override
    public long scan(Table table, long cursor, int count, Visitor visitor) {
        return tables.rows(table.code()).scan(cursor, count, visitor);
    }

    @Override
    public int placeOf(Table table, long key) {
        return tables.rows(table.code()).placeOf(key);
    }

    @Override
    public void visit(Table table, int fromPlace, long toPlace, Visitor visitor) {
        tables.rows(table.code()).visit(fromPlace, toPlace, visitor);
    }

    @Override
    public void expose() {
        commits.expose();
    }

    @Override
    public long position() {
        return commits.changedPosition();
    }

    @Override
    public boolean isDurable(long position) {
        return commits.isSynced(position);
    }

    @Override
    public void whenDurable(Runnable task) {
        commits.whenDurable(task);
    }

    @Override
    public long syncLagNs() {
        return commits.syncLagNs();
    }

    @Override
    public long backlogNs() {
        return commits.backlogNs();
    }

    @Override
    public @Nullable String fault() {
        return commits.fault();
    }

    @Override
    public int incarnation() {
        return incarnations.current();
    }

    @Override
    public Standing standing(int incarnation) {
        return incarnations.standing(incarnation);
    }

    @Override
    public void vouch() {
        incarnations = incarnations.vouched();
        change(Tables.OWN, Incarnations.KEY, incarnations.encode());
    }
}
