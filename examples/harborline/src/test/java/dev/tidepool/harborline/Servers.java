package dev.tidepool.harborline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.Tidepool;
import dev.tidepool.cli.local.Loopback;
import dev.tidepool.csv.Node;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Three storage server processes, and the cuts between them. */
final class Servers implements AutoCloseable {
    static final List<String> NAMES = List.of("east", "north", "west");
    static final String VOLUME = "vol-1";

    private final Path folder;
    private final Path credentials;
    private final List<String> ports;
    private final Map<String, Process> running = new HashMap<>();
    private final List<Path> cuts = new ArrayList<>();

    Servers(Path folder, Path clusterFile) throws IOException {
        this.folder = folder;
        credentials = folder.resolve("credentials");
        var log = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
        String[] issue = {
            "credential",
            "issue",
            "server",
            "--all",
            "--days",
            "1",
            "--out",
            credentials.toString(),
            "--cluster",
            clusterFile.toString()
        };
        assertThat(Tidepool.run(log, log, issue)).isZero();
        ports = Loopback.place(NAMES.stream()
                        .map(name -> new Node(name, "", "", "", ""))
                        .toList())
                .stream()
                .map(placed -> placed.name() + placed.address().replaceFirst(".*:", "="))
                .toList();
    }

    Network network() {
        return Network.udp(InetAddress.getLoopbackAddress(), Network.addresses(ports), Network.HOST_TIMEOUT_MS);
    }

    void start(String name) throws IOException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Djava.util.logging.SimpleFormatter.format=%1$tT.%1$tL " + name + " %5$s%6$s%n",
                "-cp",
                System.getProperty("java.class.path"),
                CuttableServer.class.getName(),
                folder.toString(),
                name,
                folder.resolve(name).toString(),
                credentials.resolve(name + ".credential").toString(),
                VOLUME));
        command.addAll(ports);
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()));
        running.put(name, builder.start());
    }

    void kill(String name) {
        Process process = running.remove(name);
        assertThat(process.isAlive())
                .as("%s ran until it was killed:%n%s", name, log())
                .isTrue();
        process.destroyForcibly().onExit().join();
    }

    /** Loses packets in this direction only. */
    void cut(String from, String to) throws IOException {
        cuts.add(Files.createFile(CuttableServer.cutFile(folder, from, to)));
    }

    /** Ends every cut, and starts every server that was killed. */
    void mend() throws IOException {
        for (Path cut : cuts) {
            Files.delete(cut);
        }
        cuts.clear();
        for (String name : NAMES) {
            if (!running.containsKey(name)) {
                start(name);
            }
            assertThat(running.get(name).isAlive())
                    .as("%s runs:%n%s", name, log())
                    .isTrue();
        }
    }

    String log() {
        try {
            return Files.readString(folder.resolve("log"));
        } catch (IOException e) {
            return e.toString();
        }
    }

    @Override
    public void close() {
        running.values().forEach(process -> process.destroyForcibly().onExit().join());
    }
}
