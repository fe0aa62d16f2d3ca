package dev.tidepool;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DocumentationTest {
    private static final Path ROOT = Path.of("..");
    private static final Set<String> NOT_SOURCE = Set.of("target", "node_modules", "__pycache__");
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```.*?^```");
    private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
    private static final Pattern MENTION = Pattern.compile("\\b(docs/[a-z-]+\\.md(?:#[a-z0-9-]+)?)");
    private static final Pattern INDEX_ROW = Pattern.compile("(?m)^\\| \\[[^]]+]\\(([^)]+)\\)");

    @Test
    void everyLinkAndMentionLeadsToAFileAndItsHeading() throws IOException {
        var broken = new ArrayList<String>();
        List<Path> files = sourceFiles(ROOT);
        assertTrue(files.contains(ROOT.resolve("README.md")));
        for (Path file : files) {
            boolean page = file.toString().endsWith(".md");
            for (String link : page ? matches(LINK, prose(file)) : matches(MENTION, text(file))) {
                boolean addedByItsPatch =
                        file.toString().endsWith(".patch") && text(file).contains("\n+++ b/" + link + "\n");
                if (!addedByItsPatch && !leadsSomewhere(page ? file : ROOT.resolve("README.md"), link)) {
                    broken.add(ROOT.relativize(file) + ": " + link);
                }
            }
        }
        assertEquals(List.of(), broken);
    }

    @Test
    void theJournalsIndexListsEachPageOnce() throws IOException {
        Path index = ROOT.resolve("journal/README.md");
        var unknownOrRepeated = new ArrayList<>(matches(INDEX_ROW, text(index)));
        var unlisted = new ArrayList<String>();
        for (Path page : sourceFiles(ROOT.resolve("journal"))) {
            String name = ROOT.resolve("journal").relativize(page).toString();
            if (name.endsWith(".md") && !page.equals(index) && !unknownOrRepeated.remove(name)) {
                unlisted.add(name);
            }
        }
        assertEquals(List.of(), unlisted, "pages that the index lacks");
        assertEquals(List.of(), unknownOrRepeated, "rows too many");
    }

    private static boolean leadsSomewhere(Path from, String link) throws IOException {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? from : from.resolveSibling(parts[0]);
        return Files.exists(target) && (parts.length == 1 || anchors(target).contains(parts[1]));
    }

    /** As GitHub makes them. */
    private static List<String> anchors(Path page) throws IOException {
        return matches(HEADING, prose(page)).stream()
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static List<Path> sourceFiles(Path folder) throws IOException {
        var files = new ArrayList<Path>();
        try (Stream<Path> entries = Files.list(folder)) {
            for (Path entry : entries.sorted().toList()) {
                String name = entry.getFileName().toString();
                if (Files.isRegularFile(entry)) {
                    files.add(entry);
                } else if (Files.isDirectory(entry) && !name.startsWith(".") && !NOT_SOURCE.contains(name)) {
                    files.addAll(sourceFiles(entry));
                }
            }
        }
        return files;
    }

    private static List<String> matches(Pattern pattern, String text) {
        return pattern.matcher(text).results().map(match -> match.group(1)).toList();
    }

    private static String prose(Path page) throws IOException {
        return CODE_BLOCK.matcher(text(page)).replaceAll("");
    }

    /** Unlike {@link Files#readString}, this takes binary files too. */
    private static String text(Path file) throws IOException {
        return new String(Files.readAllBytes(file), UTF_8);
    }
}
