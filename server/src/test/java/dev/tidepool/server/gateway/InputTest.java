package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors;
import com.google.protobuf.UnknownFieldSet;
import dev.tidepool.v1.KeyValue;
import dev.tidepool.v1.TidepoolProto;
import dev.tidepool.v1.TransactRequest;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class InputTest extends ServedCluster {
    @Test
    void namesAreOpaqueAndValuesMayBeBinary() {
        for (String name : List.of("..", "a/b%2Fc?d&e=f+g #;", "卷😀é")) {
            assertThat(first.post("create", "{'volume':'" + name + "','primary':'east'}")
                            .summary())
                    .isEqualTo("200 ok");
            first.write(
                    "put", "{'volume':'" + name + "','server':'east','epoch':1,'key':'é','value':{'base64':'AP8='}}");
            String query = "/v1/get?key=%C3%A9&volume=" + URLEncoder.encode(name, StandardCharsets.UTF_8);
            assertThat(second.get(query).at("/values/0/base64")).isEqualTo("AP8=");
        }
    }

    @Test
    void badInputIsExplainedAndChangesNothing() {
        first.write("put", PUT.formatted("kept"));
        String put = PUT.formatted("x");
        Map.ofEntries(
                        Map.entry("", "expected a JSON object"),
                        Map.entry("{'volume':", "not JSON"),
                        Map.entry(put + "{}", "not JSON"),
                        Map.entry("[".repeat(10_000), "not JSON"),
                        Map.entry(put.replace("'k',", "'k','key':'j',"), "Duplicate"),
                        Map.entry(put.replace(",'value':'x'", ""), "`value` must be given"),
                        Map.entry(put.replace("'value'", "'vaule'"), "no field `vaule`"),
                        Map.entry(put.replace(":1", ":1.5"), "whole number"),
                        Map.entry(put.replace(":1", ":-1"), "whole number"),
                        Map.entry(put.replace(":1", ":0"), "epoch must be from 1"),
                        Map.entry(put.replace(":1", ":9999999999999999999"), "epoch must be from 1"),
                        Map.entry(put.replace("'v'", "''"), "1 to 128 bytes"),
                        Map.entry(put.replace("'v'", "'a\\n'"), "control character"),
                        Map.entry(put.replace("'x'", "'\\ud800'"), "Unicode"),
                        Map.entry(put.replace("'x'", "7"), "must be text"),
                        Map.entry(put.replace("'x'", "{'base64':'?'}"), "not base64"),
                        Map.entry(PUT.formatted("x".repeat(200_000)), "the limit is"))
                .forEach((body, message) -> {
                    Http.Response response = first.write("put", body);
                    assertThat(response.summary()).isEqualTo("400 not_applied bad_input");
                    assertThat(response.message()).contains(message);
                });
        assertThat(first.write("put", PUT.formatted("x".repeat(9_000))).summary())
                .isEqualTo("409 refused too_large");
        assertThat(first.write("attach", "{'volume':'v','server':'east','epoch':1,'secondary':'sapre'}")
                        .summary())
                .isEqualTo("503 not_applied no_such_server");
        assertThat(first.write("put", PUT.formatted("x".repeat(2_000_000))).status())
                .isEqualTo(413);
        assertThat(first.get("/v1/read?volume=%FF").message()).contains("UTF-8");
        assertThat(first.get("/v1/promote?volume=v").headers().firstValue("Allow"))
                .contains("POST");
        assertThat(first.get("/v2").summary()).isEqualTo("404 not_applied no_such_route");
        assertThat(first.post("create", "{'volume':'w','primary':'nobody'}").summary())
                .isEqualTo("503 not_applied no_such_server");
        assertThat(first.post("create", "{'volume':'v','primary':'west'}").summary())
                .isEqualTo("409 refused exists");
        assertThat(value()).isEqualTo("kept");
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrderAndGarbageEndsTheConnection() throws IOException {
        Function<String, String> get = path -> rawGet(path, "1.1");
        String answers = first.raw(get.apply("/v1/read?volume=v") + get.apply("/v1/whoami") + "not http\r\n\r\n");
        assertThat(answers).containsSubsequence("\"east\"", "\"operator\"", "400 Bad Request", "not valid HTTP");
    }

    @Test
    void silentConnectionsMakeWayAndCostNoCallerItsOwn() throws IOException {
        var silent = new ArrayList<Socket>();
        try (Socket caller = first.connect()) {
            byte[] request = rawGet("/v1/whoami", "1.1").getBytes(StandardCharsets.UTF_8);
            caller.getOutputStream().write(request);
            assertThat(caller.getInputStream().read()).isEqualTo('H');
            for (int i = 0; i < 1_100; i++) {
                silent.add(first.connect());
            }
            assertThat(silent.get(0).getInputStream().read()).isEqualTo(-1);
            caller.getOutputStream().write(rawGet("/v1/read?volume=v", "1.0").getBytes(StandardCharsets.UTF_8));
            assertThat(new String(caller.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .contains("\"east\"");
        } finally {
            for (Socket socket : silent) {
                socket.close();
            }
        }
    }

    @Test
    void grpcSharesKeysWithJsonAndRefusesFieldsThatItDoesNotKnow() {
        var write = KeyValue.newBuilder().setKey(ByteString.copyFromUtf8("k")).setValue(ByteString.copyFromUtf8("a"));
        var transaction = TransactRequest.newBuilder().setVolume("v").addWrites(write);
        String key = Http.keyAt(Instant.now());
        first.key(key).post("transact", "{'volume':'v','writes':[{'key':'k','value':'a'}]}");
        first.write("put", PUT.formatted("b"));
        try (var grpc = new GrpcCaller(second.url(), InsecureChannelCredentials.create())) {
            assertThat(grpc.call(
                                    "Transact",
                                    transaction.build(),
                                    Map.of("authorization", "Bearer " + operatorToken, "idempotency-key", key))
                            .hasReason())
                    .isFalse();

            write.setUnknownFields(
                    UnknownFieldSet.newBuilder().mergeVarintField(9, 1).build());
            TransactRequest newer = transaction.setWrites(0, write).build();
            var refused = catchThrowableOfType(
                    StatusRuntimeException.class,
                    () -> grpc.call(
                            "Transact",
                            newer,
                            Map.of(
                                    "authorization",
                                    "Bearer " + operatorToken,
                                    "idempotency-key",
                                    Http.keyAt(Instant.now()))));
            assertThat(refused.getStatus().getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
            assertThat(refused).hasMessageContaining("no fields [9] of KeyValue");
        }
        assertThat(value()).isEqualTo("b");
    }

    @Test
    void openApiFileHasExactlyTheRoutesAndFieldsThatAreServed() {
        JsonNode spec = first.get("/openapi.json").json();
        var described = new HashSet<String>();
        spec.get("paths")
                .properties()
                .forEach(path -> path.getValue()
                        .propertyNames()
                        .forEach(method -> described.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey())));
        for (Descriptors.MethodDescriptor method :
                TidepoolProto.getDescriptor().getServices().get(0).getMethods()) {
            described.add("POST /" + method.getService().getFullName() + "/" + method.getName());
            String body = "/paths/~1v1~1"
                    + method.getName().replaceAll("(?<=.)(?=[A-Z])", "-").toLowerCase(Locale.ROOT)
                    + "/post/requestBody/content/application~1json";
            assertThat(spec.at(body + "/schema/$ref").asString())
                    .endsWith("/" + method.getInputType().getName());
        }
        described.add("POST /grpc.health.v1.Health/Check");
        described.add("POST /grpc.health.v1.Health/Watch");
        assertThat(gateways.get(0).routes().names())
                .filteredOn(route -> !route.equals("GET /") && !route.startsWith("GET /page/"))
                .containsExactlyInAnyOrderElementsOf(described);

        for (Descriptors.Descriptor message : TidepoolProto.getDescriptor().getMessageTypes()) {
            JsonNode schema = spec.at("/components/schemas/" + message.getName());
            assertThat(schema.get("properties").propertyNames())
                    .containsExactlyElementsOf(message.getFields().stream()
                            .map(Descriptors.FieldDescriptor::getName)
                            .toList());
            assertThat(schema.get("required").valueStream().map(JsonNode::asString))
                    .containsExactlyElementsOf(message.getFields().stream()
                            .filter(field -> !field.hasPresence() && !field.isRepeated())
                            .map(Descriptors.FieldDescriptor::getName)
                            .toList());
        }
        assertThat(spec.findValuesAsString("$ref"))
                .allMatch(reference -> spec.at(reference.substring(1)).isObject());
    }

    private String rawGet(String path, String version) {
        return "GET " + path + " HTTP/" + version + "\r\nAuthorization: Bearer " + operatorToken + "\r\n\r\n";
    }
}
