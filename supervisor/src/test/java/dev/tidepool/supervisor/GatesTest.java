package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.driver.Effort;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who gets a gate, and for how long. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatesTest implements Gates.Surroundings {
    private final Map<Bytes, Bytes> keys = new HashMap<>();
    private final Set<String> withdrawn = new HashSet<>();
    private final Queue<Runnable> replies = new ArrayDeque<>();
    private final NbdDisk disk = new NbdDisk();
    private final Gates gates =
            new Gates(this, "v", NbdGuest.LOOPBACK, (party, secret) -> withdrawn.contains(PairKeys.holderOf(party)));
    private long nowMs = 1;
    private long epoch = 2;
    private long drawn;
    private boolean silent;
    private boolean expired;
    private boolean nodesClockIsFast;
    private boolean retired;

    GatesTest() throws IOException {
        set("first-epoch", "2");
        set("writers", "a, b");
        set("readers", "a,c,d");
        serveAgain();
    }

    @AfterEach
    void close() throws IOException {
        gates.before(new Order.Fence(false));
        disk.close();
    }

    @Test
    void onlyWritersWriteAndNobodyLearnsTheDriversKey() throws IOException {
        assertThat(open("b").isToldReadOnly()).isFalse();
        assertThat(open("c").isToldReadOnly()).isTrue();
        assertThat(answersTo("a")).singleElement().extracting(Note.Here::key).isNotEqualTo(NbdDisk.KEY);
    }

    @Test
    void hostThatNoKeyNamesGetsNoGate() throws IOException {
        assertThat(answersTo("e")).isEmpty();
        NbdGuest former = open("c");

        set("readers", "");
        pass(Gates.REVIEW_MS);

        assertThatIOException().isThrownBy(former::reply);
        assertThat(answersTo("c")).isEmpty();
    }

    @Test
    void volumeWithoutWritersIsReadOnly() throws IOException {
        deliverReplies();
        set("writers", "");
        assertThat(open("a").isToldReadOnly()).isTrue();
    }

    @Test
    void formerWriterIsOutBeforeTheNextIsLetIn() throws IOException {
        NbdGuest former = open("a");
        set("writers", "c");
        assertThat(open("c").isToldReadOnly()).isFalse();
        assertThatIOException().isThrownBy(former::reply);
        assertThat(open("a").isToldReadOnly()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newWriterIsNotJudgedByAReadFromBeforeItCame(boolean readIsUnderWay) throws IOException {
        NbdGuest former = open("a");
        pass(Copy.BEAT_MS);
        ask("d");
        if (!readIsUnderWay) {
            deliverReplies();
        }
        set("writers", "c");
        List<Note.Here> answers = ask("c");
        deliverReplies();

        assertThat(NbdGuest.atGate(answers.get(0).port(), answers.get(0).key()).isToldReadOnly())
                .isFalse();
        assertThatIOException().isThrownBy(former::reply);
    }

    @Test
    void serverWhoseCredentialHasEndedServesNobodyUntilItHasAnother() throws IOException {
        NbdGuest writer = open("a");
        expired = true;
        pass(Gates.REVIEW_MS);
        assertThat(answersTo("a")).isEmpty();
        assertThatIOException().isThrownBy(writer::reply);
        assertThat(gates.lockedOut).isTrue();
        expired = false;
        assertThat(open("a").isToldReadOnly()).isFalse();
        assertThat(gates.lockedOut).isFalse();
    }

    @Test
    void serverWhoseKeyIsRetiredServesNobodyUntilItHasAnother() throws IOException {
        NbdGuest writer = open("a");
        retired = true;
        silent = true;
        pass(Gates.OVERDUE_MS);
        assertThat(gates.lockedOut).isTrue();
        assertThat(answersTo("a")).isEmpty();
        assertThatIOException().isThrownBy(writer::reply);
        retired = false;
        silent = false;
        assertThat(open("a").isToldReadOnly()).isFalse();
        assertThat(gates.lockedOut).isFalse();
    }

    @Test
    void keyThatTheCellStillTakesEndsNoConnection() throws Exception {
        NbdGuest writer = open("a");
        retired = true;
        pass(Gates.REVIEW_MS);
        pass(Gates.REVIEW_MS);
        writer.send(NbdGuest.WRITE, 1);
        assertThat(disk.requests.take().cookie()).isEqualTo(1);
    }

    @Test
    void nodeWithFastClockEndsNoConnection() throws Exception {
        NbdGuest writer = open("a");
        expired = true;
        nodesClockIsFast = true;
        pass(Gates.REVIEW_MS);
        assertThat(gates.lockedOut).isFalse();
        writer.send(NbdGuest.WRITE, 1);
        assertThat(disk.requests.take().cookie()).isEqualTo(1);
    }

    @Test
    void formerWriterIsOutEvenIfNobodyElseComes() throws IOException {
        NbdGuest former = open("a");
        set("writers", "c");
        pass(Gates.REVIEW_MS);
        assertThatIOException().isThrownBy(former::reply);
    }

    @Test
    void credentialThatHasEndedLosesItsConnectionsAndNoOtherDoes() throws Exception {
        NbdGuest ended = open("c");
        NbdGuest other = open("a");
        withdrawn.add("c");
        pass(1);
        assertThatIOException().isThrownBy(ended::reply);
        assertThat(answersTo("c")).isEmpty();
        other.send(NbdGuest.WRITE, 1);
        assertThat(disk.requests.take().cookie()).isEqualTo(1);
    }

    @Test
    void lastWordStandsWhileTidepoolIsSilent() throws Exception {
        NbdGuest writer = open("a");
        silent = true;
        pass(Gates.REVIEW_MS);
        writer.send(NbdGuest.WRITE, 1);
        assertThat(disk.requests.take().cookie()).isEqualTo(1);
        assertThat(open("b").isToldReadOnly()).isFalse();
    }

    @Test
    void lastWordStandsThroughADriversRestartButNotIntoALaterEpoch() throws IOException {
        open("a");
        silent = true;
        serveAgain();
        assertThat(open("a").isToldReadOnly()).isFalse();
        epoch += 2;
        serveAgain();
        assertThat(answersTo("a")).isEmpty();
    }

    @Test
    void readFromAnEarlierEpochLetsNoFormerWriterIn() throws IOException {
        Runnable heldUp = replies.remove();
        set("writers", "c");
        epoch += 2;
        serveAgain();
        deliverReplies();
        assertThat(open("c").isToldReadOnly()).isFalse();
        heldUp.run();
        silent = true;
        assertThat(open("a").isToldReadOnly()).isTrue();
    }

    @Test
    void lastWordIsRecentEvenIfNoHostHasCome() throws IOException {
        pass(1);
        set("writers", "c");
        pass(Gates.REVIEW_MS);
        silent = true;
        assertThat(open("a").isToldReadOnly()).isTrue();
    }

    @Test
    void writersOfTheNamesNextVolumeGetNoGateToThisOne() {
        deliverReplies();
        set("first-epoch", "9");
        assertThat(answersTo("a")).isEmpty();
    }

    @Test
    void readThatWaitsForTheMirrorEndsAtAFence() throws Exception {
        NbdGuest reader = open("c");
        gates.before(new Order.Renew(true));
        reader.send(NbdGuest.READ, 1);
        disk.requests.take().answer();
        gates.before(new Order.Fence(false));
        assertThatIOException().isThrownBy(reader::reply);
    }

    @Override
    public long nowMs() {
        return nowMs;
    }

    @Override
    public long draw() {
        return ++drawn;
    }

    @Override
    public long epoch() {
        return epoch;
    }

    @Override
    public void ask(Action action, boolean urgent, Consumer<Reply> done) {
        List<Bytes> values = ((Transaction) action)
                .reads().stream()
                        .map(key -> keys.getOrDefault(key, Bytes.EMPTY))
                        .toList();
        replies.add(() -> done.accept(
                expired
                        ? new Reply.NotApplied(Reply.Reason.CREDENTIAL_EXPIRED, Duration.ZERO, Effort.NONE)
                        : silent
                                ? new Reply.Unknown(Reply.Reason.NO_MAJORITY, Effort.NONE)
                                : new Reply.Ok(new VolumeRecord(2, "east", null), values, Effort.NONE)));
    }

    @Override
    public boolean hasExpired() {
        return expired && !nodesClockIsFast;
    }

    @Override
    public boolean isKeyRetired() {
        return retired;
    }

    @Override
    public void soon(Runnable task) {}

    @Override
    public void beforeWrite() {}

    @Override
    public void afterWrite(long tookNs) {}

    @Override
    public void confirm(Runnable done) {}

    @Override
    public BooleanSupplier askForWord() {
        return () -> false;
    }

    @Override
    public Turns.@Nullable Image image() {
        return null;
    }

    @Override
    public boolean wasCut(long size) {
        return false;
    }

    @Override
    public void log(String news) {}

    private void serveAgain() {
        gates.before(new Order.Fence(false));
        var serve = new Order.Serve(NbdDisk.KEY, false);
        gates.before(serve);
        gates.after(
                serve, new Order.State(1, disk.port(), Order.Mirroring.NONE, Order.Mirroring.NONE, 0, false, false));
    }

    private void set(String key, String value) {
        keys.put(Bytes.utf8(key), Bytes.utf8(value));
    }

    private void pass(long ms) {
        nowMs += ms;
        gates.review();
        deliverReplies();
    }

    private void deliverReplies() {
        while (!replies.isEmpty()) {
            replies.remove().run();
        }
    }

    private List<Note.Here> answersTo(String reader) {
        pass(Copy.BEAT_MS);
        List<Note.Here> answers = ask(reader);
        deliverReplies();
        return answers;
    }

    private List<Note.Here> ask(String reader) {
        var answers = new ArrayList<Note.Here>();
        gates.admit(
                new Gates.Bearer(PairKeys.HOST + reader, Bytes.EMPTY),
                new Note.Here("v", 2, disk.port(), NbdDisk.KEY),
                answer -> {
                    if (answer instanceof Note.Here here) {
                        answers.add(here);
                    }
                });
        return answers;
    }

    private NbdGuest open(String reader) throws IOException {
        Note.Here here = answersTo(reader).get(0);
        return NbdGuest.atGate(here.port(), here.key());
    }
}
