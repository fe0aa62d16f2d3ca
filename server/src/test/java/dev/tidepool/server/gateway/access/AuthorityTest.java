package dev.tidepool.server.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityTest {
    @Test
    void aCertificateTakesNoDateFromTheClock(@TempDir Path folder) throws IOException {
        Path cluster = folder.resolve("cluster");
        Authority.create(cluster, 1, List.of(), null);
        X509Certificate certificate = Authority.read(cluster).certificate();
        assertThat(certificate.getNotBefore().toInstant()).isEqualTo(Instant.EPOCH);
        assertThat(certificate.getNotAfter().toInstant()).isEqualTo(Instant.parse("9999-12-31T23:59:59Z"));
    }

    @Test
    void itSignsOnlyForTheClustersNamesAndKeepsItsKeyWhenTheyChange(@TempDir Path folder) throws IOException {
        Path cluster = folder.resolve("cluster");
        List<String> hosts = List.of(
                "n1.pool.example",
                "N2.Pool.Example",
                "bank.example",
                "xpool.example",
                "127.1.0.1",
                "127.1.7.9",
                "127.2.0.1",
                "::1",
                Authority.nameOf(1),
                Authority.nameOf(2));
        Authority.create(cluster, 1, Authority.namesFor(List.of("pool.example"), List.of("n1.pool.example:1")), null);
        Authority byDomain = Authority.read(cluster);
        assertThat(hosts)
                .filteredOn(byDomain::permits)
                .containsExactly("n1.pool.example", "N2.Pool.Example", Authority.nameOf(1));
        assertThat(byDomain.certificate().getCriticalExtensionOIDs()).contains("2.5.29.30");

        List<String> names =
                Authority.namesFor(List.of("127.1.3.3/22"), List.of("127.1.0.1:1", "127.2.0.1:1", "127.2.0.1:2"));
        assertThat(names).containsExactly("127.1.3.3/22", "127.2.0.1");
        Authority.create(cluster, 1, names, byDomain);
        Authority byAddress = Authority.read(cluster);
        assertThat(hosts).filteredOn(byAddress::permits).containsExactly("127.1.0.1", "127.2.0.1", Authority.nameOf(1));
        assertThat(byAddress.certificate().getPublicKey())
                .isEqualTo(byDomain.certificate().getPublicKey());

        for (String bad : List.of("", "*.example", ".example", "127.0.0.0/33", "127.0.0.0/x", "pool.example/8")) {
            assertThatThrownBy(() -> Authority.namesFor(List.of(bad), List.of()))
                    .as(bad)
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void itsNamesCanBeGivenAgain(@TempDir Path folder) throws IOException {
        Path cluster = folder.resolve("cluster");
        Authority.create(cluster, 1, List.of("pool.example", "127.1.0.0/16", "::1"), null);
        Authority first = Authority.read(cluster);
        Authority.create(cluster, 1, first.names(), first);
        assertThat(Authority.read(cluster).names())
                .containsExactly("pool.example", "127.1.0.0/16", "::1/128", Authority.nameOf(1));
    }
}
