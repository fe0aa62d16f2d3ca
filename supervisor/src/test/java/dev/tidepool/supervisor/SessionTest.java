package dev.tidepool.supervisor;

import static dev.tidepool.supervisor.NbdGuest.READ;
import static dev.tidepool.supervisor.NbdGuest.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.supervisor.PrimaryFinder.Found;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A guest's connection through real gates. Each failover brings a primary that knows only the cell's keys. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SessionTest implements Session.Volume {
    private final FakeCell cell = new FakeCell();
    private final NbdDisk disk = new NbdDisk();
    private final Doorway doorway = new Doorway(new InetSocketAddress(NbdGuest.LOOPBACK, 0), List.of());
    private final int port = doorway.bind();
    private final long startedNs = System.nanoTime();
    private volatile boolean stalled;
    private volatile Tenure former = Tenure.NONE;
    private boolean followsLastRelease;
    private volatile Gates gates = serve();
    private volatile @Nullable Found found;

    SessionTest() throws IOException {
        NbdDisk.inBackground(() -> {
            doorway.admit(guest -> new Session(new Guest(guest), this).carry());
            return null;
        });
        announce();
    }

    @AfterEach
    void close() throws IOException {
        gates.before(new Order.Fence(false));
        doorway.close();
        disk.close();
    }

    @Test
    void onlyWhatWasNotAnsweredIsRepeated() throws Exception {
        NbdGuest guest = NbdGuest.atRelay(port);
        write(guest, 1);
        guest.send(WRITE, 2);
        disk.requests.take();

        failOver();
        guest.send(WRITE, 3);
        announce();

        for (long cookie : List.of(2L, 3L)) {
            NbdDisk.Request repeated = disk.requests.take();
            assertThat(repeated.cookie()).isEqualTo(cookie);
            repeated.answer();
            assertThat(guest.take(16).getLong(8)).isEqualTo(cookie);
        }
    }

    @Test
    void writeThatWaitedInAPausedRelaysSocketFails() throws Exception {
        NbdGuest old = NbdGuest.atRelay(port);
        write(old, 1);
        write(NbdGuest.atRelay(port), 2);
        assertThat(disk.staysIdle()).isTrue();

        stalled = true;
        old.send(WRITE, 3);

        assertThat(old.reply()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstWriteAfterARestartFailsOnlyIfAnotherGuestHasWritten(boolean replaced) throws Exception {
        write(NbdGuest.atRelay(port), 1);
        Tenure first = Tenure.parse(cell.keys.getOrDefault(GuardedKeys.LAST_CONNECTION, Bytes.EMPTY));
        if (replaced) {
            write(NbdGuest.atRelay(port), 2);
        }
        former = first;
        stalled = true; // However slow this machine is.
        NbdGuest returned = NbdGuest.atRelay(port);

        if (replaced) {
            returned.send(WRITE, 3);
            assertThat(returned.reply()).isEqualTo(5);
        } else {
            write(returned, 3);
        }
    }

    @Test
    void guestGetsNoPartOfAnAnswerThatBrokeOff() throws Exception {
        NbdGuest guest = NbdGuest.atRelay(port);
        guest.begin(READ, 0, 1, 100_000);
        NbdDisk.Request first = disk.requests.take();
        first.answer();
        first.from().send(ByteBuffer.allocate(90_000).putLong(-1));
        assertThat(disk.staysIdle()).isTrue();

        failOver();
        announce();
        NbdDisk.Request second = disk.requests.take();
        second.answer();
        second.from().send(ByteBuffer.allocate(100_000));

        assertThat(guest.reply()).isZero();
        assertThat(guest.take(100_000)).isEqualTo(ByteBuffer.allocate(100_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierGuestWritesNoMoreOnceALaterOneWasServed(boolean afterFailover) throws Exception {
        NbdGuest earlier = NbdGuest.atRelay(port);
        write(earlier, 1);
        write(NbdGuest.atRelay(port), 2);
        if (afterFailover) {
            failOver();
            announce();
        }

        assertThat(disk.staysIdle()).isTrue();
        earlier.send(WRITE, 3);

        assertThat(disk.staysIdle()).isTrue();
        assertThatIOException().isThrownBy(earlier::reply);
    }

    /** If the connection broke instead, a guest that connects again by itself would repeat the write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void heldWriteFailsOnlyIfALaterGuestHasWrittenSince(boolean laterWrites) throws Exception {
        NbdGuest earlier = NbdGuest.atRelay(port);
        NbdGuest later = NbdGuest.atRelay(port);
        Found gate = found;
        found = null;
        earlier.send(WRITE, 1);
        NbdDisk.Request held = disk.requests.take();
        later.send(laterWrites ? WRITE : READ, 2);
        assertThat(disk.staysIdle()).isTrue();
        held.answer();
        disk.requests.take().answer();
        assertThat(later.reply()).isZero();

        found = gate;

        if (laterWrites) {
            assertThat(earlier.reply()).as("EIO").isEqualTo(5);
        } else {
            assertThatIOException().isThrownBy(earlier::reply);
        }
        assertThat(disk.staysIdle()).isTrue();
    }

    /** Only the primary that first served a guest knows that it has not written. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lookFailsAHeldWriteOnlyIfAnEarlierPrimaryServedIt(boolean earlierPrimary) throws Exception {
        NbdGuest guest = NbdGuest.atRelay(port);
        guest.send(WRITE, 1);
        disk.requests.take();
        failOver();
        Found gate = admit();
        NbdGuest.atGate(gate.address().getPort(), gate.key()).send(READ, 2);
        disk.requests.take().answer();
        if (earlierPrimary) {
            failOver();
        }

        announce();

        if (earlierPrimary) {
            assertThat(guest.reply()).as("EIO").isEqualTo(5);
        } else {
            assertThatIOException().isThrownBy(guest::reply);
        }
    }

    @Test
    void noTenureOutlastsAPrimaryThatNotesNone() throws Exception {
        NbdGuest guest = NbdGuest.atRelay(port);
        guest.send(WRITE, 1);
        disk.requests.take();

        followsLastRelease = true;
        failOver();
        announce();

        assertThat(disk.staysIdle()).isTrue();
        assertThat(guest.reply()).as("EIO").isEqualTo(5);
    }

    @Test
    void guestStartsWhileTidepoolIsDownAndIsNotedLater() throws Exception {
        cell.silent = true;
        write(NbdGuest.atRelay(port), 1);
        assertThat(cell.get(GuardedKeys.LAST_CONNECTION).isEmpty()).isTrue();

        cell.silent = false;
        while (cell.get(GuardedKeys.LAST_CONNECTION).isEmpty()) {
            gates.review();
            Thread.sleep(PrimaryFinder.PAUSE_MS);
        }
    }

    @Test
    void formerPrimaryPutsNoTenureOverItsSuccessors() throws Exception {
        var heldUp = new ConcurrentLinkedQueue<Runnable>();
        cell.thread = heldUp::add;
        write(NbdGuest.atRelay(port), 1);
        cell.thread = Runnable::run;
        failOver();
        announce();
        write(NbdGuest.atRelay(port), 2);
        Bytes later = cell.get(GuardedKeys.LAST_CONNECTION);

        heldUp.remove().run();

        assertThat(cell.get(GuardedKeys.LAST_CONNECTION)).isEqualTo(later);
    }

    @Test
    void guestThatMayNoLongerWriteIsLetGo() throws Exception {
        NbdGuest guest = NbdGuest.atRelay(port);
        failOver();
        cell.keys.put(Bytes.utf8("writers"), Bytes.utf8("b"));
        announce();

        guest.send(WRITE, 1);

        assertThatIOException().isThrownBy(guest::reply);
        assertThat(disk.staysIdle()).isTrue();
    }

    @Test
    void goodbyeWaitsForAllAnswers() throws Exception {
        NbdGuest guest = NbdGuest.atRelay(port);
        guest.send(READ, 1);
        guest.send(NbdGuest.DISCONNECT, 2);
        guest.socket.shutdownOutput();
        NbdDisk.Request read = disk.requests.take();
        assertThat(disk.staysIdle()).isTrue();

        read.answer();

        assertThat(guest.reply()).isZero();
        assertThatIOException().isThrownBy(guest::reply);
    }

    @Override
    public String name() {
        return "v";
    }

    @Override
    public String exportFor(String asked) {
        return asked;
    }

    @Override
    public Found find(long sinceNs) throws IOException {
        return Optional.ofNullable(found).orElseThrow(() -> new IOException("nobody serves"));
    }

    @Override
    public void enter(Session session, Found gate) {}

    @Override
    public long sentSinceNs() {
        return stalled ? startedNs : System.nanoTime();
    }

    @Override
    public Tenure former() {
        return former;
    }

    @Override
    public void opened(boolean formerIsReplaced) {}

    private void write(NbdGuest guest, long cookie) throws Exception {
        guest.send(WRITE, cookie);
        disk.requests.take().answer();
        assertThat(guest.reply()).isZero();
    }

    private void failOver() {
        found = null;
        gates.before(new Order.Fence(false));
        cell.epoch = cell.epoch() + 1;
        gates = serve();
    }

    private Gates serve() {
        for (String key : List.of("writers", "readers")) {
            cell.keys.put(Bytes.utf8(key), Bytes.utf8("a"));
        }
        var next = new Gates(cell, "v", NbdGuest.LOOPBACK, (party, secret) -> false);
        var serve = new Order.Serve(NbdDisk.KEY, false);
        next.followsLastRelease = followsLastRelease;
        next.before(serve);
        next.after(serve, new Order.State(1, disk.port(), Order.Mirroring.NONE, Order.Mirroring.NONE, 0, false, false));
        return next;
    }

    private void announce() {
        found = admit();
    }

    private Found admit() {
        var answers = new ArrayList<Note>();
        gates.admit(new Gates.Bearer(PairKeys.HOST + "a", Bytes.EMPTY), new Note.Here("v", 0, 0, ""), answers::add);
        var here = (Note.Here) answers.get(0);
        return new Found("east", new InetSocketAddress(NbdGuest.LOOPBACK, here.port()), here.key());
    }
}
