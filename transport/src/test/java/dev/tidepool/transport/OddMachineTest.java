package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidepool.env.Network;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A process talks to itself on a machine that lacks something, which private namespaces stand in for. */
@Timeout(60)
class OddMachineTest {
    private static final String LOOPBACK_UP = "ip link set lo up";

    @Test
    void ipv6AloneIsEnough() throws Exception {
        assertThat(outputAfter(LOOPBACK_UP + " && ip addr del 127.0.0.1/8 dev lo && ip addr | grep -q ::1/"))
                .startsWith("heard at [0:0:0:0:0:0:0:1]:");
    }

    @Test
    void missingLoopbackIsNamed() throws Exception {
        assertThat(outputAfter("true")).contains("neither 127.0.0.1 nor ::1");
    }

    @Test
    void missingNettleIsNamed() throws Exception {
        assertThat(
                        outputAfter(
                                "/sbin/ldconfig -p | awk '/libnettle.so.[0-9]/ {print $NF}' | xargs -n1 mount --bind /dev/null"))
                .contains("libnettle8")
                .hasLineCount(1);
    }

    @Test
    void folderThatRunsNoProgramsIsNamed() throws Exception {
        assertThat(
                        outputAfter(
                                "mount -t tmpfs -o noexec none /mnt && cd /mnt && export JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=/mnt"))
                .contains("-Djffi.extract.dir");
    }

    private static String outputAfter(String setUp) throws IOException, InterruptedException {
        Process child = new ProcessBuilder(
                        "sh",
                        "-c",
                        "exec unshare --map-root-user --net --mount sh -c \"$@\"",
                        "sh",
                        setUp + " && echo ready && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Echo.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        child.waitFor();
        // A developer's machine may lack namespaces, ip or IPv6. That of CI must have them.
        assumeTrue(output.startsWith("ready\n") || System.getenv("CI") != null, output);
        assertThat(output).startsWith("ready\n");
        return output.substring("ready\n".length());
    }

    static final class Echo {
        private Echo() {}

        public static void main(String[] unused) {
            var cluster = ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")));
            try (var book = new AddressBook();
                    EventLoop loop = EventLoop.start("test", Throwable::printStackTrace)) {
                Transport socket = Transport.open(loop, AddressBook.anyLoopbackPort(), cluster, book);
                socket.node(7, null).onRequest(Network.Caller::reply);
                book.put(7, AddressBook.textOf(socket.localAddress()));
                var heard = new CompletableFuture<Integer>();
                Party client = socket.client(null);
                client.onReply((node, reply) -> heard.complete(node));
                loop.execute(() -> client.send(7, new byte[1]));
                System.out.println("heard at " + book.snapshot().get(heard.join()));
            } catch (IOException e) {
                System.out.println(e.getMessage());
            }
        }
    }
}
