package dev.tidepool.harborline;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints what a server has saved of each volume, for the --claims of `tidepool restore` and `recover`. */
public final class Claims {
    private Claims() {}

    public static void main(String[] args) throws IOException {
        if (args.length != 2) {
            throw new IllegalArgumentException("usage: Claims NAME DATA_DIR");
        }
        var out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        of(args[0], Path.of(args[1])).forEach(out::println);
    }

    static List<String> of(String server, Path data) throws IOException {
        var lines = new ArrayList<>(List.of("server,volume,epoch,primary,secondary,mirror,first_epoch"));
        try (Stream<Path> files = Files.list(data)) {
            for (Path copy : files.filter(Disk::hasStanding).sorted().toList()) {
                try (var disk = new Disk(copy)) {
                    Standing saved = disk.standing();
                    lines.add(Stream.of(
                                    server,
                                    copy.getFileName(),
                                    saved.epoch(),
                                    saved.record().primary(),
                                    saved.record().secondary(),
                                    saved.recruit(),
                                    disk.whole())
                            .map(field -> '"' + Objects.toString(field, "").replace("\"", "\"\"") + '"')
                            .collect(Collectors.joining(",")));
                }
            }
        }
        return lines;
    }
}
