package dev.tidepool.server.gateway;

import dev.tidepool.server.gateway.http.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A caller of one gateway, with the JDK's client. JSON is given with single quotes. */
record Http(HttpClient client, String url, List<String> headers) {
    record Response(int status, JsonNode json, HttpHeaders headers) {
        /** As "409 refused condition_failed". */
        String summary() {
            return (status + " " + json.path("outcome").asString("") + " "
                            + json.path("reason").asString(""))
                    .strip();
        }

        String message() {
            return json.path("message").asString();
        }

        String at(String pointer) {
            return json.at(pointer).asString("");
        }
    }

    static Http to(String url) {
        return new Http(
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(), url, List.of());
    }

    static SSLContext trusting(Path certificate) throws IOException, GeneralSecurityException {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        try (InputStream in = Files.newInputStream(certificate)) {
            trusted.setCertificateEntry(
                    "cluster", CertificateFactory.getInstance("X.509").generateCertificate(in));
        }
        var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        managers.init(trusted);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, managers.getTrustManagers(), null);
        return context;
    }

    static String keyAt(Instant time) {
        return String.format(Locale.ROOT, "%d.%09d-%s", time.getEpochSecond(), time.getNano(), UUID.randomUUID());
    }

    Http with(String name, String value) {
        var more = new ArrayList<>(headers);
        more.addAll(List.of(name, value));
        return new Http(client, url, more);
    }

    Http key(String key) {
        return with("Idempotency-Key", key);
    }

    Http token(String token) {
        return with("Authorization", "Bearer " + token);
    }

    /** With a new key. */
    Response write(String operation, String json) {
        return key(keyAt(Instant.now())).post(operation, json);
    }

    Response post(String operation, String json) {
        return postAsync(operation, json).join();
    }

    CompletableFuture<Response> postAsync(String operation, String json) {
        return send(posting(operation, json));
    }

    /** The lines of a streamed answer, each as soon as it has come. */
    Stream<JsonNode> lines(String operation, String json) {
        return client.sendAsync(withHeaders(posting(operation, json)), HttpResponse.BodyHandlers.ofLines())
                .join()
                .body()
                .map(line -> JsonMapper.shared().readTree(line.getBytes(StandardCharsets.UTF_8)));
    }

    private HttpRequest.Builder posting(String operation, String json) {
        return HttpRequest.newBuilder(URI.create(url + "/v1/" + operation))
                .header("Content-Type", Json.TYPE)
                .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')));
    }

    Response get(String path) {
        return send(HttpRequest.newBuilder(URI.create(url + path))).join();
    }

    Socket connect() throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), URI.create(url).getPort());
    }

    /** Sends the text as it is, and returns all that comes back until the server closes. */
    String raw(String text) throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private HttpRequest withHeaders(HttpRequest.Builder request) {
        for (int i = 0; i < headers.size(); i += 2) {
            request.setHeader(headers.get(i), headers.get(i + 1));
        }
        return request.build();
    }

    private CompletableFuture<Response> send(HttpRequest.Builder request) {
        return client.sendAsync(withHeaders(request), HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(response -> new Response(
                        response.statusCode(), JsonMapper.shared().readTree(response.body()), response.headers()));
    }
}
