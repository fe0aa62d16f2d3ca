package dev.tidepool.harborline;

import dev.tidepool.client.TidepoolClient;
import dev.tidepool.transport.LinkFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A storage server that loses the packets from A to B while the folder in its first argument has a file "A-B". */
final class CuttableServer {
    static final String TIDEPOOL = "tidepool";

    private CuttableServer() {}

    public static void main(String[] args) throws IOException {
        Path cuts = Path.of(args[0]);
        String self = args[1];
        LinkFilter filter = (node, direction) -> {
            boolean outbound = direction == LinkFilter.Direction.OUTBOUND;
            Path cut = outbound ? cutFile(cuts, self, TIDEPOOL) : cutFile(cuts, TIDEPOOL, self);
            return Files.exists(cut) ? LinkFilter.DROP : LinkFilter.PASS;
        };
        StorageServer.start(
                List.of(args).subList(1, args.length),
                TidepoolClient.builder().linkFilter(filter),
                network -> (peer, request) -> {
                    if (!Files.exists(cutFile(cuts, self, peer))) {
                        Optional<Message> answer = network.call(peer, request);
                        if (!Files.exists(cutFile(cuts, peer, self))) {
                            return answer;
                        }
                    }
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Network.TIMEOUT_MS));
                    return Optional.empty();
                });
        // The pipe closes when the test's process ends, however it ends.
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    static Path cutFile(Path cuts, String from, String to) {
        return cuts.resolve(from + "-" + to);
    }
}
