package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Int32Value;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.GrpcHealth;
import dev.tidepool.server.gateway.http.HttpServer;
import dev.tidepool.server.gateway.http.Routes;
import io.grpc.InsecureChannelCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HealthWatchTest {
    private static final int SERVING = 1;
    private static final int NOT_SERVING = 2;
    private static final int SERVICE_UNKNOWN = 3;

    private final AtomicBoolean serving = new AtomicBoolean(true);
    private final HttpServer server;
    private final GrpcCaller grpc;

    HealthWatchTest() throws IOException {
        var routes = new Routes();
        new GrpcHealth(Runnable::run, done -> done.accept(serving.get())).addTo(routes);
        var bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = new HttpServer(bind, null, headers -> Caller.ANYONE, routes);
        grpc = new GrpcCaller("http://127.0.0.1:" + server.port(), InsecureChannelCredentials.create());
    }

    @AfterEach
    void close() {
        grpc.close();
        server.close();
    }

    @Test
    void aWatchTellsTheStatusAndThenEachChange() {
        Iterator<Int32Value> watch = grpc.watchHealth("");
        assertThat(watch.next().getValue()).isEqualTo(SERVING);
        serving.set(false);
        assertThat(watch.next().getValue()).isEqualTo(NOT_SERVING);
        serving.set(true);
        assertThat(watch.next().getValue()).isEqualTo(SERVING);

        assertThat(grpc.watchHealth("other").next().getValue()).isEqualTo(SERVICE_UNKNOWN);
    }

    @Test
    void watchesAreBoundedAndShutOutNoProbe() {
        takeAllWatches();
        serving.set(false);
        Iterator<Int32Value> oneMore = grpc.watchHealth("");
        assertThat(oneMore.next().getValue()).isEqualTo(NOT_SERVING);
        assertThatThrownBy(oneMore::next).hasMessageStartingWith("RESOURCE_EXHAUSTED");
        assertThat(grpc.health("")).isEqualTo(NOT_SERVING);
    }

    @Test
    void norTheWatchOfAnotherConnection() {
        takeAllWatches();
        try (var other = new GrpcCaller("http://127.0.0.1:" + server.port(), InsecureChannelCredentials.create())) {
            Iterator<Int32Value> watch = other.watchHealth("");
            assertThat(watch.next().getValue()).isEqualTo(SERVING);
            serving.set(false);
            assertThat(watch.next().getValue()).isEqualTo(NOT_SERVING);
        }
    }

    private void takeAllWatches() {
        for (int i = 0; i < 1 + 2_048; i++) {
            assertThat(grpc.watchHealth("").next().getValue()).isEqualTo(SERVING);
        }
    }
}
