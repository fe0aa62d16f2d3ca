package dev.tidepool.testing;

import dev.tidepool.env.Scheduler;
import dev.tidepool.store.Disk;
import dev.tidepool.store.DiskException;
import dev.tidepool.store.UnreadableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A disk and its page cache, which outlive processes. Each process gets its view from {@link #attach}, and ends when
 * its scheduler is killed. Kill it before calling {@link #losePower} or {@link #restore}.
 */
public final class SimDisk {
    private final RandomGenerator random;
    private final TreeMap<String, SimFile> files = new TreeMap<>();

    /** Files whose deletion a power cut may undo. */
    private final TreeMap<String, SimFile> deleted = new TreeMap<>();

    private final Map<String, Integer> unreadableFrom = new TreeMap<>();
    private Map<String, byte[]> setAside = Map.of();
    private LongSupplier syncNs = () -> Scheduler.MS;
    private long nsPerByte;
    private Runnable beforeEachStep = () -> {};
    private Fault fault = Fault.NONE;
    private long syncs;

    /** What is wrong with the disk, until it is set to {@code NONE}. */
    public enum Fault {
        NONE,
        /** Files cannot grow. */
        FULL,
        /** Writes stop part of the way. */
        WRITES_FAIL,
        /** Syncs fail, and what they covered stays readable but is never saved. */
        SYNCS_FAIL
    }

    public SimDisk(RandomGenerator random) {
        this.random = random;
    }

    public Disk attach(Scheduler process) {
        return new View(process);
    }

    public void setSyncNs(LongSupplier newSyncNs) {
        syncNs = newSyncNs;
    }

    /** A sync of the log then also takes as long as its bytes need. */
    public void setBytesPerSecond(long bytes) {
        nsPerByte = Scheduler.SECOND / bytes;
    }

    public void setFault(Fault newFault) {
        fault = newFault;
    }

    /** The hook runs before each change to the disk. It may throw, to stop the process just there. */
    public void beforeEachStep(Runnable hook) {
        beforeEachStep = hook;
    }

    /** Keeps none, some or all of the unsynced sectors, new names and deletions. */
    public void losePower() {
        double survival = random.nextInt(5) / 4.0;
        deleted.forEach((name, file) -> {
            if (random.nextBoolean()) {
                files.putIfAbsent(name, file);
            }
        });
        deleted.clear();
        files.values().removeIf(file -> !file.nameSaved && random.nextDouble() >= survival);
        files.values().forEach(file -> file.losePower(random, survival));
    }

    /** Drops from the page cache what failed syncs never saved. */
    public void evictAbandoned() {
        files.values().forEach(SimFile::evictAbandoned);
    }

    /** A copy of every file as a reader would see it now. */
    public SortedMap<String, byte[]> snapshot() {
        var copy = new TreeMap<String, byte[]>();
        files.forEach((name, file) -> copy.put(name, file.cached.clone()));
        return copy;
    }

    /** Replaces all files. An empty map wipes the disk. */
    public void restore(Map<String, byte[]> snapshot) {
        files.clear();
        deleted.clear();
        snapshot.forEach((name, bytes) -> files.put(name, SimFile.holding(bytes)));
    }

    /** Flips one bit of some file, which may or may not be in use. */
    public void corrupt() {
        List<SimFile> candidates =
                files.values().stream().filter(file -> file.saved.length > 0).toList();
        if (!candidates.isEmpty()) {
            SimFile file = candidates.get(random.nextInt(candidates.size()));
            int at = random.nextInt(file.saved.length);
            byte bit = (byte) (1 << random.nextInt(Byte.SIZE));
            file.saved[at] ^= bit;
            file.cached[at] ^= bit;
        }
    }

    /** The file's bytes from this offset on cannot be read. */
    public void makeUnreadable(String name, int offset) {
        unreadableFrom.put(name, offset);
    }

    public Map<String, byte[]> filesSetAside() {
        return setAside;
    }

    public long bytesUsed() {
        return files.values().stream().mapToLong(file -> file.cached.length).sum();
    }

    /** How many syncs of the log have begun. */
    public long syncs() {
        return syncs;
    }

    private final class View implements Disk {
        private final Scheduler process;
        private final ArrayDeque<Runnable> queued = new ArrayDeque<>();
        private long queuedBytes;
        private @Nullable DiskException writeFailure;
        private Map<SimFile, BitSet> dirty = new LinkedHashMap<>();

        View(Scheduler process) {
            this.process = process;
        }

        @Override
        public List<String> list() {
            return List.copyOf(files.keySet());
        }

        @Override
        public byte[] read(String name, int mostBytes) {
            byte[] cached = files.get(name).cached;
            byte[] bytes = Arrays.copyOf(cached, Math.min(mostBytes, cached.length));
            int bad = unreadableFrom.getOrDefault(name, bytes.length);
            if (bad < bytes.length) {
                Arrays.fill(bytes, bad, bytes.length, (byte) 0);
                throw new UnreadableException("cannot read " + name + ": Input/output error", bytes, bad);
            }
            return bytes;
        }

        @Override
        public void write(String name, int offset, byte[] bytes) {
            queuedBytes += bytes.length;
            queued.add(() -> write(name, offset, bytes, dirty));
        }

        @Override
        public void abandonWrites() {
            queued.clear();
            writeFailure = null;
        }

        private @Nullable DiskException writeQueued() {
            while (writeFailure == null && !queued.isEmpty()) {
                try {
                    queued.remove().run();
                } catch (DiskException failure) {
                    writeFailure = failure;
                }
            }
            return writeFailure;
        }

        private void write(String name, int offset, byte[] bytes, Map<SimFile, BitSet> touched) {
            beforeEachStep.run();
            SimFile file = files.computeIfAbsent(name, absent -> new SimFile());
            int length = switch (fault) {
                case FULL -> Math.max(0, Math.min(bytes.length, file.cached.length - offset));
                case WRITES_FAIL -> random.nextInt(bytes.length);
                case NONE, SYNCS_FAIL -> bytes.length;
            };
            touched.computeIfAbsent(file, absent -> new BitSet()).or(file.write(offset, bytes, length));
            if (length < bytes.length) {
                throw new DiskException("cannot write " + name + ": "
                        + (fault == Fault.FULL ? "No space left on device" : "Input/output error"));
            }
        }

        @Override
        public void sync(long position, Done done) {
            Supplier<@Nullable DiskException> finish = beginLogSync();
            process.after(syncNs.getAsLong() + queuedBytes * nsPerByte, () -> done.done(finish.get()));
            queuedBytes = 0;
        }

        @Override
        public void syncNow() {
            DiskException failure = beginLogSync().get();
            if (failure != null) {
                throw failure;
            }
        }

        private Supplier<@Nullable DiskException> beginLogSync() {
            DiskException failure = writeQueued();
            if (failure != null) {
                return () -> failure;
            }
            syncs++;
            Map<SimFile, BitSet> covered = dirty;
            dirty = new LinkedHashMap<>();
            return beginSync(covered);
        }

        private Supplier<@Nullable DiskException> beginSync(Map<SimFile, BitSet> covered) {
            var savings = new ArrayList<Runnable>();
            covered.forEach((file, sectors) -> savings.add(file.beginSaving(sectors)));
            return () -> {
                beforeEachStep.run();
                if (fault == Fault.SYNCS_FAIL) {
                    covered.forEach((file, sectors) -> file.abandoned.or(sectors));
                    return new DiskException("cannot sync the log: Input/output error");
                }
                savings.forEach(Runnable::run);
                if (covered.keySet().stream().anyMatch(file -> !file.nameSaved)) {
                    deleted.clear();
                }
                covered.keySet().forEach(file -> file.nameSaved = true);
                return null;
            };
        }

        @Override
        public void prewrite(String name, int offset, int length, Done done) {
            var touched = new LinkedHashMap<SimFile, BitSet>();
            try {
                write(name, offset, new byte[length], touched);
            } catch (DiskException failure) {
                process.after(0, () -> done.done(failure));
                return;
            }
            Supplier<@Nullable DiskException> finish = beginSync(touched);
            process.after(syncNs.getAsLong(), () -> done.done(finish.get()));
        }

        @Override
        public void delete(String name) {
            beforeEachStep.run();
            SimFile file = files.remove(name);
            if (file != null) {
                deleted.put(name, file);
            }
        }

        @Override
        public void setAside(List<String> names) {
            setAside = new TreeMap<>();
            deleted.clear();
            for (String name : names) {
                beforeEachStep.run();
                setAside.put(name, files.remove(name).cached);
            }
        }
    }
}
