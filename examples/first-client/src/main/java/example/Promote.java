package example;

import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Usage: Promote CLUSTER_FILE VOLUME SERVER EPOCH */
public final class Promote {
    public static void main(String[] args) throws IOException {
        try (var client =
                TidepoolClient.builder().timeout(Duration.ofMinutes(1)).open(Path.of(args[0]))) {
            Reply reply = client.blocking().promote(args[1], args[2], Long.parseLong(args[3]));
            System.out.println(reply);
            if (!(reply instanceof Reply.Ok)) {
                System.exit(1);
            }
        }
    }
}
