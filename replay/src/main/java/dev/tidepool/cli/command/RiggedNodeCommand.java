package dev.tidepool.cli.command;

import dev.tidepool.env.Network;
import dev.tidepool.faults.Freezer;
import dev.tidepool.node.Node;
import dev.tidepool.server.Rigging;
import dev.tidepool.server.faults.FaultBoard;
import dev.tidepool.server.faults.Headless;
import dev.tidepool.server.faults.SeatTrace;
import dev.tidepool.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Takes the place of {@code node} in a test cluster. Its name and options are those that earlier releases take. */
@Command(name = "node")
public final class RiggedNodeCommand extends NodeCommand {
    @Option(names = "--fault-board", hidden = true)
    private @Nullable Path faultBoard;

    @Option(names = "--seat-trace", hidden = true)
    private @Nullable Path seatTrace;

    @Override
    Rigging rigging() throws IOException {
        return faultBoard == null ? Rigging.NONE : new Obedient(FaultBoard.open(faultBoard), seatTrace);
    }

    private record Obedient(FaultBoard board, @Nullable Path trace) implements Rigging {
        @Override
        public Network network(Transport socket, int node) {
            return new Headless(socket.node(node, board.filterOf(node)), board);
        }

        @Override
        public int extraSyncMs(int node) {
            return board.extraSyncMs(node);
        }

        @Override
        public void attach(Node node) {
            Freezer.attach(node.catalog(), node.replicas(), node.rpc().scheduler(), board::discoveryFrozen);
            if (trace != null) {
                SeatTrace.follow(node, trace);
            }
        }
    }
}
