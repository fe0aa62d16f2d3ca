package dev.tidepool.cli.command.volume;

import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.csv.Words;
import dev.tidepool.roster.ServerSearch;
import dev.tidepool.rpc.Denial;
import dev.tidepool.watch.ServerNews;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "follow",
        header = "Print a server's volumes, and then each new record and each volume that comes or goes.",
        description =
                "Each line starts with held, left, deleted, current or behind. After current, no volume is missing. It runs until it is stopped or its reader has gone, and exits with 3 if no node knows the server, or the credential is not that server's.")
public final class FollowCommand extends ClusterCommand {
    @Parameters(paramLabel = "SERVER", description = "The storage server.")
    private String server = "";

    @Override
    public Integer call() throws IOException {
        var exit = new CompletableFuture<Integer>();
        try (TidepoolClient client = cluster.client()) {
            BadInput.guard(() -> client.follow(server, news -> {
                console.result(describe(news), news);
                if (news.kind() == ServerNews.Kind.NO_SUCH_SERVER) {
                    console.note("no node in reach knows this storage server; " + ServerSearch.ADVICE);
                    exit.complete(Exit.NOT_APPLIED);
                } else if (news.refusal() == Denial.FORBIDDEN) {
                    exit.complete(Exit.NOT_APPLIED);
                } else if (console.hasNoReader()) {
                    exit.complete(Exit.OK);
                }
            }));
            return ClientInternals.of(client).loop().await(exit);
        }
    }

    private static String describe(ServerNews news) {
        return Words.of(news.kind())
                + (news.volume() == null ? "" : " " + news.volume())
                + (news.record() == null ? "" : ": " + Answer.describe(news.record()))
                + (news.refusal() == null ? "" : ": " + news.refusal().sentence());
    }
}
