package dev.tidepool.store;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The start-up comparison of a disk with its mark, and the log to go on with. */
record Inspection(DiskVerdict verdict, LogReader log, List<String> earlierFiles) {

    /** Changes nothing unless the data is void, in which case it is set aside and an empty log begun. */
    static Inspection of(Disk disk, Mark.@Nullable Level mark, long cluster, int node, RandomGenerator random) {
        List<String> names = disk.list();
        List<String> segments = names.stream().filter(Segments::isSegment).toList();
        boolean hasIdentity = names.contains(Identity.FILE);
        Identity identity = hasIdentity ? Identity.decode(disk.read(Identity.FILE, Identity.MOST_BYTES)) : null;
        DiskVerdict verdict = segments.isEmpty() ? DiskVerdict.EMPTY : DiskVerdict.DAMAGED;
        if (identity != null) {
            identity.requireOwner(cluster, node);
        }
        if (identity != null && !segments.isEmpty()) {
            List<LogPoint> sought = mark == null ? List.of() : List.of(mark.synced(), mark.exposed());
            var log = new LogReader(identity.logId(), new Tables(random), sought);
            log.read(disk, segments);
            verdict = judge(log, mark);
            if (verdict.keepsData()) {
                return new Inspection(verdict, log, names);
            }
        }
        // The identity goes first. Without it, whatever a crash leaves behind is void again.
        var voided = new ArrayList<String>(hasIdentity ? List.of(Identity.FILE) : List.of());
        voided.addAll(segments);
        if (!voided.isEmpty()) {
            disk.setAside(voided);
        }
        var fresh = new Identity(cluster, node, random.nextLong());
        disk.write(Identity.FILE, 0, fresh.encode());
        disk.syncNow();
        return new Inspection(verdict, new LogReader(fresh.logId(), new Tables(random), List.of()), names);
    }

    private static DiskVerdict judge(LogReader log, Mark.@Nullable Level mark) {
        int incarnation = Incarnations.in(log.tables()).current();
        if (log.damaged() || incarnation == 0) {
            return DiskVerdict.DAMAGED;
        }
        if (mark == null) {
            return DiskVerdict.NO_MARK;
        }
        if (!log.passed(mark.synced())) {
            return DiskVerdict.BEHIND_MARK;
        }
        if (incarnation != mark.incarnation() && incarnation != mark.predecessor()) {
            return DiskVerdict.OTHER_INCARNATION;
        }
        return incarnation == mark.incarnation() && log.passed(mark.exposed())
                ? DiskVerdict.WHOLE
                : DiskVerdict.SYNCED_ONLY;
    }
}
