package dev.tidepool.transport;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * All that a node or an operator needs to join a cluster. The file holds secrets, so one that every user can read is refused.
 *
 * @param testing whether the cluster was founded for testing; only then do its nodes obey fault controls
 * @param seeds some nodes from which to learn the others
 */
public record ClusterFile(long clusterId, KeyRing keys, int catalogShards, boolean testing, List<Seed> seeds)
        implements AccessFile {
    private static final String KEY = "key.";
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

    @Override
    public ClusterFile withSeeds(List<Seed> newSeeds) {
        return new ClusterFile(clusterId, keys, catalogShards, testing, newSeeds);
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

    /** Writes or replaces the file in one step, with mode 0600. */
    public void write(Path file) throws IOException {
        var own = new StringBuilder("catalog-shards=" + catalogShards + "\n")
                .append("testing=" + testing + "\n")
                .append("active-key=" + keys.activeId() + "\n");
        keys.keys()
                .forEach((id, key) ->
                        own.append(KEY + id + "=" + Base64.getEncoder().encodeToString(key.toArray()) + "\n"));
        PrivateFile.replace(
                file,
                AccessFields.encode(
                        "A Tidepool cluster. Whoever can read this file can change any volume.", this, own));
    }

    static ClusterFile parse(AccessFields fields) {
        var keys = new TreeMap<Integer, Bytes>();
        fields.under(KEY)
                .forEach((id, key) -> keys.put(
                        Integer.parseInt(id), Bytes.wrap(Base64.getDecoder().decode(key))));
        return new ClusterFile(
                fields.clusterId(),
                new KeyRing(Integer.parseInt(fields.get("active-key")), keys),
                Integer.parseInt(fields.get("catalog-shards")),
                Boolean.parseBoolean(fields.get("testing")),
                fields.seeds());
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
