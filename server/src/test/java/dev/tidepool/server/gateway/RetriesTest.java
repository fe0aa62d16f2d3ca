package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.roster.RosterChange;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.topology.Site;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetriesTest extends ServedCluster {
    /** More than a cell keeps receipts for. */
    private static final int MANY = 70;

    @Test
    void retryAtAnotherNodeGetsTheFirstAnswerAndChangesNothing() {
        String key = Http.keyAt(Instant.now());
        String cas = "{'volume':'v','key':'k','expected':'','value':'a'}";
        assertThat(first.key(key).post("cas", cas).summary()).isEqualTo("200 ok");
        first.write("put", PUT.formatted(""));

        assertThat(second.key(key).post("cas", cas).summary()).isEqualTo("200 ok");
        assertThat(value()).isEmpty();

        assertThat(second.key(key)
                        .post("put", PUT.formatted("same key, other request"))
                        .summary())
                .isEqualTo("200 ok");
        assertThat(value()).isEqualTo("same key, other request");
    }

    @Test
    void retryAfterManyWritesGetsTheFirstAnswerAndIsNotAppliedAgain() {
        String key = Http.keyAt(Instant.now());
        first.key(key).post("put", PUT.formatted("old"));
        for (int i = 0; i < MANY; i++) {
            first.write("put", PUT.formatted("new"));
        }
        assertThat(second.key(key).post("put", PUT.formatted("old")).summary()).isEqualTo("200 ok");
        assertThat(value()).isEqualTo("new");
    }

    @Test
    void aServerWithNoCopyAndAFastClockSpoilsNothing() {
        String key = Http.keyAt(Instant.now());
        Http spare = first.token(mint(Caller.Role.SERVER, "spare"));
        for (int i = 0; i < MANY; i++) {
            Http fast = spare.key(Http.keyAt(Instant.now().plusSeconds(1)));
            assertThat(fast.post("put", PUT.formatted("x").replace("east", "spare"))
                            .summary())
                    .isEqualTo("409 refused condition_failed");
        }
        String attach = "{'volume':'v','server':'east','epoch':1,'secondary':'spare'}";
        assertThat(second.key(key).post("attach", attach).summary()).isEqualTo("200 ok");
    }

    @Test
    void promoteWithAFastClockIsGrantedAndItsRetryFindsTheAnswer() {
        Http fast = second.key(Http.keyAt(Instant.now().plusSeconds(3_600)));
        assertThat(fast.post("promote", PROMOTE).summary()).isEqualTo("200 ok");
        first.write("attach", "{'volume':'v','server':'west','epoch':2,'secondary':'spare'}");
        assertThat(fast.post("promote", PROMOTE).summary()).isEqualTo("200 ok");
    }

    @Test
    void promoteWithASlowClockIsNotShutOutByABusyPrimary() {
        for (int i = 0; i < MANY; i++) {
            first.write("put", PUT.formatted("busy"));
        }
        Http slow = second.key(Http.keyAt(Instant.now().minusSeconds(3_600)));
        assertThat(slow.post("promote", PROMOTE).at("/record/primary")).isEqualTo("west");
        assertThat(slow.post("promote", PROMOTE.replace("west", "east")).summary())
                .isEqualTo("409 refused condition_failed");

        first.write("attach", "{'volume':'v','server':'west','epoch':2,'secondary':'spare'}");
        assertThat(slow.post("promote", PROMOTE).summary()).isEqualTo("200 ok");
    }

    @Test
    void promoteTakesAnyKeyAndItsRetryFindsTheGrant() {
        int epoch = 1;
        for (String key :
                List.of(UUID.randomUUID().toString(), "\"quoted, with spaces\"", "\"", "1", "", "x".repeat(1_000))) {
            String promote = "{'volume':'v','server':'west','epoch':" + epoch + "}";
            assertThat(first.key(key).post("promote", promote).summary()).isEqualTo("200 ok");
            String attach = "{'volume':'v','server':'west','epoch':" + (epoch + 1) + ",'secondary':'east'}";
            assertThat(first.post("attach", attach).summary()).isEqualTo("200 ok");
            Http.Response retry = second.key(key).post("promote", promote);
            assertThat(retry.summary()).isEqualTo("200 ok");
            assertThat(retry.at("/record/epoch")).isEqualTo("" + (epoch + 1));
            epoch += 2;
        }
    }

    @Test
    void everySpellingOfAUuidIsOneKey() {
        String lower = new UUID(Instant.now().toEpochMilli() << 16 | 0x7abc, Long.MIN_VALUE | 0xdef).toString();
        List<String> spellings = List.of(lower, lower.toUpperCase(Locale.ROOT), lower.replace("7abc", "7ABC"));
        for (String firstTry : spellings) {
            String cas = "{'volume':'v','key':'" + firstTry + "','expected':'','value':'a'}";
            assertThat(first.key(firstTry).post("cas", cas).summary()).isEqualTo("200 ok");
            assertThat(spellings)
                    .map(retry -> second.key(retry).post("cas", cas).summary())
                    .containsOnly("200 ok");
        }
    }

    @Test
    void aRefusalThatALaterTryCanOverturnIsUnknownAndShowsTheRecord() {
        cluster.change(new RosterChange().barServer("west", true));
        Http keyed = first.key(Http.keyAt(Instant.now()));
        String attach = "{'volume':'v','server':'west','epoch':2,'secondary':'spare'}";
        List<Http.Response> withheld = List.of(keyed.post("promote", PROMOTE), keyed.post("attach", attach));
        assertThat(withheld).map(Http.Response::summary).containsExactly("504 unknown barred", "504 unknown forgotten");
        assertThat(withheld).map(each -> each.at("/record/primary")).containsOnly("east");

        cluster.change(new RosterChange().barServer("west", false));
        assertThat(keyed.post("promote", PROMOTE).summary()).isEqualTo("200 ok");
        assertThat(keyed.post("attach", attach).summary()).isEqualTo("200 ok");
    }

    @Test
    void lateDeleteSparesTheNextVolumeOfThatName() {
        String key = Http.keyAt(Instant.now());
        assertThat(first.key(key).post("delete", "{'volume':'v'}").summary()).isEqualTo("200 ok");
        assertThat(second.get("/v1/read?volume=v").summary()).isEqualTo("404 not_applied no_such_volume");
        assertThat(first.write("create", "{'volume':'v','primary':'spare'}").at("/record/epoch"))
                .isEqualTo("3");

        assertThat(second.key(key).post("delete", "{'volume':'v'}").at("/outcome"))
                .isEqualTo("unknown");
        assertThat(first.get("/v1/read?volume=v").at("/record/primary")).isEqualTo("spare");
    }

    @Test
    void lateCreateDoesNotBringBackADeletedVolume() {
        String create = "{'volume':'w','primary':'east'}";
        // Ahead of the delete's key, so that only the creation's own receipt can stop the retry.
        String key = Http.keyAt(Instant.now().plusSeconds(1));
        String earlier = Http.keyAt(Instant.now());
        assertThat(first.key(key).post("create", create).summary()).isEqualTo("200 ok");
        assertThat(second.key(key).post("create", create).summary()).isEqualTo("200 ok");
        assertThat(first.key(earlier).post("delete", "{'volume':'w'}").summary())
                .isEqualTo("200 ok");

        assertThat(second.key(key).post("create", create).summary()).isEqualTo("504 unknown forgotten");
        assertThat(first.get("/v1/read?volume=w").summary()).isEqualTo("404 not_applied no_such_volume");
        assertThat(first.key(Http.keyAt(Instant.now().plusSeconds(1)))
                        .post("create", create)
                        .at("/record/epoch"))
                .isEqualTo("3");
    }

    @Test
    void norDoesOneWithNoKey() {
        String create = "{'volume':'w','primary':'east'}";
        assertThat(first.post("create", create).summary()).isEqualTo("200 ok");
        assertThat(first.write("delete", "{'volume':'w'}").summary()).isEqualTo("200 ok");

        Http.Response late = second.post("create", create);
        assertThat(late.summary()).isEqualTo("400 not_applied bad_input");
        assertThat(late.message()).contains("was deleted", "Idempotency-Key");
        assertThat(first.get("/v1/read?volume=w").status()).isEqualTo(404);
        assertThat(first.write("create", create).at("/record/epoch")).isEqualTo("3");
    }

    // A try that was abandoned and arrives late looks just like a further retry.
    @Test
    void createThatWasToldExistsNeverCreates() {
        String create = "{'volume':'v','primary':'spare'}";
        String earlier = Http.keyAt(Instant.now());
        String key = Http.keyAt(Instant.now().plusSeconds(1));
        assertThat(second.key(key).post("create", create).summary()).isEqualTo("409 refused exists");
        assertThat(first.key(key).post("create", create).summary()).isEqualTo("409 refused exists");
        assertThat(first.key(earlier).post("delete", "{'volume':'v'}").summary())
                .isEqualTo("200 ok");

        assertThat(first.key(key).post("create", create).summary()).isEqualTo("504 unknown forgotten");
        assertThat(first.get("/v1/read?volume=v").status()).isEqualTo(404);
    }

    @Test
    void writeThatWasToldNoSuchVolumeSparesTheNextVolume() {
        first.write("delete", "{'volume':'v'}");
        for (String name : List.of("v", "never-used")) {
            String key = Http.keyAt(Instant.now());
            String volume = "{'volume':'" + name + "'}";
            assertThat(second.key(key).post("delete", volume).summary()).isEqualTo("404 not_applied no_such_volume");
            assertThat(first.write("create", volume.replace("}", ",'primary':'east'}"))
                            .summary())
                    .isEqualTo("200 ok");

            assertThat(first.key(key).post("delete", volume).summary()).isEqualTo("504 unknown forgotten");
            assertThat(first.write("delete", volume).summary()).isEqualTo("200 ok");
        }
    }

    @Test
    void keyedPromoteOfAMissingVolumeIsUnknown() {
        first.write("delete", "{'volume':'v'}");
        assertThat(first.write("promote", PROMOTE).summary()).isEqualTo("504 unknown no_such_volume");
        String unborn = PROMOTE.replace("'v'", "'w'");
        assertThat(first.write("promote", unborn).summary()).isEqualTo("504 unknown no_such_volume");
        assertThat(first.post("promote", unborn).summary()).isEqualTo("404 not_applied no_such_volume");
    }

    @Test
    void attachThatWasToldNoSuchServerIsGrantedOnceTheServerIsAdded() {
        String attach = "{'volume':'v','server':'east','epoch':1,'secondary':'new'}";
        String key = Http.keyAt(Instant.now());
        assertThat(first.key(key).post("attach", attach).summary()).isEqualTo("503 not_applied no_such_server");
        cluster.change(new RosterChange().addServer("new", new Site("z", "elsewhere")));

        assertThat(second.key(key).post("attach", attach).summary()).isEqualTo("200 ok");
    }

    @Test
    void writeNeedsAKeyWithATimeThatIsNotInTheFuture() {
        assertThat(first.post("put", PUT.formatted("a")).message()).contains("needs an Idempotency-Key");
        assertThat(first.key(UUID.randomUUID().toString())
                        .post("put", PUT.formatted("a"))
                        .message())
                .contains("UUIDv7");
        assertThat(first.key(Http.keyAt(Instant.now().plusSeconds(600)))
                        .post("put", PUT.formatted("a"))
                        .message())
                .contains("ahead");
        assertThat(value()).isEmpty();

        var uuid = new UUID(Instant.now().toEpochMilli() << 16 | 0x7123, Long.MIN_VALUE | 5);
        assertThat(first.key('"' + uuid.toString() + '"')
                        .post("put", PUT.formatted("a"))
                        .summary())
                .isEqualTo("200 ok");
    }

    @Test
    void withoutAMajorityAKeyedWriteIsUnknownAndItsRetrySettlesIt() throws IOException {
        loseTheMajority();
        String key = Http.keyAt(Instant.now());
        Http hasty = first.with("Tidepool-Timeout-Ms", "200");
        assertThat(hasty.get("/v1/read?volume=v").summary()).isEqualTo("503 not_applied no_majority");
        assertThat(hasty.post("promote", PROMOTE).summary()).isEqualTo("503 not_applied no_majority");
        assertThat(hasty.key(key).post("put", PUT.formatted("a")).summary()).isEqualTo("504 unknown no_majority");

        cluster.start(cluster.nodes.get(3));
        assertThat(second.key(key).post("put", PUT.formatted("a")).summary()).isEqualTo("200 ok");
    }

    @Test
    void overloadIsToldAtOnceAndLeavesRoomForAPromote() throws IOException {
        loseTheMajority();
        Http patient = first.with("Tidepool-Timeout-Ms", "60000");
        var reads = new ArrayList<CompletableFuture<Http.Response>>();
        for (int i = 0; i < 257; i++) {
            reads.add(patient.postAsync("read", "{'volume':'v'}"));
        }
        var turnedAway = (Http.Response)
                CompletableFuture.anyOf(reads.toArray(CompletableFuture[]::new)).join();
        assertThat(turnedAway.summary()).isEqualTo("429 not_applied overloaded");
        assertThat(turnedAway.headers().firstValue("Retry-After")).contains("1");
        assertThat(first.with("Tidepool-Timeout-Ms", "100")
                        .post("promote", PROMOTE)
                        .at("/reason"))
                .isEqualTo("no_majority");

        cluster.start(cluster.nodes.get(3));
        assertThat(reads.stream().map(CompletableFuture::join).filter(read -> read.status() == 200))
                .hasSize(256);
        assertThat(first.get("/v1/read?volume=v").summary()).isEqualTo("200 ok");
    }
}
