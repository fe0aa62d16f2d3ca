package dev.tidepool.client;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Route;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.ClusterFile.Seed;
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;

/**
 * What a storage server keeps across a restart, so that its first promote needs no discovery. A stale
 * location is harmless. The records let it notice a cluster that has gone back in time.
 *
 * @param lastFound the numeric address of each one that has a host name
 * @param earlier the records of volumes that have left a cell, and have shown none in their next
 * @param ignored the removed nodes, whose cells may have been recovered on the word that this server ignores them
 */
record SavedLocations(
        List<Seed> nodes,
        List<Route> routes,
        Map<String, String> lastFound,
        Map<String, VolumeRecord> earlier,
        List<String> ignored) {
    static final SavedLocations NONE = new SavedLocations(List.of(), List.of(), Map.of(), Map.of(), List.of());

    private static final int EARLIER_TAG = 0;
    private static final int IGNORED_TAG = 1;

    private static final int VERSION = 1;

    static SavedLocations load(Path file, long clusterId) {
        return load(file, id -> id == clusterId);
    }

    /** The file is only a cache, so one that cannot be used is reported and passed over. */
    static SavedLocations load(Path file, LongPredicate isCluster) {
        try {
            return decode(Files.readAllBytes(file), isCluster);
        } catch (NoSuchFileException firstStart) {
            return NONE;
        } catch (IOException | MalformedException e) {
            ClientLog.log(System.Logger.Level.WARNING, "Starting without the locations in " + file + ": " + e);
            return NONE;
        }
    }

    /** Opens a loop that has the saved nodes among its seeds. Where the file has another address for one, both are tried. */
    ClientLoop openLoop(AccessFile cluster, InetSocketAddress bind) throws IOException {
        var byName = new HashMap<String, Seed>();
        cluster.seeds().forEach(seed -> byName.put(seed.name(), seed));
        nodes.forEach(node -> byName.put(node.name(), node));
        ClientLoop home = ClientLoop.open(cluster.withSeeds(List.copyOf(byName.values())), bind, lastFound);
        home.ignore(ignored);
        home.takeNodes(cluster);
        return home;
    }

    byte[] encode(long clusterId) {
        var out = new WireWriter()
                .int8(VERSION)
                .int64(clusterId)
                .list(nodes, (each, node) -> each.text(node.name()).text(node.address()))
                .list(
                        routes,
                        (each, route) -> each.text(route.name())
                                .value(route.location())
                                .optional(route.record(), WireWriter::value));
        Fields fields = Fields.NONE
                .with(
                        EARLIER_TAG,
                        earlier.isEmpty() ? null : to -> to.map(earlier, WireWriter::text, WireWriter::value))
                .with(IGNORED_TAG, ignored.isEmpty() ? null : to -> to.list(ignored, WireWriter::text));
        if (!lastFound.isEmpty() || !fields.byTag().isEmpty()) {
            out.map(lastFound, WireWriter::text, WireWriter::text);
            fields.writeTrailing(out);
        }
        return out.int32(checksum(out.toArray(), out.size())).toArray();
    }

    private static SavedLocations decode(byte[] bytes, LongPredicate isCluster) {
        int end = bytes.length - Integer.BYTES;
        if (end < 0 || checksum(bytes, end) != ByteBuffer.wrap(bytes).getInt(end)) {
            throw new MalformedException("it is damaged");
        }
        return new WireReader(Arrays.copyOf(bytes, end)).whole(in -> {
            if (in.int8() != VERSION || !isCluster.test(in.int64())) {
                throw new MalformedException("it is of another version or cluster");
            }
            List<Seed> nodes = in.list(each -> new Seed(each.text(), each.text()));
            List<Route> routes =
                    in.list(each -> new Route(each.text(), Location.read(each), each.optional(VolumeRecord::read)));
            Map<String, String> lastFound = in.hasMore() ? in.map(WireReader::text, WireReader::text) : Map.of();
            Fields fields = Fields.readTrailing(in);
            return new SavedLocations(
                    nodes,
                    routes,
                    lastFound,
                    Objects.requireNonNullElse(
                            fields.get(EARLIER_TAG, field -> field.map(WireReader::text, VolumeRecord::read)),
                            Map.of()),
                    Objects.requireNonNullElse(
                            fields.get(IGNORED_TAG, field -> field.list(WireReader::text)), List.of()));
        });
    }

    private static int checksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
