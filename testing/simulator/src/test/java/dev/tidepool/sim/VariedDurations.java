package dev.tidepool.sim;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The product's sources with about half of the named durations scaled at random. No answer may depend on their values.
 * Editing a copy leaves them constants in the product, and finds each new one without a list.
 */
final class VariedDurations {
    /** Those in microseconds or seconds are spans of the time of day, which the documents promise. */
    private static final Pattern DURATION =
            Pattern.compile("static final (long|int|double) (\\w+_(?:NS|MS)(?:_\\w+)?) =([^;]+);");

    private static final double MOST_FACTOR = 10;

    /** Every source, since the compiler copies a constant into each class that uses it. */
    final Map<Path, String> sources = new TreeMap<>();

    final List<String> changes = new ArrayList<>();
    private final long draw;
    private double largestFactor = 1;

    VariedDurations(long draw) throws IOException {
        this.draw = draw;
        for (Path module : EditedProduct.SOURCES) {
            try (Stream<Path> files = Files.walk(module)) {
                for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                    String owner = file.getFileName().toString().replace(".java", "");
                    sources.put(file, DURATION.matcher(Files.readString(file)).replaceAll(found -> vary(owner, found)));
                }
            }
        }
    }

    double largestFactor() {
        return largestFactor;
    }

    /** The factor follows from the name, so a draw keeps its meaning when durations come and go. */
    private String vary(String owner, MatchResult duration) {
        String name = owner + "." + duration.group(2);
        var random = new SplittableRandom((draw << Integer.SIZE) + name.hashCode());
        if (random.nextBoolean()) {
            return "$0";
        }
        String factor = String.format(Locale.ROOT, "%.2f", StrictMath.pow(MOST_FACTOR, random.nextDouble(-1, 1)));
        largestFactor = Math.max(largestFactor, Double.parseDouble(factor));
        changes.add(name + " x " + factor);
        return "static final $1 $2 = ($1) (" + factor + " * ($3));";
    }
}
