package dev.tidepool.transport;

import dev.tidepool.transport.ClusterFile.Seed;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The text of an {@link AccessFile}. What is wrong with it is thrown as {@link IllegalArgumentException}. */
final class AccessFields {
    private static final String VERSION = "1";
    private static final String SEED = "seed.";
    private static final String REMOVED = "removed.";
    private static final Pattern SPECIAL = Pattern.compile("[\\\\=:\\s]");

    private final Properties fields = new Properties();

    AccessFields(String text) throws IOException {
        fields.load(new StringReader(text));
        if (!get("version").equals(VERSION)) {
            throw new IllegalArgumentException("this program reads only version " + VERSION);
        }
    }

    /** {@code own} holds the lines of the file's kind. */
    static byte[] encode(String comment, AccessFile content, CharSequence own) {
        var text = new StringBuilder("# " + comment + "\n")
                .append("version=" + VERSION + "\n")
                .append("cluster=" + Long.toHexString(content.clusterId()) + "\n")
                .append(own);
        content.removed().forEach(name -> text.append(REMOVED + escaped(name) + "=true\n"));
        for (Seed seed : content.seeds()) {
            text.append(SEED + escaped(seed.name()) + "=" + seed.address() + "\n");
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    static String escaped(String name) {
        return SPECIAL.matcher(name).replaceAll("\\\\$0");
    }

    boolean has(String name) {
        return fields.containsKey(name);
    }

    String get(String name) {
        return verbatim(name).strip();
    }

    String verbatim(String name) {
        String value = fields.getProperty(name);
        if (value == null) {
            throw new IllegalArgumentException("'" + name + "' is missing");
        }
        return value;
    }

    /** The fields that start with the prefix, by the rest of their names. */
    Map<String, String> under(String prefix) {
        var found = new TreeMap<String, String>();
        for (String name : fields.stringPropertyNames()) {
            if (name.startsWith(prefix)) {
                found.put(name.substring(prefix.length()), get(name));
            }
        }
        return found;
    }

    long clusterId() {
        return Long.parseUnsignedLong(get("cluster"), 16);
    }

    List<String> removed() {
        return List.copyOf(under(REMOVED).keySet());
    }

    List<Seed> seeds() {
        return under(SEED).entrySet().stream()
                .map(seed -> new Seed(seed.getKey(), seed.getValue()))
                .toList();
    }
}
