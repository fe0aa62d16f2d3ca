package dev.tidepool.server.history;

import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.zip.CRC32;

/** The files of the logs. Each line ends in a checksum, so that one torn by a crash is left out. No loop may call it. */
record LogFolder(Path folder) {
    void append(LogQuery.Log log, List<String> lines) throws IOException {
        if (!Files.isDirectory(folder)) {
            Files.createDirectory(folder);
        }
        var text = new StringBuilder();
        lines.forEach(line -> text.append(withChecksum(line)).append('\n'));
        byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
        Path path = file(log, ".log");
        if (Files.exists(path) && Files.size(path) + bytes.length > log.maxBytes) {
            Files.move(path, file(log, ".log.1"), StandardCopyOption.REPLACE_EXISTING);
        }
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(Math.max(0, file.length() - 1));
            int last = file.read();
            if (last >= 0 && last != '\n') {
                file.write('\n');
            }
            file.write(bytes);
        }
    }

    List<String> find(LogQuery query) throws IOException {
        Queue<String> found = query.log() == LogQuery.Log.SLOW
                ? new PriorityQueue<>(
                        Comparator.comparingLong(line -> RemarkLine.parse(line).tookMs()))
                : new ArrayDeque<>();
        // A member may learn long after the period how a vote in it ended.
        boolean awaitsDecision = query.log() == LogQuery.Log.CHANGES;
        for (Path path : List.of(file(query.log(), ".log.1"), file(query.log(), ".log"))) {
            if (!Files.exists(path)) {
                continue;
            }
            try (var reader = new BufferedReader(new FileReader(path.toFile(), StandardCharsets.UTF_8))) {
                for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                    String body = query.matches(line) ? line.substring(0, Math.max(0, line.lastIndexOf('\t'))) : "";
                    if (body.isEmpty() || !line.equals(withChecksum(body))) {
                        continue;
                    }
                    if (!query.endsBefore(line)) {
                        found.add(body);
                    } else if (awaitsDecision && ChangeLine.isDecided(line)) {
                        found.add(body);
                        awaitsDecision = false;
                    }
                    if (found.size() > query.limit()) {
                        found.remove();
                    }
                }
            }
        }
        return List.copyOf(found);
    }

    private static String withChecksum(String line) {
        var sum = new CRC32();
        sum.update(line.getBytes(StandardCharsets.UTF_8));
        return line + '\t' + Long.toHexString(sum.getValue());
    }

    private Path file(LogQuery.Log log, String ending) {
        return folder.resolve(log.name().toLowerCase(Locale.ROOT) + ending);
    }
}
