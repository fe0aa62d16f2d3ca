package dev.tidepool.cli.local;

import dev.tidepool.transport.AddressBook;
import dev.tidepool.workload.format.Node;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Gives nodes addresses on this machine. */
public final class Loopback {
    // Below the ports that the kernel hands out, so that no client's socket takes a killed node's port.
    private static final int FIRST_PORT = 10_000;
    private static final int PORTS = 22_000;
    private static final String HOST = "127.0.0.1";

    /** A free port this close after a taken one is likely to belong to another cluster's killed node. */
    private static final int MARGIN = 16;

    private Loopback() {}

    /** The nodes, each with a port that is free now. The search starts at random, to keep two clusters apart. */
    public static List<Node> place(List<Node> nodes) throws IOException {
        int start = ThreadLocalRandom.current().nextInt(PORTS);
        var ports = new ArrayList<Integer>();
        for (int i = 0, freeInARow = 0; i < PORTS && ports.size() < nodes.size(); i++) {
            int port = FIRST_PORT + (start + i) % PORTS;
            freeInARow = isFree(port) ? freeInARow + 1 : 0;
            if (freeInARow > MARGIN) {
                ports.add(port);
            }
        }
        if (ports.size() < nodes.size()) {
            throw new IOException("only " + ports.size() + " ports are free on " + HOST);
        }
        var placed = new ArrayList<Node>();
        for (Node node : nodes) {
            String address = HOST + ":" + ports.get(placed.size());
            placed.add(new Node(node.name(), node.zone(), node.rack(), node.machine(), address));
        }
        return placed;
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
