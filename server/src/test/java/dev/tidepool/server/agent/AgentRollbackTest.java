package dev.tidepool.server.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.client.ClientBuilder;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.env.Role;
import dev.tidepool.inspect.Fact;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.topology.Names;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@SuppressWarnings("try")
class AgentRollbackTest extends AgentRig {
    @Test
    void itsProbeFindsTheRollbackAndAfterARestartItWithholdsTheOldRecord() throws Exception {
        operator.create(new NewVolume("v", "east", "west")).join();
        AutoCloseable rollBack = cluster.takeImages(folder.resolve("images"));
        try (var agent = start(null)) {
            await(() -> get("/v1/read?volume=v").contains(" 200 "));
            assertThat(post("promote", "{'volume':'v','server':'west','epoch':1}"))
                    .contains(" 200 ");
            rollBack.close();

            await(() -> get("/readyz").contains("rolled_back"));
            await(() -> reports().contains("saw v in epoch 2 with primary west, but the cluster now has epoch 1"));
        }
        try (var agent = start(null)) {
            assertThat(get("/v1/read?volume=v"))
                    .contains(" 503 ", "rolled_back")
                    .doesNotContain("east");
            assertThat(post("attach", "{'volume':'v','server':'west','epoch':2,'secondary':'spare'}"))
                    .contains(" 504 ", "rolled_back")
                    .doesNotContain("east");
        }
    }

    @Test
    void soDoesAJavaClientThatWasGivenNoLocationsFile() throws Exception {
        operator.create(new NewVolume("v", "east", "west")).join();
        give(issue(Role.SERVER, "west", Duration.ofHours(1)));
        AutoCloseable rollBack = cluster.takeImages(folder.resolve("images"));
        ClientBuilder options = TidepoolClient.builder().rehearse(false);
        try (var client = options.open(folder.resolve("given"))) {
            await(() -> client.hold("v").join() instanceof Reply.Ok);
            assertThat(client.promote("v", "west", 1).join()).isInstanceOf(Reply.Ok.class);
        }
        rollBack.close();
        await(() -> operator.read("v").join() instanceof Reply.Ok);
        try (var client = options.open(folder.resolve("given"))) {
            assertThat(client.read("v").join()).asString().contains("ROLLED_BACK");
        }
        Files.delete(Path.of(
                System.getProperty("user.home"),
                ".tidepool",
                "locations-%x-%x".formatted(cluster.cluster.clusterId(), Names.hash("west"))));
    }

    @Test
    void theRecordOfACellThatIsGoneOutlastsRestarts() throws Exception {
        operator.create(new NewVolume("v", "east", "spare")).join();
        AutoCloseable rollBack = cluster.takeImages(folder.resolve("images"));
        await(() -> operator.read("v").join() instanceof Reply.Ok);
        operator.delete("v").join();
        operator.create(new NewVolume("v", "west", null)).join();
        try (var agent = start(null)) {
            assertThat(get("/v1/read?volume=v")).contains("\"epoch\":3");
        }
        rollBack.close();

        for (int run = 0; run < 2; run++) {
            try (var agent = start(null)) {
                await(() -> !get("/v1/read?volume=v").contains("no_majority"));
                assertThat(get("/v1/read?volume=v")).contains("rolled_back");
            }
        }
        Files.delete(folder.resolve("data/locations"));
        try (var agent = start(null)) {
            assertThat(get("/v1/read?volume=v")).contains("\"epoch\":1");
        }
    }

    private String reports() {
        var sighting = new CompletableFuture<Sighting>();
        cluster.process(0)
                .loop()
                .execute(() -> cluster.process(0).node().inspection().survey(sighting::complete));
        return sighting.join().vitals().stream()
                .map(node -> node.facts().lines(Fact.ROLLBACKS))
                .toList()
                .toString();
    }
}
