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
import java.util.zip.CRC32C;

/**
 * What a storage server keeps across a restart, so that its first promote needs no discovery. A stale
 * location is harmless. The records let it notice a cluster that has gone back in time.
 *
 * @param lastFound the numeric address of each one that has a host name
 * @param earlier the records of volumes that have left a cell, and have shown none in their next
 */
record SavedLocations(
        List<Seed> nodes, List<Route> routes, Map<String, String> lastFound, Map<String, VolumeRecord> earlier) {
    static final SavedLocations NONE = new SavedLocations(List.of(), List.of(), Map.of(), Map.of());

    private static final int EARLIER_TAG = 0;

    private static final int VERSION = 1;

    /** The file is only a cache, so one that cannot be used is reported and passed over. */
    static SavedLocations load(Path file, long clusterId) {
        try {
            return decode(Files.readAllBytes(file), clusterId);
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
        Fields fields = Fields.NONE.with(
                EARLIER_TAG, earlier.isEmpty() ? null : to -> to.map(earlier, WireWriter::text, WireWriter::value));
        if (!lastFound.isEmpty() || !earlier.isEmpty()) {
            out.map(lastFound, WireWriter::text, WireWriter::text);
            fields.writeTrailing(out);
        }
        return out.int32(checksum(out.toArray(), out.size())).toArray();
    }

    private static SavedLocations decode(byte[] bytes, long clusterId) {
        int end = bytes.length - Integer.BYTES;
        if (end < 0 || checksum(bytes, end) != ByteBuffer.wrap(bytes).getInt(end)) {
            throw new MalformedException("it is damaged");
        }
        return new WireReader(Arrays.copyOf(bytes, end)).whole(in -> {
            if (in.int8() != VERSION || in.int64() != clusterId) {
                throw new MalformedException("it is of another version or cluster");
            }
            return new SavedLocations(
                    in.list(each -> new Seed(each.text(), each.text())),
                    in.list(each -> new Route(each.text(), Location.read(each), each.optional(VolumeRecord::read))),
                    in.hasMore() ? in.map(WireReader::text, WireReader::text) : Map.of(),
                    Objects.requireNonNullElse(
                            Fields.readTrailing(in)
                                    .get(EARLIER_TAG, field -> field.map(WireReader::text, VolumeRecord::read)),
                            Map.of()));
        });
    }

    private static int checksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
