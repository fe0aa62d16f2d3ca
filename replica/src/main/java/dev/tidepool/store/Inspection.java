package dev.tidepool.store;

import dev.tidepool.consensus.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The start-up comparison of a disk with its mark, and the log to go on with.
 *
 * @param headless the segments whose headers cannot be read, which are yet to be set aside
 * @param badIdentity the identity file if it is damaged, none if it is missing, or null if it is sound
 */
record Inspection(
        DiskVerdict verdict,
        LogReader log,
        List<String> earlierFiles,
        List<String> headless,
        @Nullable List<String> badIdentity) {
    /** Data is set aside, and an empty log begun, only if it is shown to have lost something that was synced. */
    static Inspection of(LogStore.Host host, Mark.@Nullable Level mark, long cluster, int node, Runnable ifNotTheLast) {
        Disk disk = host.disk();
        RandomGenerator random = host.random();
        var files = new LogFiles(disk);
        Identity identity = files.identity();
        if (identity != null) {
            identity.requireOwner(cluster, node);
        }
        DiskVerdict verdict = files.segments.isEmpty() ? DiskVerdict.EMPTY : DiskVerdict.DAMAGED;
        Long logId = identity == null ? files.logIdInHeaders() : Long.valueOf(identity.logId());
        if (logId != null && !files.segments.isEmpty()) {
            List<LogPoint> sought = mark == null ? List.of() : List.of(mark.synced(), mark.exposed());
            var log = new LogReader(logId, new Tables(random), sought);
            log.read(files);
            verdict = judge(log, mark);
            if (verdict == DiskVerdict.IN_DOUBT) {
                ifNotTheLast.run();
            }
            if (verdict.keepsData()) {
                if (identity == null) {
                    requireOwner(log, verdict, files, cluster, node);
                }
                // With no mark to say where the log ends, what cannot be read may be its last syncs.
                boolean mayBeCutShort = verdict == DiskVerdict.NO_MARK && log.mayGoOn();
                return new Inspection(
                        mayBeCutShort ? DiskVerdict.IN_DOUBT : verdict,
                        log,
                        files.names,
                        files.headless(),
                        identity == null ? files.identityFile() : null);
            }
        }
        files.requireAnyReadable();
        ifNotTheLast.run();
        // The oldest go first, so that what a crash leaves behind lacks its beginning, and is void again.
        var voided = new ArrayList<>(files.oldestFirst());
        voided.addAll(files.identityFile());
        var fresh = new Identity(cluster, node, random.nextLong());
        begin(disk, voided, fresh);
        return new Inspection(
                verdict, new LogReader(fresh.logId(), new Tables(random), List.of()), files.names, List.of(), null);
    }

    static void begin(Disk disk, List<String> voided, Identity identity) {
        if (!voided.isEmpty()) {
            disk.setAside(voided);
        }
        disk.write(Identity.FILE, 0, identity.encode());
        disk.syncNow();
    }

    /** For a log whose identity file is missing or damaged. No row of a release before 0.6.0 names the cluster. */
    private static void requireOwner(LogReader log, DiskVerdict verdict, LogFiles files, long cluster, int node) {
        Identity own = Identity.in(log.tables());
        String operatorsWord = String.format("store.of-%016x-%s", cluster, node);
        if (own != null) {
            own.requireOwner(cluster, node);
        } else if (!verdict.agreesWithMark() && !files.names.contains(operatorsWord)) {
            throw new DiskException("the data folder has a whole log, but " + Identity.FILE + " is missing or damaged,"
                    + " and nothing else says whose log it is. If it is this node's, in this cluster, create an empty"
                    + " file named " + operatorsWord + " in the folder. Otherwise use another folder");
        }
    }

    private static DiskVerdict judge(LogReader log, Mark.@Nullable Level mark) {
        Incarnations incarnations = Incarnations.in(log.tables());
        int incarnation = incarnations.current();
        if (log.damaged() || incarnation == 0) {
            return DiskVerdict.DAMAGED;
        }
        if (mark == null) {
            return DiskVerdict.NO_MARK;
        }
        boolean marksThisRun = incarnation == mark.incarnation() || incarnation == mark.predecessor();
        boolean hasHadThatRun = marksThisRun || incarnations.standing(mark.incarnation()) != Standing.VOID;
        if (hasHadThatRun && log.base().position() > mark.synced().position()) {
            return DiskVerdict.NO_MARK; // It has gone on under another mark, and past a checkpoint.
        }
        if (!hasHadThatRun && log.end().isIn(log.logId()) && !mark.synced().isIn(log.logId())) {
            return DiskVerdict.NO_MARK; // The node has run on another log meanwhile, and cast no vote with these seats.
        }
        if (!log.passed(mark.synced())) {
            // The mark of another run may be that of a mistaken start on an old copy.
            return marksThisRun ? DiskVerdict.BEHIND_MARK : DiskVerdict.IN_DOUBT;
        }
        if (!marksThisRun) {
            return DiskVerdict.NO_MARK;
        }
        return incarnation == mark.incarnation() && log.passed(mark.exposed())
                ? DiskVerdict.WHOLE
                : DiskVerdict.SYNCED_ONLY;
    }
}
