package dev.tidepool.harborline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.harborline.Message.Kind;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RequestsTest {
    @Test
    void aPeersBlockDoesNotWaitBehindAHostsWrite(@TempDir Path folder) throws IOException, InterruptedException {
        Network silent = (server, request) -> Optional.empty();
        var led = new Copy("led", "a", new Disk(folder.resolve("led")), silent);
        var mirrored = new Copy("mirrored", "a", new Disk(folder.resolve("mirrored")), silent);
        led.learn(new VolumeRecord(1, "a", "b"), 0);
        mirrored.learn(new VolumeRecord(1, "b", "a"), 0);
        try (var own = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                var caller = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            var requests = new Requests(own, Map.of("led", led, "mirrored", mirrored), request -> {});
            new Message(Kind.WRITE, "led", "host", 1, 0, Hosts.content(7, 1)).send(caller, own.getLocalSocketAddress());
            requests.receiveOne();
            new Message(Kind.MIRROR, "mirrored", "b", 1, 1, Hosts.content(7, 1))
                    .send(caller, own.getLocalSocketAddress());
            requests.receiveOne();
            assertThat(Message.receive(caller).message().volume()).isEqualTo("mirrored");

            requests.serveOneHost();
            assertThat(Message.receive(caller).message().volume()).isEqualTo("led");
        }
    }
}
