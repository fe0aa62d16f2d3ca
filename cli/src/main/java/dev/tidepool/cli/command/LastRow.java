package dev.tidepool.cli.command;

import dev.tidepool.cli.local.Folders;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.transport.system.HeldFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * The labels and address with which a node last started, kept in its data folder. One topology file goes to every
 * machine, so one bad edit would otherwise stop each node at its next start. See journal/labels.md.
 */
record LastRow(Path data, String node) {
    private static final String FILE = "node.csv";

    Optional<Node> read() {
        try {
            return Optional.of(Node.readOne(data.resolve(FILE), node));
        } catch (BadInputException missing) {
            return Optional.empty();
        }
    }

    void save(Node row) {
        if (read().equals(Optional.of(row))) {
            return;
        }

        try {
            Folders.writeWhole(data.resolve(FILE), draft -> Node.write(draft, List.of(row)));
        } catch (IOException | BadInputException e) {
            LoggerFactory.getLogger(LastRow.class)
                    .warn("Cannot note this node's labels: {}", HeldFolder.withNames(String.valueOf(e.getMessage())));
        }
    }
}
