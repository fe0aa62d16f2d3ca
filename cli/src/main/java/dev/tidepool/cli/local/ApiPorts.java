package dev.tidepool.cli.local;

import dev.tidepool.cli.console.Wait;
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
        var wait = new Wait(PATIENCE, POLL_MS);
        var closed = new ArrayList<>(addresses);
        do {
            closed.removeIf(ApiPorts::isOpen);
        } while (!closed.isEmpty() && wait.pause());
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
