package dev.tidepool.transport;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that a node or an operator needs to join a cluster. The file holds secrets, so one that every user can read is refused.
 *
 * @param testing whether the cluster was founded for testing; only then do its nodes obey fault controls
 * @param seeds some nodes from which to learn the others
 * @param removed the nodes that must never run again. Those that start together could vote before they hear of it
 * @param stage whether {@code init} has yet to found the cluster
 */
public record ClusterFile(
        long clusterId,
        KeyRing keys,
        int catalogShards,
        boolean testing,
        List<Seed> seeds,
        List<String> removed,
        Stage stage)
        implements AccessFile {
    private static final String KEY = "key.";
    private static final String RETIRED_KEY = "retired-key.";
    private static final String STAGE = "stage";

    /** Only a file that says so is of a cluster that has yet to be founded. */
    public enum Stage {
        UNFOUNDED,

        /** It is to replace another cluster. */
        UNFOUNDED_FOR_RESTORE,
        FOUNDED
    }

    public ClusterFile {
        if (catalogShards < 1 || seeds.isEmpty()) {
            throw new IllegalArgumentException("a cluster needs at least one catalog shard and one seed node");
        }
        seeds = seeds.stream().sorted(Comparator.comparing(Seed::name)).toList();
        removed = removed.stream().distinct().sorted().toList();
    }

    public ClusterFile(long clusterId, KeyRing keys, int catalogShards, boolean testing, List<Seed> seeds) {
        this(clusterId, keys, catalogShards, testing, seeds, List.of());
    }

    public ClusterFile(
            long clusterId, KeyRing keys, int catalogShards, boolean testing, List<Seed> seeds, List<String> removed) {
        this(clusterId, keys, catalogShards, testing, seeds, removed, Stage.FOUNDED);
    }

    /** Draws the id and the first key of a new cluster. */
    public static ClusterFile generate(int catalogShards, boolean testing, List<Seed> seeds) {
        return new ClusterFile(new SecureRandom().nextLong(), KeyRing.generate(), catalogShards, testing, seeds)
                .at(Stage.UNFOUNDED);
    }

    public ClusterFile at(Stage newStage) {
        return new ClusterFile(clusterId, keys, catalogShards, testing, seeds, removed, newStage);
    }

    public ClusterFile withKeys(KeyRing newKeys) {
        return new ClusterFile(clusterId, newKeys, catalogShards, testing, seeds, removed, stage);
    }

    /** With these nodes removed too. */
    public ClusterFile withRemoved(List<String> names) {
        return new ClusterFile(
                clusterId,
                keys,
                catalogShards,
                testing,
                seeds,
                Stream.concat(removed.stream(), names.stream()).toList(),
                stage);
    }

    @Override
    public ClusterFile withSeeds(List<Seed> newSeeds) {
        return new ClusterFile(clusterId, keys, catalogShards, testing, newSeeds, removed, stage);
    }

    @Override
    public KeyRing secrets() {
        return keys;
    }

    public static ClusterFile read(Path file) throws IOException {
        if (AccessFile.read(file) instanceof ClusterFile cluster) {
            return cluster;
        }
        throw new IOException(file + " is a credential, and this needs the cluster file");
    }

    /** Writes the file with mode 0600, or replaces it in one step and keeps who may read it. */
    public void write(Path file) throws IOException {
        var own = new StringBuilder("catalog-shards=" + catalogShards + "\n")
                .append("testing=" + testing + "\n")
                .append("active-key=" + keys.activeId() + "\n");
        writeKeys(own, KEY, keys.keys());
        writeKeys(own, RETIRED_KEY, keys.retired());
        if (stage != Stage.FOUNDED) {
            own.append(STAGE + "=" + stage.name().toLowerCase(Locale.ROOT) + "\n");
        }
        PrivateFile.rewrite(
                file,
                AccessFields.encode(
                        "A Tidepool cluster. Whoever can read this file can change any volume.", this, own));
    }

    private static void writeKeys(StringBuilder text, String prefix, Map<Integer, Bytes> keys) {
        keys.forEach(
                (id, key) -> text.append(prefix + id + "=" + Base64.getEncoder().encodeToString(key.toArray()) + "\n"));
    }

    private static Map<Integer, Bytes> keysUnder(String prefix, AccessFields fields) {
        var keys = new TreeMap<Integer, Bytes>();
        fields.under(prefix)
                .forEach((id, key) -> keys.put(
                        Integer.parseInt(id), Bytes.wrap(Base64.getDecoder().decode(key))));
        return keys;
    }

    static ClusterFile parse(AccessFields fields) {
        return new ClusterFile(
                fields.clusterId(),
                new KeyRing(
                        Integer.parseInt(fields.get("active-key")),
                        keysUnder(KEY, fields),
                        keysUnder(RETIRED_KEY, fields)),
                Integer.parseInt(fields.get("catalog-shards")),
                Boolean.parseBoolean(fields.get("testing")),
                fields.seeds(),
                fields.removed(),
                fields.has(STAGE) ? Stage.valueOf(fields.get(STAGE).toUpperCase(Locale.ROOT)) : Stage.FOUNDED);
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
