package dev.tidepool.cli.command.inspect;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.inspect.Explanation;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Site;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "explain",
        header = "Show a volume's cell, where its members are, and why it can or cannot commit.",
        description = {
            "The epoch and copies are those that `read` gives. Without a quorum it shows the last known ones, and says so.",
            "Exits with 5 if the cell cannot commit, 1 if there is no such volume, and 3 if the catalog does not answer."
        })
public final class ExplainCommand extends LookoutCommand {

    @Parameters(paramLabel = "VOLUME", description = "The volume's name.")
    private String volume = "";

    @Override
    public Integer call() throws IOException {
        BadInput.guard(() -> Names.check("volume", volume));
        try (Lookout lookout = openLookout()) {
            Explanation explanation = lookout.explain(volume);
            console.result(text(explanation), explanation);
            return switch (explanation.finding()) {
                case CAN_COMMIT -> Exit.OK;
                case CANNOT_COMMIT -> Exit.UNHEALTHY;
                case NO_SUCH_VOLUME -> Exit.REFUSED;
                case CATALOG_UNREACHABLE -> Exit.NOT_APPLIED;
            };
        }
    }

    private static String text(Explanation found) {
        var text = new Text().line(found.volume() + ": " + Text.word(found.finding()) + ". " + found.why());
        if (found.command() != null) {
            text.line("\n    " + found.command());
        }
        if (found.cell() == null) {
            return text.toString();
        }
        String known = found.confirmed() ? "" : "last known ";
        text.line("\nCell " + found.cell()
                + (found.slot() == null ? "" : ", slot " + found.slot() + ", " + known + "epoch " + found.epoch()));
        found.copies()
                .forEach(copy ->
                        text.line("  " + known + copy.role() + ": " + copy.server() + " in " + place(copy.site())));
        var rows = new ArrayList<>(List.of(List.of("member", "zone/rack", "machine", "state", "")));
        found.members()
                .forEach(member -> rows.add(List.of(
                        member.node(),
                        place(member.site()),
                        Objects.toString(member.machine(), "?"),
                        Text.word(member.presence()),
                        member.detail())));
        return text.line("").table(rows).toString();
    }

    private static String place(@Nullable Site site) {
        return site == null ? "?" : site.fullName();
    }
}
