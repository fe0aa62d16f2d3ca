package dev.tidepool.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/** The rows of volumes.csv, numbered from 0 and held in flat arrays. Many threads may read it once built. */
public final class Volumes {
    /** The index of a missing secondary, and of an unknown volume. */
    public static final int NONE = Names.ABSENT;

    private static final List<String> COLUMNS = List.of("volume", "primary", "secondary");

    private final Names names = new Names();
    private final List<String> serverNames = new ArrayList<>();
    private final Map<String, Integer> serverIndexes = new HashMap<>();
    /** Each volume's primary, then its secondary. */
    private int[] copies = new int[32];

    /** An empty table whose server indexes are those of the given list. Other servers are numbered as they appear. */
    public Volumes(List<Server> servers) {
        servers.forEach(server -> serverIndex(server.name()));
    }

    /** Reads the file alone, accepting any server name. */
    public static Volumes read(Path file) {
        return read(file, row -> {}, note -> {});
    }

    /** {@code more} sees each row too, once its volume is added. {@code notes} hears of the columns that neither uses. */
    public static Volumes read(Path file, Consumer<CsvInput> more, Consumer<String> notes) {
        var volumes = new Volumes(List.of());
        CsvInput.noteUnused(
                file, volumes.addAll(file, name -> name, more), "`--key NAME` makes a key of such a column.", notes);
        return volumes;
    }

    /** Numbers the servers by the list, and passes each server's name through {@code checked}, which may refuse it. */
    public static Volumes read(Path file, List<Server> servers, Function<String, String> checked) {
        var volumes = new Volumes(servers);
        volumes.addAll(file, checked, row -> {});
        return volumes;
    }

    private List<String> addAll(Path file, Function<String, String> checked, Consumer<CsvInput> more) {
        return CsvInput.read(file, COLUMNS, row -> {
            row.requireAllFields();
            String secondary = row.text("secondary");
            add(
                    row.nonEmpty("volume"),
                    checked.apply(row.nonEmpty("primary")),
                    secondary.isEmpty() ? "" : checked.apply(secondary));
            more.accept(row);
        });
    }

    public void write(Path file) {
        try (var out = new CsvOutput(file, COLUMNS)) {
            for (int volume = 0; volume < size(); volume++) {
                out.write(name(volume), primary(volume), secondary(volume));
            }
        }
    }

    public void add(String name, String primary, String secondary) {
        if (primary.equals(secondary)) {
            throw new BadInputException("volume '" + name + "' has both copies on server '" + primary + "'");
        }
        int at = 2 * size();
        if (!names.add(name)) {
            throw new BadInputException("volume '" + name + "' is listed twice");
        }
        if (at + 2 > copies.length) {
            copies = Arrays.copyOf(copies, at + at / 2);
        }
        copies[at] = serverIndex(primary);
        copies[at + 1] = secondary.isEmpty() ? NONE : serverIndex(secondary);
    }

    private int serverIndex(String server) {
        return serverIndexes.computeIfAbsent(server, name -> {
            serverNames.add(name);
            return serverNames.size() - 1;
        });
    }

    public int size() {
        return names.size();
    }

    /** The volume's index, or {@link #NONE}. */
    public int indexOf(String name) {
        return names.indexOf(name);
    }

    public String name(int volume) {
        return names.get(volume);
    }

    public String primary(int volume) {
        return serverNames.get(primaryIndex(volume));
    }

    /** Empty if there is none. */
    public String secondary(int volume) {
        int server = secondaryIndex(volume);
        return server == NONE ? "" : serverNames.get(server);
    }

    public int primaryIndex(int volume) {
        return copies[2 * Objects.checkIndex(volume, size())];
    }

    /** {@link #NONE} if there is none. */
    public int secondaryIndex(int volume) {
        return copies[2 * Objects.checkIndex(volume, size()) + 1];
    }
}
