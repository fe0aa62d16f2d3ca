package dev.tidepool.harborline;

import java.io.IOException;
import java.net.DatagramSocket;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;

/**
 * Takes a socket's requests to the copies. A host's waits for the mirror, so it must not hold a thread that receives:
 * two servers that mirror to each other would both wait.
 */
final class Requests {
    private static final System.Logger LOG = System.getLogger(Requests.class.getName());
    private static final int MAX_WAITING = 64;

    private final DatagramSocket socket;
    private final Map<String, Copy> copies;
    private final Consumer<Message.Received> open;
    private final BlockingQueue<Waiting> ofHosts = new ArrayBlockingQueue<>(MAX_WAITING);

    private record Waiting(Copy copy, Message.Received request) {}

    Requests(DatagramSocket socket, Map<String, Copy> copies, Consumer<Message.Received> open) {
        this.socket = socket;
        this.copies = copies;
        this.open = open;
    }

    void receiveOne() throws IOException {
        Message.Received request;
        try {
            request = Message.receive(socket);
        } catch (IOException e) {
            LOG.log(System.Logger.Level.WARNING, e.toString());
            return;
        }
        Copy copy = copies.get(request.message().volume());
        if (copy == null) {
            return;
        }
        switch (request.message().kind()) {
            case OPEN -> open.accept(request);
            // If there is no room, the host asks again.
            case READ, WRITE -> ofHosts.offer(new Waiting(copy, request));
            default -> answer(copy, request);
        }
    }

    void serveOneHost() throws IOException, InterruptedException {
        Waiting next = ofHosts.take();
        answer(next.copy(), next.request());
    }

    private void answer(Copy copy, Message.Received request) throws IOException {
        copy.serve(request.message()).send(socket, request.from());
    }
}
