package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.HttpServer;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.server.gateway.http.Tls;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandshakeTest {
    private final Semaphore begun = new Semaphore(0);
    private final Semaphore mayEnd = new Semaphore(1);

    @Test
    void aHandshakeThatTakesLongHoldsUpNoCall(@TempDir Path folder) throws Exception {
        Path file = Files.createFile(folder.resolve("cluster"));
        Authority.create(file, 1, List.of("127.0.0.1"), null);
        var keys = (X509ExtendedKeyManager) Authority.read(file).serverFor(List.of("127.0.0.1"), 1);
        Routes routes = new Routes().get("/", Caller.Role.NONE, exchange -> exchange.json(Code.OK, Map.of()));
        var bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (var server = new HttpServer(bind, Tls.of(new Slow(keys), false), headers -> Caller.ANYONE, routes)) {
            Http early = caller(file, server);
            assertThat(early.get("/").status()).isEqualTo(200);
            begun.acquire();

            Http late = caller(file, server);
            var waiting = CompletableFuture.supplyAsync(() -> late.get("/"));
            begun.acquire();
            assertThat(early.get("/").status()).isEqualTo(200);

            mayEnd.release();
            assertThat(waiting.get().status()).isEqualTo(200);
        }
    }

    private static Http caller(Path file, HttpServer server) throws Exception {
        HttpClient client = HttpClient.newBuilder()
                .sslContext(Http.trusting(Authority.certificateFile(file)))
                .build();
        return new Http(client, "https://127.0.0.1:" + server.port(), List.of());
    }

    private final class Slow extends X509ExtendedKeyManager {
        private final X509ExtendedKeyManager keys;

        Slow(X509ExtendedKeyManager keys) {
            this.keys = keys;
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            begun.release();
            mayEnd.acquireUninterruptibly();
            return keys.getPrivateKey(alias);
        }

        @Override
        public String chooseEngineServerAlias(String type, Principal[] issuers, SSLEngine engine) {
            return keys.chooseEngineServerAlias(type, issuers, engine);
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return keys.getCertificateChain(alias);
        }

        @Override
        public String[] getServerAliases(String type, Principal[] issuers) {
            return keys.getServerAliases(type, issuers);
        }

        @Override
        public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
            return keys.chooseServerAlias(type, issuers, socket);
        }

        @Override
        public String[] getClientAliases(String type, Principal[] issuers) {
            return keys.getClientAliases(type, issuers);
        }

        @Override
        public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
            return keys.chooseClientAlias(types, issuers, socket);
        }
    }
}
