package dev.tidepool.server.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.access.Revocations;
import dev.tidepool.cell.Action;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.roster.Protocol;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Slow;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.transport.KeyWatcher;
import dev.tidepool.transport.Renewal;
import dev.tidepool.transport.RenewalPermit;
import dev.tidepool.watch.ServerNews;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("try")
@Slow
class AgentCredentialTest extends AgentRig {
    private static final Duration HOUR = Duration.ofHours(1);
    private static final Duration YEAR = Duration.ofDays(365);

    @BeforeEach
    void createVolume() {
        operator.create(new NewVolume("v", "east", "west")).join();
    }

    @Test
    void aSlowFollowerGetsMergedNewsThatKeepsADeletion() throws Exception {
        var told = new CopyOnWriteArrayList<String>();
        var quick = new CopyOnWriteArrayList<ServerNews>();
        var mayGoOn = new CompletableFuture<Void>();
        try (var slow = operator.follow("west", news -> {
                    told.add(news.kind()
                            + (news.record() == null ? "" : " " + news.record().epoch()));
                    mayGoOn.join();
                });
                var other = operator.follow("west", quick::add)) {
            await(() -> !told.isEmpty() && !quick.isEmpty());
            operator.promote("v", "west", 1).join();
            operator.submit("v", new Action.Delete()).join();
            await(() -> quick.toString().contains("DELETED"));
            operator.create(new NewVolume("v", "east", "west")).join();
            await(() -> quick.stream()
                    .anyMatch(news -> news.record() != null && news.record().epoch() == 4));
            mayGoOn.complete(null);
            await(() -> told.contains("HELD 4"));
            assertThat(told)
                    .filteredOn(each -> each.matches("HELD.*|DELETED"))
                    .containsExactly("HELD 1", "DELETED", "HELD 4");
        }
    }

    @Test
    void aReadersAgentReadsAndChangesNothing() throws Exception {
        give(Credential.issue(
                cluster.cluster, Role.READER, "hosts", 0, Instant.now().plus(HOUR)));
        try (var agent = startForReaders()) {
            await(() -> get("/readyz").contains(" 200 "));
            assertThat(get("/v1/watch?volume=v")).contains(" 200 ", "east");
            assertThat(get("/v1/address?server=east")).contains(" 200 ", "address");
            assertThat(promote()).contains(" 403 ", "a reader changes nothing");
        }
    }

    @Test
    void renewsWhatIsAboutToExpireAndStartsWithThatOnceTheGivenOneHas() throws Exception {
        Credential first = issue(Role.SERVER, "west", HOUR);
        give(first);
        try (var agent = startWithCredential()) {
            await(() -> Files.exists(keptFile()));
        }
        assertThat(kept().expiry()).isAfter(first.expiry().plus(Duration.ofDays(7)));

        give(issue(Role.SERVER, "west", HOUR.negated()));
        try (var agent = startWithCredential()) {
            assertThat(promote()).contains("\"ok\"");
        }
    }

    @Test
    void aRevocationEndsTheRenewedCredentialTooAndANewOneIsTaken() throws Exception {
        give(issue(Role.SERVER, "west", HOUR));
        try (var agent = startWithCredential()) {
            await(() -> Files.exists(keptFile()));
            revoke();
            await(() -> get("/readyz").contains("credential_revoked"));
            assertThat(get("/metrics"))
                    .contains("tidepool_agent_not_ready{reason=\"credential_revoked\",server=\"west\"} 1");
            assertThat(put("v")).contains(" 401 ", "not_applied", "credential_revoked");
            for (String call : List.of("read?volume=v", "watch?volume=v&epoch=1", "list?server=west")) {
                assertThat(get("/v1/" + call)).as(call).contains(" 401 ", "credential_revoked");
            }

            give(Credential.issue(
                    cluster.cluster,
                    Role.SERVER,
                    "west",
                    Claims.MAX_GENERATION,
                    Instant.now().plus(YEAR)));
            await(() -> get("/readyz").contains(" 200 "));
        }
    }

    @Test
    void saysWhyItIsNotReadyWhenItWasNeverAdmitted() throws Exception {
        ClusterFile retired =
                cluster.cluster.withKeys(cluster.cluster.keys().withNewKey(2).activating(2));
        Map<String, Credential> byReason = Map.of(
                "credential_expired", issue(Role.SERVER, "west", HOUR.negated()),
                "key_unknown",
                        Credential.issue(
                                retired, Role.SERVER, "west", 0, Instant.now().plus(HOUR)));
        NodeProcess seed = cluster.process(0);
        await(() -> seed.loop().call(() -> seed.node().access().nowSeconds() > 0));
        for (var refused : byReason.entrySet()) {
            give(refused.getValue());
            try (var agent = startWithCredential()) {
                assertThat(get("/readyz")).contains(" 503 ", refused.getKey());
                // Some of these come while the agent is already asking for the cluster's time.
                for (int pauseMs = 0; pauseMs < 1_000; pauseMs += 200) {
                    Thread.sleep(pauseMs);
                    assertThat(put("v")).contains(" 401 ", refused.getKey());
                }
            }
            assertThat(keptFile()).doesNotExist();
        }
    }

    @Test
    void aKeyedWriteUsesItsTimeoutThoughTheAgentBeganInACut() throws Exception {
        give(issue(Role.SERVER, "west", YEAR));
        for (int node = 0; node < 4; node++) {
            cluster.stop(cluster.nodes.get(node));
        }
        try (var agent = startWithCredential()) {
            long startNs = System.nanoTime();
            assertThat(put("v")).contains("unknown", "no_majority");
            assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThan(Duration.ofSeconds(8));
        }
    }

    @Test
    void aBarredOrRemovedServerIsNotReady() throws Exception {
        give(issue(Role.SERVER, "west", YEAR));
        try (var agent = startWithCredential()) {
            await(() -> get("/readyz").contains(" 200 "));
            operator.inventory().bar("west").join();
            await(() -> get("/readyz").contains(" 503 "));
            assertThat(get("/readyz")).contains("\"barred\"", "tidepool unbar");
            operator.inventory().unbar("west").join();
            await(() -> get("/readyz").contains(" 200 "));
            operator.inventory().removeServer("west").join();
            await(() -> get("/readyz").contains("credential_revoked"));
        }
    }

    @Test
    void aServerIsForbiddenToBarAnother() throws IOException {
        give(issue(Role.SERVER, "west", YEAR));
        try (var client = TidepoolClient.builder()
                .rehearse(false)
                .noDefaultLocationsFile()
                .open(folder.resolve("given"))) {
            assertThat(client.inventory().bar("east").join().status()).isEqualTo(ServerChange.Status.FORBIDDEN);
        }
    }

    @Test
    void aKeyedWriteToAnothersVolumeIsInDoubtOnlyIfALaterTryCanApplyIt() throws IOException {
        operator.create(new NewVolume("foreign", "east", "spare")).join();
        give(issue(Role.SERVER, "west", YEAR));
        try (var agent = startWithCredential()) {
            assertThat(post(
                            "transact",
                            "{'volume':'foreign','server':'west','epoch':2,'writes':[{'key':'k','value':'v'}]}"))
                    .contains(" 504 ", "unknown", "forbidden", "east");
            assertThat(post(
                            "transact",
                            "{'volume':'foreign','server':'east','epoch':2,'writes':[{'key':'k','value':'v'}]}"))
                    .contains(" 403 ", "not_applied");
            String huge = "{'volume':'foreign','server':'west','epoch':1,'key':'k','value':'%s'}";
            assertThat(post("put", huge.formatted("x".repeat(40_000))))
                    .contains(" 403 ")
                    .as("no cell was asked, and the cached record may be old")
                    .doesNotContain("primary");
        }
    }

    @Test
    void keepsItsCredentialWhenAWorseOneIsPutInItsPlace() throws Exception {
        Credential good = issue(Role.SERVER, "west", YEAR);
        Credential longer = issue(Role.SERVER, "west", YEAR.plus(YEAR));
        Credential edited = new Credential("west", longer.claims(), good.keyId(), good.secret(), good.permit());
        give(good);
        try (var agent = startWithCredential()) {
            await(() -> Files.exists(keptFile()));
            for (Credential worse : List.of(
                    issue(Role.READER, "hosts", YEAR),
                    issue(Role.SERVER, "west", HOUR.negated()),
                    edited,
                    issue(Role.SERVER, "east", YEAR))) {
                give(worse);
                Thread.sleep((2 * KeyWatcher.EVERY_SECONDS + 1) * 1_000L);
                assertThat(promote()).as(worse.toString()).contains("\"ok\"");
            }
        }
        try (var agent = startWithCredential()) {
            assertThat(promote()).contains("\"ok\"");
        }
        give(edited);
        try (var agent = startWithCredential()) {
            await(() -> promote().contains("\"ok\""));
        }
        assertThat(kept()).isEqualTo(good);
    }

    @Test
    void oneNodeThatLacksTheNewKeyDoesNotSendItBackToTheOldOne() throws Exception {
        Path stale = folder.resolve("stale");
        cluster.cluster.write(stale);
        give(issue(Role.SERVER, "west", YEAR));
        try (var agent = startWithCredential()) {
            await(() -> Files.exists(keptFile()));
            ClusterFile both = cluster.cluster.withKeys(
                    cluster.cluster.keys().withNewKey(2).activating(2));
            both.write(cluster.file);
            for (int i = 0; i < cluster.nodes.size(); i++) {
                NodeProcess node = cluster.process(i);
                await(() -> node.keys().equals(both.keys()));
            }
            give(Credential.issue(both, Role.SERVER, "west", 0, Instant.now().plus(YEAR)));
            await(() -> kept().keyId() == 2);

            cluster.stop(cluster.nodes.get(6));
            cluster.start(cluster.nodes.get(6), stale);
            Instant end = Instant.now().plusSeconds(4 * KeyWatcher.EVERY_SECONDS);
            while (Instant.now().isBefore(end)) {
                get("/v1/read?volume=v");
                Thread.sleep(100);
            }
            cluster.stop(cluster.nodes.get(6));
            Thread.sleep((2 * KeyWatcher.EVERY_SECONDS + 1) * 1_000L);
            assertThat(kept().keyId()).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "replaced"})
    @Timeout(60)
    void followsTheSeedsOfANewCredentialWhenItsOwnAreGone(String oldSeed) throws Exception {
        var gone = new ClusterFile.Seed(oldSeed, cluster.nodes.get(0).address().replace(":7400", ":7401"));
        CredentialFile.of(cluster.cluster.withSeeds(List.of(gone)), issue(Role.SERVER, "west", HOUR.negated()))
                .write(folder.resolve("given"));
        try (var agent = startWithCredential()) {
            give(issue(Role.SERVER, "west", YEAR));
            await(() -> promote().contains("\"ok\""));
        }
    }

    @Test
    void aRenewalCannotCrossToAnotherKey() {
        ClusterFile both =
                cluster.cluster.withKeys(cluster.cluster.keys().withNewKey(2).activating(2));
        Credential old = issue(Role.SERVER, "west", HOUR);
        long now = Instant.now().getEpochSecond();

        assertThat(Renewal.offer(
                        both,
                        "west",
                        old.claims(),
                        new Renewal.Proof(2, old.secret(), old.permit()),
                        Protocol.OLDEST,
                        now,
                        lifeSeconds -> now + lifeSeconds))
                .isNull();
        Credential renewed = Objects.requireNonNull(Renewal.offer(
                        both,
                        "west",
                        old.claims(),
                        Renewal.Proof.of(old),
                        Protocol.OLDEST,
                        now,
                        lifeSeconds -> now + lifeSeconds))
                .appliedTo(old);
        assertThat(renewed)
                .isEqualTo(Credential.issue(cluster.cluster, Role.SERVER, "west", 0, renewed.expiry())
                        .renewableFor(Duration.ofDays(30), cluster.cluster));
    }

    @Test
    void aStolenCopyIsNotRenewedBesideTheServersOwn() {
        Credential stolen = issue(Role.SERVER, "west", HOUR);
        long now = Instant.now().getEpochSecond();
        Supplier<Optional<?>> renewal = () -> Optional.ofNullable(Renewal.offer(
                cluster.cluster,
                "west",
                stolen.claims(),
                Renewal.Proof.of(stolen),
                Protocol.OLDEST,
                now,
                life -> now + life));
        assertThat(renewal.get()).isPresent();

        KnownBug.expect(
                "stolen-credential-lives-on",
                "the thief's renewal",
                () -> assertThat(renewal.get()).as("the thief's renewal").isEmpty());
    }

    @Test
    void aCredentialWithNoPermitIsNeverRenewedAndReplacesOneThatWas() throws Exception {
        give(issue(Role.SERVER, "west", HOUR));
        try (var agent = startWithCredential()) {
            await(() -> Files.exists(keptFile()));
        }
        Credential ending = Credential.issue(
                cluster.cluster, Role.SERVER, "west", 0, Instant.now().plus(HOUR));
        give(ending);
        Instant renewedUntil = kept().expiry();
        try (var agent = startWithCredential()) {
            await(() -> !keptUntil(renewedUntil));
        }
        assertThat(kept()).isEqualTo(ending);
    }

    @Test
    void aShorterCredentialReplacesOneThatDoesNotRenew() throws Exception {
        give(Credential.issue(
                cluster.cluster, Role.SERVER, "west", 0, Instant.now().plus(YEAR)));
        Credential shorter = Credential.issue(
                cluster.cluster, Role.SERVER, "west", 0, Instant.now().plus(HOUR));
        try (var agent = startWithCredential()) {
            await(() -> Files.exists(keptFile()));
            give(shorter);
            await(() -> kept().equals(shorter));
        }
    }

    @Test
    void aWatchIsShownNothingOnceItsCredentialIsRevoked() throws Exception {
        give(issue(Role.SERVER, "west", YEAR));
        try (var agent = startWithCredential()) {
            var watch = new FutureTask<>(() -> get("/v1/watch?volume=v&epoch=1"));
            new Thread(watch).start();
            Thread.sleep(2_000); // If it has not subscribed by then, it is refused all the same.
            revoke();
            operator.promote("v", "east", 1).join();
            assertThat(watch.get()).doesNotContain("\"epoch\":2");
        }
    }

    @Test
    void aRenewalHasTheLifeThatTheIssuerSignedForThatCredential() {
        long now = Instant.now().getEpochSecond();
        Credential old = issue(Role.SERVER, "west", HOUR).renewableFor(Duration.ofDays(2), cluster.cluster);
        Function<RenewalPermit, Renewal.@Nullable Offer> offer = permit -> Renewal.offer(
                cluster.cluster,
                "west",
                old.claims(),
                new Renewal.Proof(old.keyId(), old.secret(), permit),
                Protocol.OLDEST,
                now,
                lifeSeconds -> now + lifeSeconds);

        assertThat(Objects.requireNonNull(offer.apply(old.permit())).expirySeconds() - now)
                .isBetween(48 * HOUR.toSeconds(), 48 * HOUR.toSeconds() + 60);
        assertThat(offer.apply(new RenewalPermit(YEAR.toSeconds(), old.permit().signature())))
                .isNull();
        assertThat(offer.apply(issue(Role.SERVER, "west", YEAR).permit())).isNull();
    }

    private boolean keptUntil(Instant expiry) {
        try {
            return kept().expiry().equals(expiry);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void revoke() {
        cluster.change(Revocations.revoke(List.of("west"), 0));
    }

    private String put(String volume) throws IOException {
        return post("transact", "{'volume':'" + volume + "','server':'west','writes':[{'key':'k','value':'v'}]}");
    }

    private String promote() throws IOException {
        return post("promote", "{'volume':'v','server':'west','epoch':1}");
    }

    private Credential kept() throws IOException {
        return ((CredentialFile) AccessFile.read(keptFile())).credential();
    }

    private Path keptFile() {
        return folder.resolve("data/credential");
    }
}
