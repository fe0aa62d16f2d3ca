package dev.tidepool.server.faults;

import dev.tidepool.transport.LinkFilter;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The faults in force, in a file that a test and all its nodes on one machine map into memory. A change therefore
 * holds for everyone at once, even for a node that is paused or yet to be restarted. Any thread may use it.
 *
 * <p>The file is 32-bit words: a version, the number of nodes, the frozen and stopped flags, the node ids in order, each node's
 * extra sync time, and then a word for each ordered pair of nodes.
 */
public final class FaultBoard {
    private static final VarHandle WORDS = MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final int VERSION = 0x54504602;
    private static final int COUNT_AT = 1;
    private static final int FROZEN_AT = 2;
    private static final int STOPPED_AT = 3;
    private static final int IDS_AT = 4;

    /** A link's word has its drop percentage above its delay. */
    private static final int DELAY_BITS = 24;

    private static final int MAX_DELAY_MS = (1 << DELAY_BITS) - 1;

    private final ByteBuffer memory;
    private final int[] nodes;

    private FaultBoard(ByteBuffer memory) {
        this.memory = memory;
        this.nodes = new int[word(COUNT_AT)];
        Arrays.setAll(nodes, place -> word(IDS_AT + place));
    }

    /** Makes a board without faults, in place of any older file. Do it before the nodes start. */
    public static FaultBoard create(Path file, Collection<Integer> nodeIds) throws IOException {
        int[] ids = nodeIds.stream().mapToInt(id -> id).distinct().sorted().toArray();
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        ByteBuffer memory = map(file, (IDS_AT + (2L + ids.length) * ids.length) * Integer.BYTES);
        memory.order(ByteOrder.nativeOrder())
                .asIntBuffer()
                .put(VERSION)
                .put(ids.length)
                .put(0)
                .put(0)
                .put(ids);
        return new FaultBoard(memory);
    }

    public static FaultBoard open(Path file) throws IOException {
        ByteBuffer memory = map(file, Files.size(file)).order(ByteOrder.nativeOrder());
        if (memory.capacity() < IDS_AT * Integer.BYTES || memory.getInt(0) != VERSION) {
            throw new IOException(file + " is not a fault board");
        }
        return new FaultBoard(memory);
    }

    /** Sets what happens to the packets that one node sends to another. */
    public void setLink(int from, int to, int dropPercent, int delayMs) {
        if (dropPercent < 0 || dropPercent > 100 || delayMs < 0 || delayMs > MAX_DELAY_MS) {
            throw new IllegalArgumentException("a link cannot drop " + dropPercent + "% and delay " + delayMs + " ms");
        }
        setWord(linkAt(placeOf(from), placeOf(to)), (dropPercent << DELAY_BITS) | delayMs);
    }

    /** Ends every cut and delay. */
    public void heal() {
        for (int at = linkAt(0, 0); at < linkAt(nodes.length, 0); at++) {
            if (word(at) != 0) {
                setWord(at, 0);
            }
        }
    }

    public void setExtraSyncMs(int node, int extraMs) {
        setWord(IDS_AT + nodes.length + placeOf(node), extraMs);
    }

    public int extraSyncMs(int node) {
        return word(IDS_AT + nodes.length + placeOf(node));
    }

    public void setDiscoveryFrozen(boolean frozen) {
        setWord(FROZEN_AT, frozen ? 1 : 0);
    }

    public boolean discoveryFrozen() {
        return word(FROZEN_AT) != 0;
    }

    /** While it is set, no node hears a request about the roster, health, the catalog or discovery. */
    public void setControlStopped(boolean stopped) {
        setWord(STOPPED_AT, stopped ? 1 : 0);
    }

    public boolean controlStopped() {
        return word(STOPPED_AT) != 0;
    }

    /** A node's filter. Each link is damaged once, by its sender; links to clients are left to the clients' filters. */
    public LinkFilter filterOf(int node) {
        int from = placeOf(node);
        return (peer, direction) -> {
            int to = direction == LinkFilter.Direction.OUTBOUND ? Arrays.binarySearch(nodes, peer) : -1;
            int link = to < 0 ? 0 : word(linkAt(from, to));
            return link != 0 && ThreadLocalRandom.current().nextInt(100) < (link >>> DELAY_BITS)
                    ? LinkFilter.DROP
                    : link & MAX_DELAY_MS;
        };
    }

    private int placeOf(int node) {
        int place = Arrays.binarySearch(nodes, node);
        if (place < 0) {
            throw new IllegalArgumentException("node " + node + " is not on the fault board");
        }
        return place;
    }

    private int linkAt(int from, int to) {
        return IDS_AT + (2 + from) * nodes.length + to;
    }

    private int word(int at) {
        return (int) WORDS.getVolatile(memory, at * Integer.BYTES);
    }

    private void setWord(int at, int value) {
        WORDS.setVolatile(memory, at * Integer.BYTES, value);
    }

    private static ByteBuffer map(Path file, long bytes) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
        }
    }
}
