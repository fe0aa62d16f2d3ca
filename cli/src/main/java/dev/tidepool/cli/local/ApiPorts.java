package dev.tidepool.cli.local;

import dev.tidepool.transport.AddressBook;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Waits for nodes to serve HTTP and gRPC, which they do only some time after they vote. */
public final class ApiPorts {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int POLL_MS = 50;

    private ApiPorts() {}

    /** Returns the addresses that took no connection in time. */
    public static List<String> await(List<String> addresses) throws InterruptedException {
        long startNs = System.nanoTime();
        var closed = new ArrayList<>(addresses);
        closed.removeIf(ApiPorts::isOpen);
        while (!closed.isEmpty() && System.nanoTime() - startNs < PATIENCE.toNanos()) {
            Thread.sleep(POLL_MS);
            closed.removeIf(ApiPorts::isOpen);
        }
        return closed;
    }

    private static boolean isOpen(String address) {
        try (var socket = new Socket()) {
            socket.connect(AddressBook.resolve(address), POLL_MS);
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }
}
