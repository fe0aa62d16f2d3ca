package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.CsvInput;
import dev.tidepool.supervisor.ClaimedCounts;
import dev.tidepool.topology.Names;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The storage servers' claims, by volume, as CSV files give them. A missing row is never taken for a denial. */
final class ClaimFiles {
    static final String HEADER = "server,volume,epoch,primary,secondary,mirror,first_epoch";

    /** An optional column. A row that has it names one removed node, and claims nothing else. */
    static final String IGNORES = "ignores";

    /** An optional column, which only a supervisor fills. */
    static final String COUNTS = "counts";

    private final Map<String, List<ServerClaim>> byVolume = new HashMap<>();

    /** One string for each server, as millions of rows repeat them. */
    private final Map<String, String> servers = new HashMap<>();

    /** Those whose closing row is there, so that their output was neither missed nor cut short. */
    private final Set<String> complete = new HashSet<>();

    private final Map<String, Set<String>> ignoredBy = new HashMap<>();

    private final Set<String> unmatched;
    private long highestEpoch;

    /** Each source is a file, or a folder of files. */
    ClaimFiles(List<Path> sources) {
        for (Path source : sources) {
            filesIn(source).forEach(file -> CsvInput.read(file, List.of(HEADER.split(",")), this::add));
        }
        if (byVolume.isEmpty()) {
            throw new BadInputException(
                    "there is no claim in " + sources + "; it takes CSV files with the header " + HEADER);
        }
        unmatched = new HashSet<>(byVolume.keySet());
    }

    /** A shell leaves an empty file for a server that it could not reach. */
    private static List<Path> filesIn(Path source) {
        if (!Files.isDirectory(source)) {
            return List.of(source);
        }
        try (Stream<Path> files = Files.list(source)) {
            return files.filter(
                            file -> !file.toFile().isHidden() && file.toFile().length() > 0)
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new BadInputException(source + ": cannot be read: " + e, e);
        }
    }

    private void add(CsvInput row) {
        row.requireAllFields();
        long epoch = epochIn(row, "epoch");
        if (epoch == 0) {
            if (!row.verbatim(IGNORES).isEmpty()) {
                ignoredBy
                        .computeIfAbsent(required(row, "server"), first -> new HashSet<>())
                        .add(row.verbatim(IGNORES).intern());
            } else if (row.verbatim("volume").isEmpty()) {
                complete.add(row.verbatim("server"));
            }
            return; // The server has saved no record, or has lost it.
        }
        String volume = required(row, "volume");
        var record = new VolumeRecord(epoch, shared(required(row, "primary")), serverIn(row, "secondary"));
        var claim = new ServerClaim(
                shared(required(row, "server")),
                record,
                serverIn(row, "mirror"),
                epochIn(row, "first_epoch"),
                countsIn(row));
        List<ServerClaim> known = byVolume.computeIfAbsent(volume, first -> new ArrayList<>(2));
        if (known.stream().anyMatch(other -> other.server().equals(claim.server()) && !other.hasStateOf(claim))) {
            throw new BadInputException(
                    claim.server() + " has made another claim for '" + volume + "'; keep only its latest");
        }
        known.add(claim);
        highestEpoch = Math.max(highestEpoch, epoch);
    }

    private static long epochIn(CsvInput row, String column) {
        String text = row.text(column);
        if (!text.matches("\\d{0,19}")
                || new BigInteger("0" + text).compareTo(BigInteger.valueOf(NewEra.MAX_LAST_EPOCH)) > 0) {
            throw row.notA(
                    column,
                    "an epoch with all its digits, at most " + NewEra.MAX_LAST_EPOCH
                            + ". Spreadsheets round epochs, so give the file as the server wrote it");
        }
        return Long.parseLong("0" + text);
    }

    private static @Nullable ClaimedCounts countsIn(CsvInput row) {
        ClaimedCounts counts = ClaimedCounts.parse(row.verbatim(COUNTS));
        if (counts == null && !row.verbatim(COUNTS).isEmpty()) {
            throw row.notA(COUNTS, "empty, or as `tidepool claims` printed it");
        }
        return counts;
    }

    private static String required(CsvInput row, String column) {
        return row.verbatim(column).isEmpty() ? row.nonEmpty(column) : row.verbatim(column);
    }

    private @Nullable String serverIn(CsvInput row, String column) {
        return row.verbatim(column).isEmpty() ? null : shared(row.verbatim(column));
    }

    private String shared(String server) {
        return servers.computeIfAbsent(server, first -> first);
    }

    /** The volume's claims, which now count as matched. */
    List<ServerClaim> match(String volume) {
        unmatched.remove(volume);
        return byVolume.getOrDefault(volume, List.of());
    }

    /** Of these servers and of all that a claim names, those that may hold more than the files show. */
    SortedSet<String> silent(Collection<String> known) {
        var silent = new TreeSet<>(known);
        silent.addAll(servers.keySet());
        silent.removeIf(server -> complete.contains(server) || Names.isStandIn(server));
        return silent;
    }

    /** Whether the server says that none of these nodes can grant it anything any more. */
    boolean ignoresAll(String server, List<String> nodes) {
        return ignoredBy.getOrDefault(server, Set.of()).containsAll(nodes);
    }

    List<String> unmatched() {
        return unmatched.stream().sorted().toList();
    }

    long highestEpoch() {
        return highestEpoch;
    }
}
