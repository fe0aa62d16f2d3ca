package dev.tidepool.cli.local;

import dev.tidepool.csv.Node;
import dev.tidepool.transport.AddressBook;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Gives nodes addresses on this machine. */
public final class Loopback {
    private static final int FIRST_PORT = 10_000;
    private static final int LAST_PORT = 65_535;
    private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final String HOST = "127.0.0.1";

    /** A free port this close after a taken one is likely to belong to another cluster's killed node. */
    private static final int MARGIN = 16;

    /** It starts at random and only goes on, so that clusters stay apart even before their nodes have started. */
    private static long cursor = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    private Loopback() {}

    /** The nodes, each with a port that is free now. */
    public static List<Node> place(List<Node> nodes) throws IOException {
        List<Integer> ports = freePorts(nodes.size());
        var placed = new ArrayList<Node>();
        for (Node node : nodes) {
            String address = HOST + ":" + ports.get(placed.size());
            placed.add(new Node(node.name(), node.zone(), node.rack(), node.machine(), address));
        }
        return placed;
    }

    static synchronized List<Integer> freePorts(int count) throws IOException {
        int[] candidates = candidates(Files.readAllLines(EPHEMERAL_RANGE).get(0), count);
        var ports = new ArrayList<Integer>();
        for (int i = 0, freeInARow = 0; i < candidates.length && ports.size() < count; i++) {
            int port = candidates[Math.floorMod(cursor++, candidates.length)];
            freeInARow = isFree(port) ? freeInARow + 1 : 0;
            if (freeInARow > MARGIN) {
                ports.add(port);
            }
        }
        if (ports.size() < count) {
            throw new IOException("only " + ports.size() + " ports are free on " + HOST);
        }
        return ports;
    }

    /** Any socket may be handed a port of the kernel's range before its node starts, so those are the last resort. */
    static int[] candidates(String ephemeralRange, int count) {
        String[] ends = ephemeralRange.strip().split("\\s+", -1);
        int low = Integer.parseInt(ends[0]);
        int high = Integer.parseInt(ends[1]);
        int[] outside = IntStream.rangeClosed(FIRST_PORT, LAST_PORT)
                .filter(port -> port < low || port > high)
                .toArray();
        return outside.length >= count + MARGIN
                ? outside
                : IntStream.rangeClosed(FIRST_PORT, LAST_PORT).toArray();
    }

    private static boolean isFree(int port) {
        var address = AddressBook.resolve(HOST + ":" + port);
        try (var probe = new DatagramSocket(address);
                var api = new ServerSocket(port, 1, address.getAddress())) {
            return probe.isBound() && api.isBound();
        } catch (IOException taken) {
            return false;
        }
    }
}
