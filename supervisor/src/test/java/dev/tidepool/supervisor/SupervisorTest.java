package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Role;
import dev.tidepool.roster.Cordon;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.transport.PairKeys;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a real supervisor shows to others. Its driver only answers. */
@SuppressWarnings("NullAway.Init")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SupervisorTest {
    private static final String DRIVER = """
            #!/bin/sh
            while read -r order; do
              volume=${order#*volume}
              state=$0.$(echo "${volume%%,*}" | cksum | tr -d ' ')
              size=0 port=0
              [ ! -f "$state" ] || . "$state"
              case $order in
                *'"create"'*) size=1048576 ;;
                *'"serve"'*) port=1 ;;
                *'"fence"'*) port=0 ;;
              esac
              echo "size=$size port=$port" >"$state"
              echo "${order%%,*}"', "size": '$size', "port": '$port', "mirror": "none", "spare": "none"}'
            done
            """;

    @TempDir
    Path folder;

    private SupervisedCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new SupervisedCluster(folder);
        Path driver = Files.writeString(folder.resolve("driver"), DRIVER);
        Path volumes = Files.createDirectories(folder.resolve("east/volumes"));
        for (Path each : List.of(driver, volumes)) {
            Files.setPosixFilePermissions(each, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
        cluster.closedAtTheEnd(Supervisor.start(
                new Supervisor.Config(
                        "east",
                        driver,
                        folder.resolve("east"),
                        Duration.ZERO,
                        Duration.ofSeconds(2),
                        new ConcurrentHashMap<>(),
                        own -> own),
                cluster.clientOf(Role.SERVER, "east")));
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void folderOfAnEarlierReleaseBecomesPrivate() throws IOException {
        assertThat(Files.getPosixFilePermissions(folder.resolve("east/volumes")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void hostIsAnsweredFromThePortThatItAsked() throws IOException {
        var host = new Caller(Role.READER, PairKeys.host("a", cluster.expirySeconds));
        host.socket.connect(cluster.east); // As a stateful firewall does, this shuts out every other port.
        assertThat(host.repeatUntilAnswered(new Note.Where("v"))).hasOnlyElementsOfType(Note.Here.class);
    }

    @Test
    void serverIsNotToldWhereAVolumeIs() throws IOException {
        var host = new Caller(Role.READER, PairKeys.host("a", cluster.expirySeconds));
        var server = new Caller(Role.SERVER, "spare");
        // Without the cordon, the primary may offer it a copy, and those beats would pass for answers.
        cluster.nodes.change(new RosterChange()
                .setAddress("spare", "127.0.0.1:" + server.socket.getLocalPort())
                .setCordon("spare", Cordon.CORDONED));
        host.repeatUntilAnswered(new Note.Where("v"));
        assertThat(server.repeatUntilAnswered(new Note.Leave("v"))).hasOnlyElementsOfType(Note.Hello.class);
        for (int round = 0; round < 5; round++) {
            assertThat(server.ask(new Note.Where("v"))).doesNotHaveAnyElementsOfTypes(Note.Here.class);
            host.repeatUntilAnswered(new Note.Where("v"));
        }
    }

    /** The volume's key {@code writers} names the label that both have. */
    @Test
    void norIsAHostOfAnotherTenant() throws IOException {
        Caller own = hostUnder("v");
        Caller stranger = hostUnder("w");
        assertThat(own.repeatUntilAnswered(new Note.Where("v"))).hasOnlyElementsOfType(Note.Here.class);
        for (int round = 0; round < 10; round++) {
            assertThat(stranger.ask(new Note.Where("v"))).isEmpty();
            own.repeatUntilAnswered(new Note.Where("v"));
        }
    }

    /** Both are asked for before either has saved a state. */
    @Test
    void volumesWhoseNamesHaveOneFolderAreNeverBothServed() throws IOException {
        List<String> names = List.of("燹橦枌撯倀", "箳蓈躦幋疪");
        assertThat(names.stream().map(new VolumeFolders(folder)::of).distinct()).hasSize(1);
        var host = new Caller(Role.READER, PairKeys.host("a", cluster.expirySeconds));
        host.repeatUntilAnswered(new Note.Where("v"));
        names.forEach(cluster::create);

        var served = new ArrayList<String>();
        while (served.size() < 10) {
            host.send(new Note.Where(names.get(0)));
            host.ask(new Note.Where(names.get(1))).forEach(note -> served.add(note.volume()));
            served.retainAll(names); // The first volume may have answered late.
        }

        assertThat(served.stream().distinct()).hasSize(1);
    }

    private Caller hostUnder(String prefix) throws IOException {
        return new Caller(cluster.closedAtTheEnd(new Host(cluster.hostOf("a", prefix), folder))
                .party()
                .seals());
    }

    private final class Caller {
        private final DatagramSocket socket = cluster.closedAtTheEnd(new DatagramSocket());
        private final Seals seals;

        Caller(Role role, String party) throws IOException {
            this(new Seals(
                    party, new Peers(party, cluster.clientOf(role, PairKeys.holderOf(party))), System::nanoTime));
        }

        Caller(Seals seals) throws IOException {
            this.seals = seals;
            socket.setSoTimeout(PrimaryFinder.PAUSE_MS);
        }

        List<Note> repeatUntilAnswered(Note note) throws IOException {
            List<Note> answers = List.of();
            while (answers.isEmpty()) {
                answers = ask(note);
            }
            return answers;
        }

        void send(Note note) throws IOException {
            byte[] sealed = seals.seal("east", note);
            if (sealed != null) {
                socket.send(new DatagramPacket(sealed, sealed.length, cluster.east));
            }
        }

        List<Note> ask(Note note) throws IOException {
            send(note);
            var answers = new ArrayList<Note>();
            try {
                while (true) {
                    var packet = new DatagramPacket(new byte[Post.MAX_NOTE_BYTES], Post.MAX_NOTE_BYTES);
                    socket.receive(packet);
                    Seals.Letter letter = seals.open(Arrays.copyOf(packet.getData(), packet.getLength()));
                    answers.add(Objects.requireNonNull(letter).note());
                }
            } catch (SocketTimeoutException silence) {
                return answers;
            }
        }
    }
}
