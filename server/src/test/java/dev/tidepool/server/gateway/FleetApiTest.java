package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.v1.ListRequest;
import dev.tidepool.v1.WatchRequest;
import io.grpc.InsecureChannelCredentials;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FleetApiTest extends ServedCluster {
    private static final String SWITCHOVER = "{'volume':'v','server':'east','epoch':1}";

    @Test
    void aSwitchoverWakesAWatchAndItsRetryChangesNothing() {
        Http host = second.token(mint(Caller.Role.SERVER, "spare"));
        assertThat(host.get("/v1/watch?volume=v").at("/record/epoch")).isEqualTo("1");
        var watch = host.with("Tidepool-Timeout-Ms", "60000").postAsync("watch", "{'volume':'v','epoch':1}");
        assertThat(host.write("switchover", SWITCHOVER).status()).isEqualTo(403);

        String key = Http.keyAt(Instant.now());
        for (Http node : List.of(first, second)) {
            assertThat(node.key(key).post("switchover", SWITCHOVER).json())
                    .hasToString(
                            "{\"outcome\":\"ok\",\"record\":{\"epoch\":3,\"primary\":\"west\",\"secondary\":\"east\"}}");
        }
        assertThat(watch.join().at("/record/primary")).isEqualTo("west");
        assertThat(first.write("switchover", SWITCHOVER).summary()).isEqualTo("409 refused condition_failed");
        assertThat(host.with("Tidepool-Timeout-Ms", "100")
                        .get("/v1/watch?volume=v&epoch=3")
                        .json()
                        .has("record"))
                .isFalse();
        assertThat(host.get("/v1/watch?volume=w").summary()).isEqualTo("404 not_applied no_such_volume");
    }

    @Test
    void aServerListsOnlyItsOwnVolumesAndAPartialListMustBeAskedFor() {
        first.post("create", "{'volume':'w','primary':'west'}");
        Http west = first.token(mint(Caller.Role.SERVER, "west"));
        Http.Response page = west.get("/v1/list?server=west&limit=1");
        assertThat(page.at("/volumes/0/record/primary")).isEqualTo("east");
        page = west.get("/v1/list?server=west&after=" + page.at("/next"));
        assertThat(List.of(page.at("/volumes/0/volume"), page.at("/next"))).containsExactly("w", "");
        assertThat(first.post("list", "{'one_copy':true}").json().findValuesAsString("volume"))
                .containsExactly("w");

        for (String path : List.of("list", "list?server=east", "servers")) {
            assertThat(west.get("/v1/" + path).status()).isEqualTo(403);
        }
        assertThat(west.post("bar", asListed("east")).status()).isEqualTo(403);
        for (String query : List.of("limit=0", "limit=4294967297", "after=x", "one_copy=1", "server=")) {
            assertThat(first.get("/v1/list?" + query).summary()).isEqualTo("400 not_applied bad_input");
        }

        loseTheMajority();
        Http hasty = west.with("Tidepool-Timeout-Ms", "1000");
        assertThat(hasty.get("/v1/list?server=west").summary()).isEqualTo("503 not_applied no_majority");
        assertThat(hasty.get("/v1/list?server=west&partial=true").at("/complete"))
                .isEqualTo("false");
    }

    @Test
    void aBarredServerNeitherPromotesNorTakesCopies() {
        assertThat(first.post("remove-server", asListed("west")).summary()).isEqualTo("409 refused in_use");
        assertThat(first.post("bar", asListed("west")).summary()).isEqualTo("200 ok");
        assertThat(second.post("promote", PROMOTE).summary()).isEqualTo("409 refused condition_failed");
        assertThat(first.get("/v1/servers").at("/servers/2/barred")).isEqualTo("true");

        // The first node is a seed, and so among those that save a change before it is confirmed.
        assertThat(first.post("create", "{'volume':'w','primary':'west'}").message())
                .contains("barred");
        assertThat(first.post("unbar", asListed("west")).summary()).isEqualTo("200 ok");
        assertThat(first.post("remove-server", asListed("west")).summary()).isEqualTo("200 ok");
        assertThat(first.get("/v1/servers").json().findValuesAsString("server")).containsExactly("east", "spare");
    }

    @Test
    void grpcListsWatchesAndTellsItsHealthWithNoToken() {
        var headers = Map.of("authorization", "Bearer " + operatorToken);
        try (var grpc = new GrpcCaller(first.url(), InsecureChannelCredentials.create())) {
            assertThat(grpc.call("List", ListRequest.getDefaultInstance(), headers)
                            .getVolumes(0)
                            .getVolume())
                    .isEqualTo("v");
            var watch = WatchRequest.newBuilder().setVolume("v").build();
            assertThat(grpc.call("Watch", watch, headers).getRecord().getEpoch())
                    .isEqualTo(1);
            assertThat(List.of(grpc.health(""), grpc.health("tidepool.v1.Tidepool")))
                    .containsOnly(1);
            assertThatThrownBy(() -> grpc.health("other")).hasMessageStartingWith("NOT_FOUND");
        }
    }

    @Test
    void headIsAGetWithNoBody() throws IOException {
        String request = " /v1/read?volume=v HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer " + operatorToken
                + "\r\n\r\n";
        String whole = first.raw("GET" + request);
        assertThat(first.raw("HEAD" + request))
                .startsWith("HTTP/1.1 200")
                .isEqualTo(whole.substring(0, whole.indexOf('{')));
    }
}
