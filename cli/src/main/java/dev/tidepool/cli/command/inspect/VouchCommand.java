package dev.tidepool.cli.command.inspect;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.inspect.Inspector.Vouched;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "vouch",
        header = "Give your word that rebooted nodes have the disks that they went down with.",
        description = {
            "A rebooted node cannot tell its own disk from an old copy, so a cell with 4 or more members rebooted or gone waits for all 7. `status` says when that is so, and for which nodes to vouch.",
            "",
            "Your word covers every earlier reboot of the node, not only the last, and no later one. Do not give it if the data folder was ever restored from a backup or snapshot, or rolled back: two copies of a volume could then both become primary. A node refuses if it sees that its files were copied, restored or moved. It cannot see a snapshot of its whole disk.",
            "",
            "Exits with 3 if a node was not vouched for, and with 4 if that is not known. It is safe to repeat."
        })
public final class VouchCommand implements Callable<Integer> {
    @Mixin
    private final Console console = new Console();

    @Mixin
    private final LookoutOptions cluster = new LookoutOptions();

    @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes to vouch for.")
    private List<String> nodes = List.of();

    @Option(
            names = "--moved",
            description =
                    "Also for a folder that was copied or moved here. Your word then is that it was copied after the node's last run there, and that the original is destroyed.")
    private boolean moved;

    @Override
    public Integer call() throws IOException {
        try (Lookout lookout = cluster.open()) {
            Map<String, Vouched> outcomes = lookout.vouch(nodes, moved);
            var text = new Text();
            outcomes.forEach((node, outcome) -> text.line(node + ": "
                    + switch (outcome) {
                        case DONE -> "vouched for";
                        case SILENT -> "does not answer, and is not vouched for";
                        case RESTARTED -> "started again meanwhile; check its disk, and vouch again";
                        case COPIED -> "is not vouched for: its folder was copied, restored or moved; see --moved";
                        case OLD -> "is not vouched for: a witness has shown that its disk is old";
                        case UNKNOWN -> "did not confirm; its disk may be faulty";
                    }));
            console.result(text.toString(), Map.of("nodes", outcomes));
            if (outcomes.containsValue(Vouched.UNKNOWN)) {
                return Exit.UNKNOWN;
            }
            return outcomes.values().stream().allMatch(Vouched.DONE::equals) ? Exit.OK : Exit.NOT_APPLIED;
        }
    }
}
