package dev.tidepool.server.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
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
    void javaTakesNoOtherSitesCertificateFromWhoeverHasANodesFiles(@TempDir Path folder) throws Exception {
        Path cluster = folder.resolve("cluster");
        Authority.create(cluster, 1, List.of("pool.example"), null);
        Authority ofNodes = Authority.read(cluster);
        X509TrustManager java = trusting(cluster);

        java.checkServerTrusted(chainFor("n1.pool.example", ofNodes), "ECDHE_ECDSA");
        assertThatThrownBy(() -> java.checkServerTrusted(chainFor("bank.example", ofNodes), "ECDHE_ECDSA"))
                .hasMessageContaining("name constraints");
    }

    @Test
    void callersGoOnTrustingNodesThatAreGivenMoreNames(@TempDir Path folder) throws Exception {
        Path cluster = folder.resolve("cluster");
        Authority.create(cluster, 1, List.of("pool.example"), null);
        Authority first = Authority.read(cluster);
        X509TrustManager earlier = trusting(cluster);
        Authority.create(cluster, 1, List.of("pool.example", "more.example"), first);

        earlier.checkServerTrusted(chainFor("n1.pool.example", Authority.read(cluster)), "ECDHE_ECDSA");
        trusting(cluster).checkServerTrusted(chainFor("n1.pool.example", first), "ECDHE_ECDSA");
        Files.delete(Authority.rootFile(cluster));
        assertThatThrownBy(() -> Authority.create(cluster, 1, List.of(), first)).hasMessageContaining("--new-root");
    }

    private static X509TrustManager trusting(Path cluster) throws IOException, GeneralSecurityException {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        try (InputStream in = Files.newInputStream(Authority.certificateFile(cluster))) {
            trusted.setCertificateEntry(
                    "cluster", CertificateFactory.getInstance("X.509").generateCertificate(in));
        }
        var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        managers.init(trusted);
        return (X509TrustManager) managers.getTrustManagers()[0];
    }

    /** Signed with no regard for the constraints. */
    private static X509Certificate[] chainFor(String host, Authority signer)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        X509Certificate own = signer.certificate();
        var leaf = new JcaX509v3CertificateBuilder(
                        own,
                        BigInteger.ONE,
                        own.getNotBefore(),
                        own.getNotAfter(),
                        new X500Principal("O=any"),
                        KeyPairGenerator.getInstance("EC").generateKeyPair().getPublic())
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(PermittedNames.nameOf(host)))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.key()));
        return new X509Certificate[] {new JcaX509CertificateConverter().getCertificate(leaf), own};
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
