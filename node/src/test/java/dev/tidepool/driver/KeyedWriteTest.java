package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Standing;
import dev.tidepool.retry.KeyedWrite;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.Priority;
import dev.tidepool.store.Table;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.Seeds;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that the cell's state has forgotten. */
class KeyedWriteTest {
    private static final long HOUR_US = 3_600_000_000L;
    private static final Bytes KEY = Bytes.utf8("k");

    /** More writes than the members remember. */
    private static final int OVERFLOW = 8_300;

    private int level = Protocol.LATEST;
    private final OneCell cell = KeyedCell.start(1, () -> level);
    private final OneCell.Client client = cell.client();
    private long lastId;

    @Test
    void aFirstTryThatManyOvertookIsAppliedOnce() {
        Request.Key key = newKey(0);
        writeMany(200, 1_900_000);
        assertOk(run(key, "late"));
        assertThat(value()).isEqualTo("late");

        writeMany(200, 0);
        assertOk(run(key, "late"));
        assertThat(value()).isEqualTo("other");
    }

    /** If others overtook it first, it is sent again with the state that an inquiry had found it absent from. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void aWriteThatWasAppliedUnseenIsNotAppliedAgainWhenItsRouteLosesItsState(int overtakenBy) {
        Request.Key key = newKey(0);
        writeMany(overtakenBy, 1_900_000);
        var unseen = new ArrayList<Runnable>();
        var lost = new AtomicBoolean();
        var target = new KeyedWrite.Target(
                (request, done) -> client.submit(request, outcome -> {
                    if (outcome instanceof Outcome.Answered && unseen.isEmpty()) {
                        unseen.add(() -> done.accept(new Outcome.Unknown(Outcome.Reason.FORGOTTEN, outcome.effort())));
                    } else {
                        done.accept(outcome);
                    }
                }),
                () -> lost.getAndSet(false) ? null : client.route.state());
        var outcomes = new ArrayList<Outcome>();
        new KeyedWrite(client.rpc, target, new Request(put("old"), Priority.CLIENT, 60 * SECOND, key), outcomes::add)
                .start();
        cell.clock.runUntil(() -> !unseen.isEmpty(), SECOND);
        assertThat(value()).isEqualTo("old");
        writeMany(200, 1_900_000);

        lost.set(true);
        unseen.get(0).run();
        cell.clock.runFor(SECOND);

        assertThat(lost).isFalse();
        assertOk(outcomes.get(0));
        assertThat(value()).isEqualTo("other");
    }

    @Test
    void oneMemberThatRemembersIsEnoughAndNoneMeansForgotten() {
        Request.Key key = newKey(0);
        assertOk(run(key, "old"));
        writeMany(70, 0);
        cell.reboot(Standing.CURRENT, 1, 2, 3, 4, 5, 6);
        assertOk(run(key, "old"));
        cell.reboot(Standing.CURRENT, 7);
        assertForgotten(run(key, "old"));
        assertThat(value()).isEqualTo("other");
    }

    @Test
    void aMemberThatMissedTheWriteDoesNotRuleItOut() {
        writeMany(70, 0);
        client.reachOnly(1, 2, 3, 4, 5, 6);
        Request.Key key = newKey(0);
        assertOk(run(key, "old"));
        writeMany(70, 0);
        cell.reboot(Standing.CURRENT, 1, 2, 3, 4, 5, 6);
        cell.kill(1, 2, 3);
        OneCell.Client other = cell.client();
        assertOk(other.run(put("other")));
        assertForgotten(run(other, key, "old"));
        assertThat(value()).isEqualTo("other");
    }

    @Test
    void aDriverThatMissedTheWriteDoesNotRuleItOut() {
        writeMany(3, 0);
        Request.Key key = newKey(0);
        var tracked = key.knownAbsentFrom(((Outcome.Answered) client.run(Transaction.READ)).state());
        assertOk(run(key, "old"));
        writeMany(70, 0);
        assertForgotten(cell.client().run(new Request(put("old"), Priority.CLIENT, OneCell.TIMEOUT_NS, tracked)));
        assertThat(value()).isEqualTo("other");
    }

    @Test
    void whatNoLongerFitsInMemoryIsForgottenAndNotAppliedAgain() {
        Request.Key key = newKey(0);
        assertOk(run(key, "old"));
        writeMany(OVERFLOW, 0);
        assertForgotten(run(key, "old"));
        assertThat(value()).isEqualTo("other");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 7_000})
    void eightThousandWritesThatReadPushOutNoResult(int bytes) {
        Request.Key plain = newKey(0);
        assertOk(run(plain, "old"));
        Request.Key reading = newKey(0);
        assertRead(run(reading, swap(0, bytes)), Bytes.utf8("old"));
        swapMany(8_000, bytes);

        assertOk(run(plain, "old"));
        assertRead(run(reading, swap(0, bytes)), Bytes.utf8("old"));
        assertThat(value()).startsWith("8000");
    }

    @Test
    void theLast64ResultsOutliveARestartWhateverWasRead() {
        Request.Key tooOld = newKey(0);
        assertOk(run(tooOld, "older"));
        Request.Key plain = newKey(0);
        assertOk(run(plain, "old"));
        Request.Key neverSent = newKey(1);
        Request.Key reading = newKey(0);
        assertRead(run(reading, swap(0, 7_000)), Bytes.utf8("old"));
        swapMany(31, 7_000);
        cell.reboot(Standing.CURRENT, 1, 2, 3, 4, 5, 6, 7);
        swapMany(31, 7_000);
        cell.clock.runFor(SECOND);
        cell.reboot(Standing.CURRENT, 1, 2, 3, 4, 5, 6, 7);

        assertOk(run(plain, "old"));
        assertRead(run(reading, swap(0, 7_000)), Bytes.utf8("old"));
        assertForgotten(run(tooOld, "older"));
        assertThat(value()).startsWith("31");
        assertOk(run(neverSent, "late"));
        assertThat(value()).isEqualTo("late");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriteWhoseLargeReadsAreForgottenIsNotAppliedAgain(boolean byRestart) {
        swapMany(1, 7_000);
        Request.Key key = newKey(0);
        assertRead(run(key, swap(0, 7_000)), numbered(1, 7_000));
        swapMany(50, 7_000);
        assertRead(run(key, swap(0, 7_000)), numbered(1, 7_000));
        if (byRestart) {
            cell.reboot(Standing.CURRENT, 1, 2, 3, 4, 5, 6, 7);
        } else {
            swapMany(50, 7_000);
        }
        Outcome retry = run(key, swap(0, 7_000));
        assertThat(value()).startsWith("50");
        KnownBug.expect("large-reads-wipe-receipts", "FORGOTTEN", () -> assertRead(retry, numbered(1, 7_000)));
    }

    @Test
    void aSavedRowThatACrashPartedFromItsStateRulesNothingOut() {
        swapMany(10, 7_000);
        cell.clock.runFor(SECOND);
        byte[] early = Objects.requireNonNull(cell.disks.get(1).get(Table.RECEIPTS, OneCell.CELL));
        Request.Key key = newKey(0);
        assertOk(run(key, "old"));
        swapMany(10, 7_000);
        cell.clock.runFor(SECOND);
        cell.disks.values().forEach(disk -> disk.put(Table.RECEIPTS, OneCell.CELL, early));
        cell.clock.runFor(SECOND);
        cell.reboot(Standing.CURRENT, 1, 2, 3, 4, 5, 6, 7);

        assertForgotten(run(key, "old"));
        assertThat(value()).startsWith("10");
    }

    @Test
    void aRowIsSavedOnlyAtLevel6AndWhileTheStateIsShortOfReceipts() {
        level = Protocol.V5;
        swapMany(10, 7_000);
        assertThat(cell.disks.values()).allMatch(disk -> disk.size(Table.RECEIPTS) == 0);
        level = Protocol.V6;
        swapMany(10, 7_000);
        assertThat(cell.disks.get(1).size(Table.RECEIPTS)).isOne();
        writeMany(70, 0);
        assertThat(cell.disks.values()).allMatch(disk -> disk.size(Table.RECEIPTS) == 0);
    }

    /** Each reads what the one before wrote, so no two read the same. */
    private void swapMany(int count, int bytes) {
        for (int i = 1; i <= count; i++) {
            assertOk(run(newKey(0), swap(i, bytes)));
        }
    }

    private static Action swap(int number, int bytes) {
        return new Transaction(List.of(), List.of(KEY), List.of(new Transaction.Write(KEY, numbered(number, bytes))));
    }

    private static Bytes numbered(int number, int bytes) {
        return Bytes.utf8(number + "x".repeat(bytes));
    }

    private static void assertRead(Outcome outcome, Bytes value) {
        assertOk(outcome);
        assertThat(((Outcome.Answered) outcome).result().values()).containsExactly(value);
    }

    @Test
    void aFarAttachThatManyOvertakeIsGranted() {
        assertOk(farAttachBesideWritesThatRead(1, List.of()));
    }

    @Test
    void alsoIfTheyReadALargeKey() {
        assertOk(farAttachBesideWritesThatRead(7_000, List.of()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void alsoIfTheirReceiptsOverflowTheMembersMemory(boolean granted) {
        Request.Key slow = newKey(0);
        for (int i = 0; i < OVERFLOW; i++) {
            run(newKey(0), granted ? put("other") : Transaction.REFUSAL);
        }
        assertOk(run(slow, new Action.Attach("east", 1, "north")));
    }

    @Test
    void butNotIfItsOwnRefusalOrGrantWasAmongThem() {
        Request.Key granted = newKey(0);
        assertOk(run(granted, new Action.Attach("east", 1, "north")));
        Request.Key refused = newKey(0);
        run(refused, Transaction.REFUSAL);
        for (int i = 0; i < OVERFLOW; i++) {
            assertOk(run(newKey(0), Transaction.put("east", 2, KEY, KEY)));
        }
        assertForgotten(run(granted, new Action.Attach("east", 1, "north")));
        assertForgotten(run(refused, new Action.Attach("east", 2, "west")));
    }

    @Test
    void aFarAttachIsGrantedBesideAsManyRefusals() {
        assertOk(farAttachBesideWritesThatRead(7_000, List.of(new Condition.EpochIs(9))));
    }

    @Test
    void besideMoreThanTheMembersKeepIdsOfItTakesANewKey() {
        var attach = new Action.Attach("east", 1, "north");
        Request.Key refused = newKey(0);
        run(refused, Transaction.REFUSAL);
        Request.Key slow = newKey(0);
        for (int i = 0; i < 13_000; i++) {
            run(newKey(0), Transaction.REFUSAL);
        }
        assertForgotten(run(refused, attach));
        assertForgotten(run(slow, attach));
        assertThat(record()).isEqualTo(OneCell.FIRST);
        assertOk(run(newKey(0), attach));
    }

    /** The writes overtake the attach while it is on its way. */
    private Outcome farAttachBesideWritesThatRead(int bytes, List<Condition> failing) {
        assertOk(client.run(put("x".repeat(bytes))));
        OneCell.Client far = cell.client();
        cell.network.delay(MS / 10, MS / 5).distance(far.id, 200 * MS);
        var outcomes = new ArrayList<Outcome>();
        submit(far, newKey(0), new Action.Attach("east", 1, "north"), outcomes::add);
        var write = new Transaction(failing, List.of(KEY), List.of(new Transaction.Write(Bytes.utf8("j"), KEY)));
        for (int i = 0; i < 150; i++) {
            assertThat(((Outcome.Answered) run(newKey(0), write)).result().verdict())
                    .isEqualTo(failing.isEmpty() ? Verdict.OK : Verdict.REFUSED);
        }
        cell.clock.runFor(OneCell.TIMEOUT_NS);
        return outcomes.get(0);
    }

    @Test
    void aGatewayWhoseTimeStoodStillDoesNotApplyAKeyAgain() {
        cell.clock.runFor(10 * SECOND);
        Request.Key key = newKey(0);
        assertOk(run(key, "old"));
        cell.clock.runFor(80 * SECOND);
        writeMany(70, 0);
        cell.reboot(Standing.CURRENT, 1, 2, 3, 4, 5, 6, 7);
        cell.clock.runFor(3 * SECOND);

        var late = new Request(put("old"), Priority.CLIENT, OneCell.TIMEOUT_NS);
        assertForgotten(client.await(done -> KeyedCell.submit(client, late, key, done)));
        assertThat(value()).isEqualTo("other");
    }

    @Test
    void aKeyFromAFastClockIsNotAppliedAgainWhenItsTimeComes() {
        Request.Key key = newKey(3_000_000);
        assertOk(run(key, "old"));
        spoil();
        assertForgotten(run(key, "old"));
        assertThat(value()).isEqualTo("other");
    }

    @Test
    void aVolumeWhoseHorizonIsHoursAheadStillGetsASecondaryAndOnlyOnce() {
        spoil();
        assertForgotten(run(newKey(0), new Action.Attach("east", 1, "west")));
        assertOk(client.run(new Action.Attach("east", 1, "west")));

        Request.Key key = newKey(0);
        var attach = new Action.Attach("east", 2, "north");
        assertOk(run(key, attach));
        assertOk(run(key, attach));
        assertOk(run(newKey(0), new Action.Switchover("east", 3)));

        for (int i = 0; i < 70; i++) {
            client.run(Transaction.put("north", 5, KEY, KEY));
        }
        cell.reboot(Standing.CURRENT, 1, 2, 3, 4, 5, 6, 7);
        assertForgotten(run(key, attach));
    }

    @Test
    void anAttachThatWasRefusedForGoodStaysSoOnceItIsForgotten() {
        Request.Key key = newKey(0);
        run(key, Transaction.REFUSAL);
        writeMany(70, 0);
        cell.reboot(Standing.CURRENT, 1, 2, 3, 4, 5, 6, 7);
        assertForgotten(run(key, new Action.Attach("east", 1, "north")));
    }

    @Test
    void alsoInAVolumeWhoseHorizonIsHoursAhead() {
        Request.Key key = newKey(0);
        assertThat(((Outcome.Answered) run(key, Transaction.REFUSAL)).result().verdict())
                .isNotEqualTo(Verdict.OK);
        spoil();
        assertForgotten(run(key, new Action.Attach("east", 1, "north")));
        assertForgotten(run(key, new Action.Switchover("east", 1)));
        assertThat(record()).isEqualTo(OneCell.FIRST);
    }

    @Test
    void andIfTheMembersForgotItWithNoRestart() {
        cell.clock.runFor(10 * SECOND);
        Request.Key key = newKey(0);
        run(key, Transaction.REFUSAL);
        writeMany(70, 8 * HOUR_US);
        for (int i = 0; i < OVERFLOW; i++) {
            client.run(put("other"));
        }
        cell.clock.runFor(3 * SECOND);
        assertForgotten(run(key, new Action.Attach("east", 1, "north")));
        assertOk(run(newKey(0), new Action.Attach("east", 1, "north")));
    }

    private VolumeRecord record() {
        return ((Outcome.Answered) client.run(Transaction.READ)).state().record();
    }

    private void spoil() {
        writeMany(70, 8 * HOUR_US);
        cell.reboot(Standing.CURRENT, 1, 2, 3, 4, 5, 6, 7);
        cell.clock.runFor(3 * SECOND);
    }

    private Outcome run(Request.Key key, Action action) {
        return client.await(done -> submit(client, key, action, done));
    }

    /** Each writer counts up by compare-and-set, so a write that was applied twice would be refused. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    @Medium
    void busyWritersThatSendEachKeyTwiceAllGetTheFirstAnswer(int seed) {
        var random = new SplittableRandom(Seeds.shifted(seed));
        var gateways = new ArrayList<OneCell.Client>();
        var outcomes = new ArrayList<Outcome>();
        for (int i = 0; i < 7; i++) {
            gateways.add(cell.client());
        }
        int writers = 10;
        int each = 60;
        class Writer {
            final Bytes own = Bytes.utf8("w" + ++lastId);

            void write(int count) {
                Action next = Transaction.cas(
                        own, count == 0 ? Bytes.EMPTY : Bytes.utf8("" + count), Bytes.utf8("" + (count + 1)));
                Request.Key key = newKey(random.nextLong(-1_000_000, 1_000_000));
                cell.clock.after(
                        random.nextLong(300 * MS),
                        () -> submit(gateways.get(random.nextInt(7)), key, next, outcomes::add));
                submit(gateways.get(random.nextInt(7)), key, next, outcome -> {
                    outcomes.add(outcome);
                    if (count + 1 < each) {
                        write(count + 1);
                    }
                });
            }
        }
        for (int i = 0; i < writers; i++) {
            new Writer().write(0);
        }
        cell.clock.runFor(60 * SECOND);
        assertThat(outcomes).hasSize(2 * writers * each).allSatisfy(KeyedWriteTest::assertOk);
    }

    private long nowUs() {
        return 1_000 * HOUR_US + cell.clock.nowNs() / 1_000;
    }

    private Request.Key newKey(long errorUs) {
        return new Request.Key(++lastId, nowUs() + errorUs);
    }

    private void writeMany(int count, long errorUs) {
        for (int i = 0; i < count; i++) {
            assertOk(run(newKey(errorUs), "other"));
        }
    }

    private Outcome run(Request.Key key, String value) {
        return run(client, key, value);
    }

    private Outcome run(OneCell.Client by, Request.Key key, String value) {
        return by.await(done -> submit(by, key, put(value), done));
    }

    private void submit(OneCell.Client by, Request.Key key, Action action, Consumer<Outcome> done) {
        KeyedCell.submit(by, new Request(action, Priority.CLIENT, OneCell.TIMEOUT_NS), key, done);
    }

    private static Action put(String value) {
        return Transaction.put("east", 1, KEY, Bytes.utf8(value));
    }

    private String value() {
        CellState state = ((Outcome.Answered) cell.client().run(Transaction.READ)).state();
        return new String(state.keys().get(KEY).toArray(), StandardCharsets.UTF_8);
    }

    private static void assertOk(Outcome outcome) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Answered.class,
                        answered -> assertThat(answered.result().verdict()).isEqualTo(Verdict.OK));
    }

    private static void assertForgotten(Outcome outcome) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Unknown.class,
                        unknown -> assertThat(unknown.reason()).isEqualTo(Outcome.Reason.FORGOTTEN));
    }
}
