package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.Message;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.v1.AttachAllRequest;
import dev.tidepool.v1.AttachRequest;
import dev.tidepool.v1.CheckAllRequest;
import dev.tidepool.v1.ClaimRequest;
import dev.tidepool.v1.PromoteAllRequest;
import dev.tidepool.v1.ReadAllRequest;
import dev.tidepool.v1.VolumeRequest;
import dev.tidepool.volumes.Remark;
import io.grpc.InsecureChannelCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class PromoteAllTest extends ServedCluster {
    private static String all(String... items) {
        return "{'promotes':[" + String.join(",", items) + "]}";
    }

    private static String copies(int count) {
        return all(String.join(",", Collections.nCopies(count, PROMOTE)));
    }

    private static String summary(JsonNode line) {
        return String.join(
                " ",
                Stream.of("index", "volume", "outcome", "reason")
                        .filter(line::has)
                        .map(field -> line.get(field).asString())
                        .toList());
    }

    private static List<String> answers(Http caller, String json) {
        return caller.lines("promote-all", json)
                .map(PromoteAllTest::summary)
                .sorted()
                .toList();
    }

    private Http west() {
        return first.token(mint(Caller.Role.SERVER, "west"));
    }

    private String epoch() {
        return second.get("/v1/read?volume=v").at("/record/epoch");
    }

    /** The class's timeout ends the wait. */
    @Test
    void eachOfAnOperatorsActionsIsLoggedThoughThousandsEndAtOnce() throws IOException, InterruptedException {
        NodeProcess node = cluster.process(0);
        node.loop()
                .runAndWait(() -> IntStream.range(0, 5_000)
                        .forEach(i -> node.logbook().writeAction("ops", new Remark(i, "v", 0, 0, "one of many"))));
        Path log = folder.resolve("n0/history/actions.log");
        while (!Files.exists(log)
                || Files.readAllLines(log).stream()
                                .filter(line -> line.contains("one of many"))
                                .count()
                        < 5_000) {
            Thread.sleep(50);
        }
    }

    /** A server may have only 64 of these under way at a node. */
    @Test
    void readsChecksAndAttachesTakeTurnsAndEachIsAnswered() {
        Http east = first.token(mint(Caller.Role.SERVER, "east"));
        String reads = "7,".repeat(1_000) + String.join(",", Collections.nCopies(1_048, "{'volume':'v'}"));
        assertThat(east.lines("read-all", "{'reads':[" + reads + "]}")
                        .map(line -> line.get("outcome").asString()))
                .hasSize(2_048)
                .filteredOn("ok"::equals)
                .hasSize(1_048);

        String attach = "{'volume':'v','server':'east','epoch':1,'secondary':'spare'}";
        assertThat(east.lines("attach-all", "{'attaches':[" + attach + "," + attach.replace("east", "west") + "]}")
                        .map(PromoteAllTest::summary))
                .containsExactlyInAnyOrder("0 v ok", "1 v not_applied forbidden");
        String check = "{'volume':'v','server':'east','epoch':%d}";
        assertThat(east.lines("check-all", "{'checks':[" + check.formatted(1) + "," + check.formatted(2) + "]}")
                        .map(PromoteAllTest::summary))
                .containsExactlyInAnyOrder("0 v refused condition_failed", "1 v ok");

        Http tenant = first.token(mint(new Caller(Caller.Role.READER, "host", "acme/")));
        assertThat(tenant.lines("read-all", "{'reads':[{'volume':'v'}]}").map(PromoteAllTest::summary))
                .containsExactly("0 v not_applied forbidden");
    }

    @Test
    void itemsWhoseTurnComesTooLateAreNotBegun() {
        assertThat(epoch()).isEqualTo("1");
        cluster.nodes.subList(3, 7).forEach(cluster::stop);
        String reads = "{'reads':[" + String.join(",", Collections.nCopies(500, "{'volume':'v'}")) + "]}";
        assertThat(first.with("Tidepool-Timeout-Ms", "300")
                        .lines("read-all", reads)
                        .map(line -> line.get("reason").asString()))
                .hasSize(500)
                .containsOnly("no_majority", "overloaded");
    }

    @Test
    void eachItemIsJudgedByItself() {
        first.post("create", "{'volume':'lost','primary':'east','secondary':'west'}");
        first.post("promote", "{'volume':'lost','server':'east','epoch':1}");
        String call = all(
                "7",
                PROMOTE.replace("west", "east"),
                PROMOTE.replace("'v'", "'lost'"),
                PROMOTE.replace("'v'", "'absent'"),
                PROMOTE.replace("epoch", "epoc"),
                PROMOTE.replace("1", "0"),
                PROMOTE);
        assertThat(answers(west(), call))
                .containsExactly(
                        "0 not_applied bad_input",
                        "1 v not_applied forbidden",
                        "2 lost refused condition_failed",
                        "3 absent not_applied no_such_volume",
                        "4 not_applied bad_input",
                        "5 not_applied bad_input",
                        "6 v ok");
        assertThat(second.get("/v1/read?volume=v").at("/record/primary")).isEqualTo("west");
    }

    @Test
    void anItemAndASinglePromoteShareTheirKey() {
        assertThat(answers(first.key("once"), all(PROMOTE))).containsExactly("0 v ok");
        first.post("attach", "{'volume':'v','server':'west','epoch':2,'secondary':'east'}");
        assertThat(second.key("once").post("promote", PROMOTE).summary()).isEqualTo("200 ok");
        assertThat(answers(second.key("once"), all(PROMOTE))).containsExactly("0 v ok");
        assertThat(answers(second, all(PROMOTE))).containsExactly("0 v refused condition_failed");
    }

    @Test
    void aBadCallAppliesNothing() {
        Http.Response huge = first.post("promote-all", copies(2_049));
        assertThat(huge.summary()).isEqualTo("413 not_applied body_too_large");
        assertThat(huge.message()).contains("at most 2048");
        for (String body : List.of(PROMOTE, "[" + PROMOTE + "]", "{'promotes':" + PROMOTE + "}", all(PROMOTE, "{"))) {
            assertThat(first.post("promote-all", body).summary()).isEqualTo("400 not_applied bad_input");
        }
        assertThat(first.token("none").post("promote-all", all(PROMOTE)).status())
                .isEqualTo(401);
        assertThat(answers(first, all())).isEmpty();
        assertThat(epoch()).isEqualTo("1");
    }

    @Test
    void itemsBeyondAServersShareAreToldSoWhileTheOthersWait() {
        loseTheMajority();
        try (Stream<JsonNode> lines =
                west().with("Tidepool-Timeout-Ms", "60000").lines("promote-all", copies(513))) {
            JsonNode line = lines.findFirst().orElseThrow();
            assertThat(summary(line)).isEqualTo("512 v not_applied overloaded");
            assertThat(line.get("retry_after_ms").asInt()).isPositive();
            assertThat(west().post("promote", PROMOTE).status()).isEqualTo(429);
        }
    }

    @Test
    void aStreamEndsBeforeTheNextAnswerAndNeedsNoChunks() throws IOException {
        String body = all(PROMOTE).replace('\'', '"');
        String call = "POST /v1/promote-all HTTP/1.1\r\nAuthorization: Bearer " + operatorToken
                + "\r\nContent-Type: application/json\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        assertThat(first.raw(call + call.replace("HTTP/1.1", "HTTP/1.0")))
                .containsOnlyOnce("chunked")
                .contains("\"volume\":\"v\"}\n\r\n0\r\n\r\nHTTP/1.1 200")
                .endsWith("\"volume\":\"v\"}\n");
    }

    @Test
    void overGrpcARefusalIsAMessage() {
        var claim = ClaimRequest.newBuilder().setVolume("v").setEpoch(1);
        var call = PromoteAllRequest.newBuilder()
                .addPromotes(claim)
                .addPromotes(claim.setServer("spare"))
                .addPromotes(claim.setServer("west"));
        var replies = new ArrayList<String>();
        try (var grpc = new GrpcCaller(first.url(), InsecureChannelCredentials.create())) {
            Map<String, String> headers = Map.of("authorization", "Bearer " + operatorToken);
            assertThat(grpc.stream("PromoteAll", PromoteAllRequest.getDefaultInstance(), headers))
                    .isExhausted();
            grpc.stream("PromoteAll", call.build(), headers)
                    .forEachRemaining(reply -> replies.add(reply.getIndex() + " " + reply.getOutcome()));
        }
        assertThat(replies).containsExactlyInAnyOrder("0 NOT_APPLIED", "1 REFUSED", "2 OK");
    }

    @Test
    void grpcTakesTheOtherKindsToo() {
        Map<String, Message> calls = Map.of(
                "ReadAll",
                ReadAllRequest.newBuilder()
                        .addReads(VolumeRequest.newBuilder().setVolume("v"))
                        .build(),
                "CheckAll",
                CheckAllRequest.newBuilder()
                        .addChecks(ClaimRequest.newBuilder()
                                .setVolume("v")
                                .setServer("east")
                                .setEpoch(1))
                        .build(),
                "AttachAll",
                AttachAllRequest.newBuilder()
                        .addAttaches(AttachRequest.newBuilder()
                                .setVolume("v")
                                .setServer("east")
                                .setEpoch(1)
                                .setSecondary("spare"))
                        .build());
        try (var grpc = new GrpcCaller(first.url(), InsecureChannelCredentials.create())) {
            for (String name : List.of("ReadAll", "CheckAll", "AttachAll")) {
                assertThat(grpc.stream(name, calls.get(name), Map.of("authorization", "Bearer " + operatorToken)))
                        .toIterable()
                        .map(reply -> reply.getVolume() + " " + reply.getOutcome())
                        .containsExactly("v OK");
            }
        }
        assertThat(epoch()).isEqualTo("2");
    }

    @Test
    void inJavaBadInputSendsNothing() throws IOException {
        try (var client = TidepoolClient.builder().rehearse(false).open(cluster.file)) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> client.promoteAll("east", new TreeMap<>(Map.of("v", 1L, "w\n", 1L))));
            var replies = client.promoteAll("west", Map.of("v", 1L, "absent", 1L));
            assertThat(replies)
                    .hasEntrySatisfying("v", reply -> assertThat(reply.join()).isInstanceOf(Reply.Ok.class))
                    .hasEntrySatisfying(
                            "absent", reply -> assertThat(reply.join()).isInstanceOf(Reply.NotApplied.class));
        }
    }
}
