package dev.tidepool.transport;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.TreeMap;

/**
 * All that a node or client needs to join a cluster. The file holds secrets, so one that every user can read is refused.
 *
 * @param testing whether the cluster was founded for testing; only then do its nodes obey fault controls
 * @param seeds some nodes from which to learn the others
 */
public record ClusterFile(long clusterId, KeyRing keys, int catalogShards, boolean testing, List<Seed> seeds) {
    private static final String VERSION = "1";
    private static final String KEY = "key.";
    private static final String SEED = "seed.";
    private static final SecureRandom RANDOM = new SecureRandom();

    public ClusterFile {
        if (catalogShards < 1 || seeds.isEmpty()) {
            throw new IllegalArgumentException("a cluster needs at least one catalog shard and one seed node");
        }
        seeds = seeds.stream().sorted(Comparator.comparing(Seed::name)).toList();
    }

    /** Draws the id and the first key of a new cluster. */
    public static ClusterFile generate(int catalogShards, boolean testing, List<Seed> seeds) {
        return new ClusterFile(RANDOM.nextLong(), KeyRing.generate(), catalogShards, testing, seeds);
    }

    public ClusterFile withKeys(KeyRing newKeys) {
        return new ClusterFile(clusterId, newKeys, catalogShards, testing, seeds);
    }

    public ClusterFile withSeeds(List<Seed> newSeeds) {
        return new ClusterFile(clusterId, keys, catalogShards, testing, newSeeds);
    }

    public List<Integer> seedIds() {
        return seeds.stream().map(Seed::id).toList();
    }

    public static ClusterFile read(Path file) throws IOException {
        try {
            var fields = new Properties();
            fields.load(new StringReader(PrivateFile.readSecret(file)));
            return parse(fields);
        } catch (IllegalArgumentException e) {
            throw new IOException(file + " is not a usable cluster file: " + e.getMessage(), e);
        }
    }

    /** Writes or replaces the file in one step, with mode 0600. */
    public void write(Path file) throws IOException {
        var text = new StringBuilder("# A Tidepool cluster. Whoever can read this file can change any volume.\n")
                .append("version=" + VERSION + "\n")
                .append("cluster=" + Long.toHexString(clusterId) + "\n")
                .append("catalog-shards=" + catalogShards + "\n")
                .append("testing=" + testing + "\n")
                .append("active-key=" + keys.activeId() + "\n");
        keys.keys()
                .forEach((id, key) ->
                        text.append(KEY + id + "=" + Base64.getEncoder().encodeToString(key.toArray()) + "\n"));
        for (Seed seed : seeds) {
            text.append(SEED + seed.name().replaceAll("[\\\\=:\\s]", "\\\\$0") + "=" + seed.address() + "\n");
        }
        PrivateFile.replace(file, text.toString().getBytes(StandardCharsets.UTF_8));
    }

    private static ClusterFile parse(Properties fields) {
        if (!field(fields, "version").equals(VERSION)) {
            throw new IllegalArgumentException("this program reads only version " + VERSION);
        }
        var keys = new TreeMap<Integer, Bytes>();
        var seeds = new ArrayList<Seed>();
        for (String name : fields.stringPropertyNames()) {
            if (name.startsWith(KEY)) {
                byte[] key = Base64.getDecoder().decode(field(fields, name));
                keys.put(Integer.parseInt(name.substring(KEY.length())), Bytes.wrap(key));
            } else if (name.startsWith(SEED)) {
                seeds.add(new Seed(name.substring(SEED.length()), field(fields, name)));
            }
        }
        return new ClusterFile(
                Long.parseUnsignedLong(field(fields, "cluster"), 16),
                new KeyRing(Integer.parseInt(field(fields, "active-key")), keys),
                Integer.parseInt(field(fields, "catalog-shards")),
                Boolean.parseBoolean(field(fields, "testing")),
                seeds);
    }

    private static String field(Properties fields, String name) {
        String value = fields.getProperty(name);
        if (value == null) {
            throw new IllegalArgumentException("'" + name + "' is missing");
        }
        return value.strip();
    }

    /** A node's name and its {@code host:port}. */
    public record Seed(String name, String address) {
        public Seed {
            AddressBook.parse(address);
        }

        public int id() {
            return NodeInfo.idOf(name);
        }
    }
}
