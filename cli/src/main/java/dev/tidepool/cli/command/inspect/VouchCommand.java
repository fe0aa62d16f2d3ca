package dev.tidepool.cli.command.inspect;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.inspect.Inspector.Vouched;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "vouch",
        header = "Give your word that disks were never restored or cloned.",
        description = {
            "After a reboot a node's seats count only in a quorum of 5, until it has caught up with 4 other members. A cell that has only 4 members left then waits, and `status` prints this command. Starting a missing node is the better way out.",
            "",
            "Your word is that each node has the disk that it went down with, in every earlier reboot. Do not give it if a disk was ever restored, rolled back or cloned: two copies of a volume could then both become primary. Use `recover` for those, which takes new epochs. A node refuses if a witness or its own log shows that its disk has lost writes, or if its files are copies.",
            "",
            "Exits with 5 if some nodes were vouched for and others not, with 3 if none was, and with 4 if that is not known. Silent nodes of a machine, rack or zone are only listed, if any other answers. It is safe to repeat."
        })
public final class VouchCommand extends LookoutCommand {

    @Parameters(
            paramLabel = "NODE",
            arity = "0..*",
            description = "A node's name, or machine:NAME, rack:NAME, rack:ZONE/NAME or zone:NAME.")
    private List<String> nodes = List.of();

    @Option(
            names = "--standing",
            paramLabel = "on|off|show",
            description =
                    "Instead of nodes: your word for every disk and every reboot from now on, so that 4 rebooted members commit with no operator. It is off by default. One restored disk can then give a wrong answer.")
    private @Nullable String standing;

    @Option(
            names = "--moved",
            description =
                    "Also for a folder that was moved here or only had a chown or chmod, and never for a backup. Your word then is that it holds the node's last run, and that no other copy will run.")
    private boolean moved;

    @Override
    public Integer call() throws IOException {
        if (standing == null ? nodes.isEmpty() : !nodes.isEmpty() || moved) {
            throw new BadInputException("name the nodes to vouch for, or give --standing alone");
        }
        return standing == null ? vouchOnce() : setStanding(standing);
    }

    private int setStanding(String word) throws IOException {
        if (!List.of("on", "off", "show").contains(word)) {
            throw new BadInputException("--standing takes on, off or show, and not '" + word + "'");
        }
        try (Lookout lookout = openLookout()) {
            boolean given = word.equals("show") ? lookout.hasStandingVouch() : word.equals("on");
            if (!word.equals("show")) {
                List<String> unreached = lookout.setStandingVouch(given);
                if (!given && unreached.size() >= lookout.nodesThatCanMislead()) {
                    throw new CommandFailure(
                            Exit.UNKNOWN,
                            "the standing vouch is off, but a restored disk could still learn the opposite from nodes that"
                                    + " did not answer: " + Words.some(unreached)
                                    + ". Run this again when they are back or removed");
                }
            }
            console.result(
                    given
                            ? "the standing vouch is on: rebooted seats count in full, so never restore or clone a disk"
                            : "the standing vouch is off: rebooted seats count only in a quorum of 5 until they have rejoined",
                    Map.of("standing_vouch", given));
        }
        return Exit.OK;
    }

    private int vouchOnce() throws IOException {
        try (Lookout lookout = openLookout()) {
            Map<String, Vouched> outcomes = lookout.vouch(nodes, moved);
            var text = new Text();
            outcomes.forEach((node, outcome) -> text.line(node + ": "
                    + switch (outcome) {
                        case DONE -> "vouched for";
                        case SILENT -> "does not answer, and is not vouched for";
                        case RESTARTED -> "started again meanwhile; check its disk, and vouch again";
                        case COPIED ->
                            "is not vouched for: its folder is a copy. If it is from a backup, use `recover`; if it was only moved or had a chown or chmod, see --moved";
                        case OLD ->
                            "is not vouched for: its disk is old or damaged, and has lost writes that were synced";
                        case UNKNOWN -> "did not confirm; its disk may be faulty";
                    }));
            console.result(text.toString(), Map.of("nodes", outcomes));
            if (outcomes.containsValue(Vouched.UNKNOWN)) {
                return Exit.UNKNOWN;
            }
            // The dead nodes of a rack or zone are why it needs the vouch.
            boolean refused = outcomes.entrySet().stream()
                    .anyMatch(node -> node.getValue() != Vouched.DONE
                            && (node.getValue() != Vouched.SILENT || nodes.contains(node.getKey())));
            return !outcomes.containsValue(Vouched.DONE) ? Exit.NOT_APPLIED : refused ? Exit.UNHEALTHY : Exit.OK;
        }
    }
}
