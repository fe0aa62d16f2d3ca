package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.Action;
import dev.tidepool.cli.admin.ForcedDeletion;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.client.Reply;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Words;
import dev.tidepool.topology.Names;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "delete",
        header = "Delete a volume and its keys.",
        description = "A later volume of the same name starts above its last epoch.")
public final class DeleteCommand extends VolumeCommand {
    @Option(
            names = "--force",
            description =
                    "For a volume whose cell cannot decide the deletion: erase the cell on every node, each of which must answer. The name's next volume starts at the time in microseconds.")
    private boolean force;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!force) {
            return super.call();
        }
        String name = BadInput.guard(() -> Names.check("volume", volume));
        if (timeout().toMillis() <= 0) {
            throw new BadInputException("--timeout must be above 0");
        }
        try (Operator operator = cluster.operator()) {
            Answer answer = new ForcedDeletion(operator, timeout()).delete(name)
                    ? new Answer(Answer.Ending.OK, null, null, Map.of())
                    : new Answer(Answer.Ending.NOT_APPLIED, Words.of(Reply.Reason.NO_SUCH_VOLUME), null, Map.of());
            return answer.print(console);
        }
    }

    @Override
    Action action() {
        return new Action.Delete();
    }
}
