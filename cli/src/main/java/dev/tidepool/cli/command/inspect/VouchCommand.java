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
        header = "Give your word for disks that no evidence can prove.",
        description = {
            "A rebooted node proves its disk by its witnesses, with no operator. That fails if it lost its network before its power, was among the last of a staggered shutdown, or its witnesses are gone. Even then its cells renew its seats by themselves, unless members are missing too. Only for what is left does `status` print this command. Starting the missing nodes is the better way out.",
            "",
            "Your word is that the node has the disk that it went down with, in every earlier reboot. Do not give it if the disk was ever restored or rolled back: two copies of a volume could then both become primary. Use `recover` for those, which takes new epochs. A node refuses if a witness has shown its disk to be old, or if its files are copies.",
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
                    "Also for a folder that was moved here, and never for a backup. Your word then is that it was copied after the node's last run there, and that the original is destroyed.")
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
                        case COPIED ->
                            "is not vouched for: its folder is a copy. If it is from a backup, use `recover`; if it was only moved, see --moved";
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
