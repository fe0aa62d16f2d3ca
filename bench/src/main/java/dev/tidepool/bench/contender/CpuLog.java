package dev.tidepool.bench.contender;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The CPU that a replay and its nodes use as time passes. It is read from outside, so it suits any release. */
final class CpuLog {
    private static final int SAMPLE_EVERY_MS = 25;
    private static final long US_PER_TICK = 10_000;

    /** Of utime, counted from the field after the command's name in {@code /proc/PID/stat}; stime follows it. */
    private static final int UTIME_FIELD = 11;

    /** Of OutDatagrams in {@code /proc/net/snmp}. */
    private static final int SENT_FIELD = 4;

    /** Running totals, or the difference of two. */
    record Usage(long atUs, long nodesUs, long clientsUs, long datagrams) {
        Usage minus(Usage earlier) {
            return new Usage(
                    atUs - earlier.atUs,
                    nodesUs - earlier.nodesUs,
                    clientsUs - earlier.clientsUs,
                    datagrams - earlier.datagrams);
        }
    }

    private final List<Usage> samples = new ArrayList<>();

    /** Samples from now until the replay or one of its nodes ends. */
    void follow(ProcessHandle replay) throws InterruptedException {
        List<ProcessHandle> nodes = replay.descendants().toList();
        long startNs = System.nanoTime();
        try {
            while (replay.isAlive()) {
                samples.add(new Usage(
                        (System.nanoTime() - startNs) / 1000,
                        nodes.stream().mapToLong(CpuLog::cpuUs).sum(),
                        cpuUs(replay),
                        datagramsSent()));
                Thread.sleep(SAMPLE_EVERY_MS);
            }
        } catch (UncheckedIOException processEnded) {
            // The replay stops its nodes when it is done.
        }
    }

    /** The stretch of at least this length in which the most datagrams were sent. */
    Usage busiest(long lengthUs) {
        var busiest = new Usage(0, 0, 0, 0);
        int to = 0;
        for (Usage from : samples) {
            while (to < samples.size() - 1 && samples.get(to).atUs - from.atUs < lengthUs) {
                to++;
            }
            Usage used = samples.get(to).minus(from);
            if (used.datagrams > busiest.datagrams) {
                busiest = used;
            }
        }
        return busiest;
    }

    private static long cpuUs(ProcessHandle process) {
        String stat = read("/proc/" + process.pid() + "/stat");
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return US_PER_TICK * (Long.parseLong(fields[UTIME_FIELD]) + Long.parseLong(fields[UTIME_FIELD + 1]));
    }

    /** By every process in this network namespace. */
    private static long datagramsSent() {
        String counters = read("/proc/net/snmp")
                .lines()
                .filter(line -> line.startsWith("Udp: "))
                .toList()
                .get(1);
        return Long.parseLong(counters.split(" ", -1)[SENT_FIELD]);
    }

    private static String read(String file) {
        try (var lines = Files.lines(Path.of(file))) {
            return String.join("\n", lines.toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
