package dev.tidepool.server.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityTest {
    @Test
    void aCertificateTakesNoDateFromTheClock(@TempDir Path folder) throws IOException {
        Path cluster = folder.resolve("cluster");
        Authority.create(cluster, 1);
        X509Certificate certificate = Authority.read(cluster).certificate();
        assertThat(certificate.getNotBefore().toInstant()).isEqualTo(Instant.EPOCH);
        assertThat(certificate.getNotAfter().toInstant()).isEqualTo(Instant.parse("9999-12-31T23:59:59Z"));
    }
}
