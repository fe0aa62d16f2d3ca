package dev.tidepool.supervisor;

import static dev.tidepool.supervisor.NbdGuest.READ;
import static dev.tidepool.supervisor.NbdGuest.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What reaches a driver through its gates. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GateTest implements Turns.Source, Turns.Image {
    private final BlockingQueue<Runnable> calls = new LinkedBlockingQueue<>();
    private volatile boolean mirrorIsSilent;
    private volatile boolean truncated;
    private volatile boolean cached;
    private volatile boolean givesWords;
    private final Turns turns = new Turns(false, 1L << 30, this, new Tenures(new FakeCell()));
    private final NbdDisk disk = new NbdDisk();
    private final Gate.Export export = new Gate.Export("v", NbdGuest.LOOPBACK, disk.port(), NbdDisk.KEY, turns);
    private final Gate writers = new Gate(export, "01".repeat(16), true);
    private final Gate readers = new Gate(export, "02".repeat(16), false);

    GateTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        writers.close();
        readers.close();
        disk.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {WRITE, NbdGuest.TRIM, NbdGuest.ZERO, 99})
    void readerChangesNothing(int command) throws Exception {
        NbdGuest reader = open(readers);
        reader.send(command, 1);
        isServed(reader, READ, 2, 1);
        assertThat(reader.isToldReadOnly()).isTrue();
        assertThat(open(writers).isToldReadOnly()).isFalse();
    }

    @Test
    void readersKeyOpensNoOtherGate() {
        assertThatIOException().isThrownBy(() -> NbdGuest.atGate(writers.port(), readers.key));
    }

    @Test
    void readerEndsNoWritersTurn() throws Exception {
        NbdGuest writer = open(writers);
        isServed(open(readers), READ, 1);
        isServed(writer, WRITE, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {READ, WRITE})
    void writeThatWasHeldUpNeverFollowsALaterConnection(int laterCommand) throws Exception {
        NbdGuest earlier = open(writers);
        isServed(open(writers), laterCommand, 1);
        earlier.send(WRITE, 2);
        assertThat(disk.staysIdle()).isTrue();
        assertThatIOException().isThrownBy(earlier::reply);
    }

    @Test
    void norDoesOneWhoseLastByteWasHeldUp() throws Exception {
        NbdGuest earlier = open(writers);
        earlier.begin(WRITE, 0, 1, NbdEnd.PIECE_BYTES + 1);
        earlier.sendData(NbdEnd.PIECE_BYTES);
        assertThat(disk.begun.take()).isEqualTo(1);
        isServed(open(writers), WRITE, 2);
        earlier.sendData(1);
        assertThat(disk.staysIdle()).isTrue();
        assertThatIOException().isThrownBy(earlier::reply);
    }

    @Test
    void laterConnectionWaitsForEveryWriteThatTheDriverHas() throws Exception {
        NbdDisk.Request first;
        NbdDisk.Request second;
        try (NbdGuest earlier = open(writers)) {
            earlier.send(WRITE, 1);
            earlier.send(WRITE, 2);
            first = disk.requests.take();
            second = disk.requests.take();
        }
        open(writers).send(READ, 3);
        assertThat(disk.staysIdle()).isTrue();
        first.answer();
        assertThat(disk.staysIdle()).isTrue();
        second.answer();
        assertThat(disk.requests.take().cookie()).isEqualTo(3);
    }

    @Test
    void readIsAnsweredOnlyOnceTheMirrorHasAnsweredALaterCall() throws Exception {
        NbdGuest reader = open(readers);
        mirrorIsSilent = true;
        turns.setPaired(true);
        for (int cookie = 1; cookie <= 3; cookie++) {
            reader.send(READ, cookie);
            disk.requests.take().answer();
        }
        calls.take().run();
        assertThat(reader.reply()).isZero();
        var second = new FutureTask<>(reader::reply);
        Supervisor.THREADS.newThread(second).start();
        assertThatThrownBy(() -> second.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        calls.take().run();
        assertThat(second.get()).isZero();
        assertThat(reader.reply()).isZero();
        assertThat(calls).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cachedReadWaitsForTheWordAndNotForTheDriver(boolean wordComesAtOnce) throws Exception {
        NbdGuest reader = open(readers);
        cached = true;
        mirrorIsSilent = true;
        givesWords = wordComesAtOnce;
        turns.setPaired(true);
        var reply = new FutureTask<>(reader::reply);
        Supervisor.THREADS.newThread(reply).start();

        reader.begin(READ, 0, 1, 1);

        if (!wordComesAtOnce) {
            Runnable call = calls.take();
            assertThatThrownBy(() -> reply.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
            call.run();
        }
        assertThat(reply.get()).isZero();
        assertThat(reader.take(1).get()).isEqualTo((byte) 7);
        assertThat(disk.requests).isEmpty();
    }

    @Test
    void cachedReadWaitsForAnEarlierConnectionsWrite() throws Exception {
        cached = true;
        open(writers).send(WRITE, 1);
        NbdDisk.Request write = disk.requests.take();
        NbdGuest later = open(writers);
        var reply = new FutureTask<>(later::reply);
        Supervisor.THREADS.newThread(reply).start();

        later.begin(READ, 0, 2, 1);

        assertThatThrownBy(() -> reply.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        write.answer();
        assertThat(reply.get()).isZero();
    }

    @Test
    void truncatedFileAnswersNoReadFromItsCache() throws Exception {
        NbdGuest reader = open(readers);
        cached = true;
        truncated = true;
        reader.begin(READ, 0, 1, 1);
        disk.requests.take().answer();
        assertThatIOException().isThrownBy(reader::reply);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 22})
    void onlyAConnectionThatHasLostItsBlockStatusIsEnded(int error) throws Exception {
        NbdGuest reader = open(readers);
        reader.send(7, 1);
        disk.requests.take().fail(error);

        if (error == 22) {
            assertThatIOException().isThrownBy(() -> reader.take(26));
        } else {
            assertThat(reader.take(26).getInt(20)).isEqualTo(error);
        }
    }

    @Test
    void truncatedFileAnswersNoReadAndTakesNoWrite() throws Exception {
        NbdGuest reader = open(readers);
        NbdGuest writer = open(writers);
        reader.send(READ, 1);
        NbdDisk.Request read = disk.requests.take();
        truncated = true;
        read.answer();
        writer.send(WRITE, 2);

        assertThat(disk.staysIdle()).isTrue();
        assertThatIOException().isThrownBy(reader::reply);
        assertThatIOException().isThrownBy(writer::reply);
    }

    @Override
    public void afterWrite(long tookNs) {}

    @Override
    public void beforeWrite() {}

    @Override
    public void confirm(Runnable done) {
        if (mirrorIsSilent) {
            calls.add(done);
        } else {
            done.run();
        }
    }

    @Override
    public BooleanSupplier askForWord() {
        return () -> givesWords;
    }

    @Override
    public boolean readCached(long offset, byte[] into, long size) {
        Arrays.fill(into, (byte) 7);
        return true;
    }

    @Override
    public Turns.@Nullable Image image() {
        return cached ? this : null;
    }

    /** Each 100 MiB begin with a byte of data. */
    @Override
    public long dataFrom(long offset) {
        return offset + Math.floorMod(-offset, 100 << 20);
    }

    @Test
    void trimZerosOnlyDataWhileOtherRequestsGoOn() throws Exception {
        NbdGuest writer = open(writers);
        cached = true;
        writer.begin(NbdGuest.TRIM, 0, 1, (100 << 20) + 512);
        NbdDisk.Request first = disk.requests.take();
        writer.send(WRITE, 2);
        first.answer();
        var rest = new HashMap<Long, NbdDisk.Request>();
        while (rest.size() < 2) {
            NbdDisk.Request next = disk.requests.take();
            rest.put(next.cookie(), next);
            next.answer();
        }

        assertThat(List.of(writer.reply(), writer.reply())).containsOnly(0);
        assertThat(Stream.of(first, rest.get(1L)).map(NbdDisk.Request::asks))
                .containsExactly(List.of(6L, 0L, 4L << 20), List.of(6L, 100L << 20, 512L));
        assertThat(disk.staysIdle()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trimEndsAtAFailureOrALaterConnection(boolean fails) throws Exception {
        NbdGuest writer = open(writers);
        cached = true;
        writer.begin(NbdGuest.TRIM, 0, 1, 1 << 30);
        NbdDisk.Request first = disk.requests.take();

        if (fails) {
            first.fail(5);
            assertThat(writer.reply()).isEqualTo(5);
        } else {
            open(writers).send(WRITE, 2);
            assertThatIOException().isThrownBy(writer::reply);
            first.answer();
            assertThat(disk.requests.take().cookie()).isEqualTo(2);
        }

        assertThat(disk.staysIdle()).isTrue();
    }

    @Override
    public boolean wasCut(long size) {
        return truncated;
    }

    @Test
    void fastZeroingIsRefusedBeforeOneCopyCanRefuseIt() throws Exception {
        NbdGuest writer = open(writers);
        writer.begin(NbdGuest.ZERO, 1 << 4, 1, 4096);
        isServed(writer, NbdGuest.ZERO, 2, 95);
    }

    @Test
    void hostHasOnlySoManyRequestsUnanswered() throws Exception {
        NbdGuest reader = open(readers);
        for (int cookie = 0; cookie <= Passage.MAX_UNANSWERED; cookie++) {
            reader.send(READ, cookie);
        }
        NbdDisk.Request first = disk.requests.take();
        for (int cookie = 1; cookie < Passage.MAX_UNANSWERED; cookie++) {
            disk.requests.take();
        }
        assertThat(disk.staysIdle()).isTrue();
        first.answer();
        assertThat(disk.requests.take().cookie()).isEqualTo(Passage.MAX_UNANSWERED);
    }

    @ParameterizedTest
    @ValueSource(ints = {Passage.MAX_READ_BYTES / 2 + 1, 4 * Passage.MAX_READ_BYTES})
    void driverIsGivenOnlySoMuchToReadForOneHost(int bytes) throws Exception {
        NbdGuest reader = open(readers);
        reader.begin(READ, 0, 1, bytes);
        reader.begin(READ, 0, 2, bytes);
        NbdDisk.Request first = disk.requests.take();
        assertThat(disk.staysIdle()).isTrue();
        isServed(open(writers), READ, 3);
        first.fail(5);
        assertThat(disk.requests.take().cookie()).isEqualTo(2);
    }

    @Test
    void closedGateEndsItsConnections() throws Exception {
        NbdGuest reader = open(readers);
        readers.close();
        assertThatIOException().isThrownBy(reader::reply);
    }

    private static NbdGuest open(Gate gate) throws IOException {
        return NbdGuest.atGate(gate.port(), gate.key);
    }

    /** The request is the next that the driver gets. The guest's earlier ones end with these errors. */
    private void isServed(NbdGuest guest, int command, long cookie, int... earlierErrors) throws Exception {
        guest.send(command, cookie);
        NbdDisk.Request request = disk.requests.take();
        assertThat(request.cookie()).isEqualTo(cookie);
        request.answer();
        for (int error : earlierErrors) {
            assertThat(guest.reply()).isEqualTo(error);
        }
        assertThat(guest.reply()).isZero();
    }
}
