package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.access.Revocations;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.v1.News;
import dev.tidepool.v1.Reply;
import dev.tidepool.v1.ServerName;
import io.grpc.InsecureChannelCredentials;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FollowApiTest extends ServedCluster {
    private static final String WEST = "{'server':'west'}";

    @Test
    void streamsAServersVolumesOverHttp() {
        try (var lines = first.token(mint(Caller.Role.SERVER, "west")).lines("follow", WEST)) {
            Iterator<String> news = lines.filter(line -> line.has("volume"))
                    .map(line -> line.get("kind").asString() + " "
                            + line.get("volume").asString())
                    .iterator();
            assertThat(news.next()).isEqualTo("held v");
            second.post("create", "{'volume':'new','primary':'west'}");
            assertThat(news.next()).isEqualTo("held new");
            second.post("promote", PROMOTE.replace("west", "east"));
            assertThat(news.next()).isEqualTo("left v");
            second.write("delete", "{'volume':'new'}");
            assertThat(news.next()).isEqualTo("deleted new");
        }
    }

    @Test
    void misspeltServerIsNotTakenForAnEmptyOne() {
        second.write("delete", "{'volume':'v'}");
        try (var empty = first.lines("follow", WEST);
                var misspelt = first.lines("follow", "{'server':'wets'}")) {
            assertThat(empty.findFirst().orElseThrow().path("kind").asString()).isEqualTo("current");
            assertThat(misspelt.limit(2).map(line -> line.path("reason").asString()))
                    .containsExactly("no_such_server");
        }
    }

    @Test
    void grpcStreamFailsOnceItsTokenIsRevoked() {
        String token = mint(Caller.Role.SERVER, "west");
        try (var grpc = new GrpcCaller(first.url(), InsecureChannelCredentials.create())) {
            Iterator<Reply> news = grpc.stream(
                    "Follow",
                    ServerName.newBuilder().setServer("west").build(),
                    Map.of("authorization", "Bearer " + token));
            assertThat(news.next().getVolume()).isEqualTo("v");
            cluster.change(Revocations.revoke(List.of("west"), 1_000));
            assertThat(first.token(token).get("/v1/read?volume=v").status())
                    .as("once this node has heard")
                    .isEqualTo(401);
            second.post("promote", PROMOTE);
            assertThatThrownBy(() -> news.forEachRemaining(
                            each -> assertThat(each.getKind()).isIn(News.CURRENT, News.BEHIND, News.NO_NEWS)))
                    .hasMessageStartingWith("UNAUTHENTICATED");
        }
    }

    @Test
    void callerWhoHangsUpGivesItsRoomBack() {
        Http west = first.token(mint(Caller.Role.SERVER, "west"));
        for (int opened = 0; opened < 10; ) {
            try (var lines = west.lines("follow", WEST)) {
                opened += lines.findFirst().orElseThrow().has("kind") ? 1 : 0;
            }
        }
        assertThat(west.get("/v1/follow?server=east").status()).isEqualTo(403);
        assertThat(first.get("/v1/follow?server=").status()).isEqualTo(400);
    }

    @Test
    void readerOnlyReadsThoughItHasAServersName() {
        cluster.change(new RosterChange().setAddress("east", "127.0.0.1:7500"));
        Http host = first.token(mint(Caller.Role.READER, "west"));
        assertThat(host.get("/v1/watch?volume=v").at("/record/primary")).isEqualTo("east");
        // It reaches some nodes by gossip.
        assertThat(Stream.generate(() -> host.get("/v1/address?server=east").at("/address"))
                        .filter(address -> !address.isEmpty())
                        .findFirst())
                .contains("127.0.0.1:7500");
        assertThat(List.of(
                        host.post("promote", PROMOTE),
                        host.post("promote-all", "{'promotes':[" + PROMOTE + "]}"),
                        host.write("cas", "{'volume':'v','key':'k','expected':'','value':'x'}"),
                        host.write("delete", "{'volume':'v'}"),
                        host.post("list", WEST),
                        host.post("follow", WEST),
                        host.get("/v1/servers"),
                        host.get("/metrics")))
                .allMatch(response -> response.status() == 403);
        cluster.change(Revocations.revoke(List.of("west"), 1_000));
        assertThat(host.get("/v1/read?volume=v").status()).isEqualTo(401);
    }
}
