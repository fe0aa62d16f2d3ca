package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.env.Role;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.transport.PairKeys;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The host's side, with real nodes. The test plays the primary. */
@SuppressWarnings("NullAway.Init")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostRelayTest {
    @TempDir
    Path folder;

    private final BlockingQueue<Question> questions = new LinkedBlockingQueue<>();
    private SupervisedCluster cluster;
    private TidepoolClient host;
    private NbdDisk disk;
    private Doorway doorway;

    /** If it is null, questions wait in the queue. */
    private volatile Note.@Nullable Here served;

    private record Question(String from, Consumer<Note.Here> answer) {}

    @BeforeEach
    void start() throws IOException {
        cluster = new SupervisedCluster(folder);
        host = cluster.clientOf(Role.READER, "a");
        disk = cluster.closedAtTheEnd(new NbdDisk(cluster.east.getAddress()));
        var seals = new Seals("east", new Peers("east", cluster.clientOf(Role.SERVER, "east")), System::nanoTime);
        Post post = cluster.closedAtTheEnd(new Post(cluster.east, refusing -> {}));
        Supervisor.THREADS
                .newThread(() -> post.deliverTo((datagram, source) -> {
                    Seals.Letter letter = seals.open(datagram);
                    if (letter != null) {
                        take(new Question(letter.from(), here -> post.reply(source, seals.answer(letter, here))));
                    }
                }))
                .start();
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void attachedVolumeReturnsAfterARestartUntilItIsDetached() throws Exception {
        Path state = folder.resolve("host");
        var wanted = new Attachments.Attachment("v", folder.resolve("v.sock").toString(), List.of());
        var list = new Attachments.Command(null, null);
        Attachments first = startHost(state);
        for (int again = 0; again < 2; again++) {
            assertThat(Attachments.ask(state, new Attachments.Command(wanted, null)))
                    .containsExactly(new Attachments.Row(wanted, 0, ""));
        }
        for (String volume : List.of("v", "absent")) {
            var other =
                    new Attachments.Attachment(volume, folder.resolve("w.sock").toString(), List.of());
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> Attachments.ask(state, new Attachments.Command(other, null)));
        }
        assertThatIOException().isThrownBy(() -> startHost(state));

        first.close();
        Files.delete(state.resolve("connect.sock")); // A process would be gone by now.
        Files.delete(Path.of(wanted.listen()));
        startHost(state);
        while (!Attachments.ask(state, list).equals(List.of(new Attachments.Row(wanted, 0, "")))) {
            Thread.sleep(20);
        }
        try (var guest = SocketChannel.open(UnixDomainSocketAddress.of(wanted.listen()))) {
            assertThat(guest.read(ByteBuffer.allocate(64))).isPositive();
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> Attachments.ask(state, new Attachments.Command(null, "v")));
        }
        while (Attachments.ask(state, list).get(0).guests() != 0) {
            Thread.sleep(20);
        }
        assertThat(Attachments.ask(state, new Attachments.Command(null, "v"))).isEmpty();
    }

    private Attachments startHost(Path state) throws IOException {
        var all = cluster.closedAtTheEnd(new Attachments(cluster.closedAtTheEnd(new Host(host, folder)), state));
        NbdDisk.inBackground(() -> {
            all.run();
            return null;
        });
        return all;
    }

    @Test
    void guestThatLeavesIsLetGoThoughNobodyServes() throws IOException {
        try (var guest = new Socket(NbdGuest.LOOPBACK, startRelay(0))) {
            guest.getOutputStream()
                    .write(ByteBuffer.allocate(21)
                            .putInt(1)
                            .putLong(NbdOptions.OPTION_MAGIC)
                            .putInt(1)
                            .putInt(1)
                            .put((byte) 'v')
                            .array());
            guest.shutdownOutput();
            assertThat(guest.getInputStream().readAllBytes()).as("the greeting").hasSize(18);
        }
    }

    @Test
    void requestDoesNotWaitForAGateThatIsGone() throws Exception {
        serveFrom(1);
        NbdGuest guest = NbdGuest.atRelay(startRelay(0));
        guest.send(NbdGuest.WRITE, 1);
        disk.requests.take();
        served = new Note.Here("v", 1, 1, NbdDisk.KEY);

        assertThatIOException().isThrownBy(guest::reply);
    }

    @Test
    void guestThatNamesAFirstEpochReachesNoOtherVolume() throws IOException {
        serveFrom(3);
        int port = startRelay(0);

        assertThatIOException().isThrownBy(() -> NbdGuest.atRelay(port, "v@1"));
        assertThat(NbdGuest.atRelay(port, "v@3").isToldReadOnly()).isFalse();
    }

    /** A guest that stays idle may be one of a relay that noted no port. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void portOfADeletedVolumesGuestIsRefusedToTheNextOfThatName(boolean staysIdle) throws Exception {
        serveFrom(1);
        int port = startRelay(0);
        if (!staysIdle) {
            NbdGuest.atRelay(port);
        }
        cluster.operator.blocking().delete("v");
        while (doorway.isOpen()) {
            Thread.sleep(PrimaryFinder.PAUSE_MS);
        }
        cluster.create();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> startRelay(port))
                .withMessageContaining("choose another port");
    }

    @Test
    void portIsFreeAfterAGoodbye() throws Exception {
        serveFrom(1);
        NbdGuest guest = NbdGuest.atRelay(startRelay(0));
        assertThat(marks()).isOne();
        guest.send(NbdGuest.DISCONNECT, 1);
        guest.close();
        while (marks() > 0) {
            Thread.sleep(PrimaryFinder.PAUSE_MS);
        }
    }

    @Test
    void portOfAVolumeThatNoHostHasOpenedIsNotTied() throws IOException {
        startRelay(0);
        assertThat(marks()).isZero();
    }

    @Test
    void hostThatMissedADeletionNeverFindsTheNextVolume() throws Exception {
        var ended = new AtomicBoolean();
        var finder =
                new PrimaryFinder(cluster.closedAtTheEnd(new Host(host, folder)), "v", read(), () -> ended.set(true));
        cluster.operator.blocking().delete("v");
        cluster.create();
        VolumeRecord next = read().record();
        serveFrom(next.epoch());
        while (!ended.get()) {
            assertThatIOException().isThrownBy(() -> finder.find(() -> next, System.nanoTime() - Seals.FRESH_NS));
        }
    }

    @Test
    void replacedCredentialIsAskedUnderItsOwnName() throws Exception {
        Reply.Ok read = read();
        var finder = new PrimaryFinder(cluster.closedAtTheEnd(new Host(host, folder)), "v", read, () -> {});
        cluster.issue(Role.READER, "b", "a");
        while (questions.stream().noneMatch(each -> PairKeys.holderOf(each.from).equals("b"))) {
            assertThatIOException()
                    .isThrownBy(() -> finder.find(() -> read.record(), System.nanoTime() - Seals.FRESH_NS));
        }
    }

    @Test
    void answersThatHavePiledUpHideNoNewerOne() throws Exception {
        cluster.set("first-epoch", "1");
        Reply.Ok read = read();
        var finder = new PrimaryFinder(cluster.closedAtTheEnd(new Host(host, folder)), "v", read, () -> {});
        PrimaryFinder.Found found = null;
        while (found == null) {
            Question question = questions.poll();
            for (int port = 1; question != null && port <= 20; port++) {
                question.answer.accept(new Note.Here("v", 1, port, NbdDisk.KEY));
            }
            try {
                found = finder.find(() -> read.record(), System.nanoTime() - Seals.FRESH_NS);
            } catch (IOException notYet) {
                Thread.sleep(PrimaryFinder.PAUSE_MS);
            }
        }
        assertThat(found.address().getPort()).isEqualTo(20);
    }

    @Test
    void answerFromBeforeAGuestCameDoesNotCountForIt() throws Exception {
        cluster.set("first-epoch", "1");
        VolumeRecord record = read().record();
        var finder = new PrimaryFinder(cluster.closedAtTheEnd(new Host(host, folder)), "v", read(), () -> {});
        while (questions.isEmpty()) {
            assertThatIOException().isThrownBy(() -> finder.find(() -> record, System.nanoTime() - Seals.FRESH_NS));
        }
        questions.take().answer.accept(new Note.Here("v", 1, 1, NbdDisk.KEY));

        assertThatIOException().isThrownBy(() -> finder.find(() -> record, System.nanoTime()));
    }

    @Test
    void answerOfTheSecondaryShowsThatTheRecordIsOld() throws Exception {
        serveFrom(1);
        cluster.nodes.change(new RosterChange().setAddress("west", cluster.east.getHostString() + ":7501"));
        var finder = new PrimaryFinder(cluster.closedAtTheEnd(new Host(host, folder)), "v", read(), () -> {});
        while (!finder.hasHeardAnother()) {
            assertThatIOException()
                    .isThrownBy(() ->
                            finder.find(() -> new VolumeRecord(1, "west", "east"), System.nanoTime() - Seals.FRESH_NS));
        }
    }

    private long marks() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().contains("tidepool-port-"))
                    .count();
        }
    }

    private void take(Question question) {
        Note.Here here = served;
        if (here == null) {
            questions.add(question);
        } else {
            question.answer.accept(here);
        }
    }

    private void serveFrom(long firstEpoch) {
        cluster.set("first-epoch", Long.toString(firstEpoch));
        served = new Note.Here("v", firstEpoch, disk.port(), NbdDisk.KEY);
    }

    private Reply.Ok read() {
        return (Reply.Ok) host.blocking().transact("v", Hosts.READ);
    }

    private int startRelay(int port) throws IOException {
        doorway = cluster.closedAtTheEnd(new Doorway(new InetSocketAddress(NbdGuest.LOOPBACK, port), List.of()));
        var relay = new HostRelay(cluster.closedAtTheEnd(new Host(host, folder)), "v", doorway);
        NbdDisk.inBackground(() -> {
            relay.run();
            return null;
        });
        return doorway.port();
    }
}
