package dev.tidepool.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Folding;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import dev.tidepool.member.Replica;
import dev.tidepool.recovery.ShardRebuild.Word;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which cell gets a name, when each cell and the shard have one survivor. */
class ShardRebuildTest {
    private static final long ERA = 1_800_000_000_000_000L;
    private static final long SEALED_AT = ERA + 60_000_000;
    private static final Word KEEP_ALL = new Word(Set.of(), Set.of(), true);
    private static final Bytes KEY = Bytes.utf8("k");
    private static final List<Seat> SEATS =
            IntStream.rangeClosed(1, 7).mapToObj(node -> new Seat(node, 1, 0)).toList();

    private final CellState live = cell(1, "v", 1);
    private final CellState written = batch(Transaction.put("s0", 1, KEY, KEY)).applyTo(live);
    private final CellState unclaimed = cell(2, "v", ERA);
    private final CellState emptyShard = cell(9, Shards.cellName(0), 1);
    private final CellState shard = batch(new Amend(List.of(new Amendment.Claim("v", 0, 1, live.location()))))
            .applyTo(emptyShard);

    /** The same rows are left if the survivors missed both the volume's deletion and its restore. */
    @Test
    void theCellOfAKilledRestoreDoesNotDisplaceOneThatHadTheName() {
        assertOperatorChooses(shard, wreck(live), wreck(unclaimed));
        assertOperatorChooses(shard, wreck(written), wreck(unclaimed));
        assertOperatorChooses(shard, wreck(unclaimed));
        assertOperatorChooses(emptyShard, wreck(written), wreck(unclaimed));
    }

    @Test
    void norOneThatWasCreatedInItsEraAndWrittenTo() {
        CellState created = batch(Transaction.put("s0", ERA, KEY, KEY)).applyTo(cell(1, "v", ERA));
        assertThat(named(unaided(wreck(emptyShard), List.of(wreck(created), wreck(unclaimed)))))
                .isEqualTo(created.cell());
    }

    @Test
    void aChoiceBetweenTwoUnwrittenCellsIsTheOperators() {
        for (long epoch : List.of(1L, ERA)) {
            assertOperatorChooses(
                    emptyShard,
                    wreck(live),
                    wreck(CellState.first(2, SEATS, "v", new VolumeRecord(epoch, "s3", null))));
            assertOperatorChooses(emptyShard, wreck(live), wreck(cell(2, "v", epoch)));
        }
        var restored =
                new CellState(2, 0, live.membership(), "v", live.record(), 0, false, written.keys(), live.receipts());
        assertOperatorChooses(emptyShard, wreck(live), wreck(restored));
    }

    @Test
    void soIsWhetherAnUnwrittenCellWithNoRivalIsAVolume() {
        Wreck deleted = wreck(batch(new Action.Delete()).applyTo(live));
        for (List<Wreck> cells : List.of(List.of(wreck(unclaimed)), List.of(deleted, wreck(unclaimed)))) {
            assertThat(inDoubt(unaided(wreck(emptyShard), cells))).containsExactly(2L);
            assertThat(named(new ShardRebuild(wreck(emptyShard), cells, new Word(Set.of(2L), Set.of(), false), null)))
                    .isEqualTo(2);
            assertThat(named(new ShardRebuild(wreck(emptyShard), cells, KEEP_ALL, null)))
                    .isEqualTo(2);
            var dropped = new ShardRebuild(wreck(emptyShard), cells, new Word(Set.of(), Set.of(2L), true), null);
            assertThat(named(dropped)).isZero();
            assertThat(dropped.toSeal()).containsAll(cells);
            assertThat(entry(dropped).nextEpoch()).isGreaterThan(ERA);
        }
    }

    @Test
    void aLaterCellGetsTheNameUnaidedOnlyIfItWasWrittenTo() {
        assertThat(named(unaided(wreck(shard), List.of(wreck(live), wreck(Batch.TAKEOVER.applyTo(unclaimed))))))
                .isEqualTo(2);
        assertOperatorChooses(shard, wreck(live), wreck(cell(2, "v", 3)));
        assertOperatorChooses(shard, wreck(wreck(live).sealed()), wreck(unclaimed));
        assertOperatorChooses(shard, wreck(live, batch(new Action.Delete())), wreck(unclaimed));
    }

    @Test
    void aCellThatLostTheRaceForItsNameNeverGetsIt() {
        Wreck loser = wreck(cell(7, "v", 1));
        CellState used = Batch.TAKEOVER.applyTo(live);
        Wreck deleted = wreck(batch(new Action.Delete()).applyTo(used));

        assertThat(named(unaided(wreck(emptyShard), List.of(loser, wreck(used)))))
                .isEqualTo(live.cell());
        assertThat(entry(unaided(wreck(shard), List.of(loser))).location()).isEqualTo(live.location());
        ShardRebuild freed = unaided(wreck(shard), List.of(loser, deleted));
        assertThat(named(freed)).isZero();
        assertThat(entry(freed).nextEpoch()).isEqualTo(4);
    }

    @Test
    void aSealedCellKeepsItsNameFromAnOlderOneThatNeverHadIt() {
        CellState restored = cell(1, "v", ERA + 3_000_000);
        CellState used = batch(Transaction.put("s0", ERA + 3_000_000, KEY, KEY)).applyTo(restored);
        for (CellState last : List.of(shard, emptyShard)) {
            for (CellState sealed : List.of(wreck(used).sealed(), replaced(used), replaced(restored))) {
                assertThat(named(unaided(wreck(last), List.of(wreck(sealed), wreck(unclaimed)))))
                        .isEqualTo(restored.cell());
            }
        }
    }

    @Test
    void andFromAnOlderOneWhoseSurvivorsMissedItsDeletion() {
        Wreck sealed = wreck(replaced(unclaimed));
        assertThat(named(unaided(wreck(shard), List.of(wreck(written), sealed))))
                .isEqualTo(unclaimed.cell());
    }

    @Test
    void whetherItsReplacementWasFinishedIsForTheOperatorToSay() {
        assertOperatorChooses(shard, wreck(replaced(written)), wreck(revived(2, ERA)));
        assertOperatorChooses(shard, wreck(replaced(written)), wreck(revived(2, SEALED_AT)));
    }

    @Test
    void aWrittenCellWithItsMajorityHasNoRivalEvenIfNoEntryNamesIt() {
        var whole = new Wreck("v", written.location());
        var grants = List.of(new Replica.Grant(1, 0, 0));
        SEATS.forEach(seat -> whole.add(new Remnant(seat.node(), written.cell(), new Replica(grants, written), null)));
        assertThat(named(unaided(wreck(emptyShard), List.of(whole, wreck(cell(2, "v", 100))))))
                .isEqualTo(written.cell());
    }

    @Test
    void aSealDoesNotMakeARepairLookLikeAWrite() {
        var seats = new ArrayList<>(SEATS);
        seats.set(6, new Seat(8, 1, 0));
        CellState loser = wreck(unclaimed, batch(new Action.Reseat(new Membership(1, seats))))
                .sealed();
        assertThat(named(unaided(wreck(shard), List.of(wreck(replaced(written)), wreck(loser)))))
                .isEqualTo(written.cell());
    }

    @Test
    void aDeletionThatWasOnlyVotedForCostsNeitherTheNameNorTheKeys() {
        Wreck doomed = wreck(written, batch(new Action.Delete()));
        Wreck burying = wreck(shard, batch(new Amend(List.of(new Amendment.Bury("v", live.cell(), 1, 0)))));

        assertThat(named(unaided(burying, List.of(doomed)))).isEqualTo(live.cell());
        assertThat(doomed.image().keys().get(KEY)).isEqualTo(KEY);
        assertThat(doomed.sealed().deleted()).isFalse();
    }

    @Test
    void aRebuiltShardHoldsAllThatAFullOneDidAndNeverPassesItsLimit() {
        List<Wreck> cells = IntStream.range(0, 5_000)
                .mapToObj(i -> wreck(cell(100 + i, "v" + (100_000_000 + i), ERA)))
                .toList();
        assertThat(new ShardRebuild(wreck(emptyShard), cells.subList(0, 3_300), KEEP_ALL, null).doubts())
                .isEmpty();
        var overfull = new ShardRebuild(wreck(emptyShard), cells, KEEP_ALL, null);
        assertThat(overfull.keys().sizeBytes()).isLessThan(CellState.MAX_SYSTEM_KEY_BYTES);
        assertThat(overfull.doubts()).isNotEmpty();
        var dropRest = new Word(Set.of(), Set.copyOf(inDoubt(overfull)), true);
        assertThat(new ShardRebuild(wreck(emptyShard), cells, dropRest, null).doubts())
                .isEmpty();
    }

    @Test
    void theStaleRowOfAFoldedVolumeGetsNoName() {
        CellState buried = batch(new Amend(List.of(new Amendment.Bury("v", live.cell(), 1, 0))))
                .applyTo(shard);
        CellState folded = withKeys(buried, new Folding(ERA, List.of()).fit(buried.keys(), 0));
        assertThat(folded.keys().get(Bytes.utf8("v")).isEmpty()).isTrue();

        Wreck stale = wreck(written);
        var rebuild = new ShardRebuild(wreck(folded), List.of(stale), KEEP_ALL, null);
        assertThat(named(rebuild)).isZero();
        assertThat(rebuild.toSeal()).contains(stale);

        Wreck next = wreck(cell(2, "v", entry(rebuild).nextEpoch()));
        assertThat(named(new ShardRebuild(wreck(folded), List.of(stale, next), KEEP_ALL, null)))
                .isEqualTo(2);
    }

    @Test
    void tombstonesThatTheSurvivorsStillHaveMakeRoomForLaterVolumes() {
        var tombstones = new TreeMap<Bytes, Bytes>();
        for (int i = 0; i < 12_800; i++) {
            tombstones.put(
                    Bytes.utf8("gone" + (10_000 + i)), Bytes.wrap(new CatalogEntry(1, 5, -1 - i, 0, null).encode()));
        }
        Wreck full = wreck(withKeys(emptyShard, Keys.NONE.with(tombstones)));
        assertThat(unaided(full, List.of(wreck(written))).doubts())
                .as("with no folding")
                .isNotEmpty();

        var rebuild = new ShardRebuild(full, List.of(wreck(written)), Word.NONE, new Folding(ERA, List.of()));
        assertThat(named(rebuild)).isEqualTo(written.cell());
        assertThat(CatalogEntry.findAll(rebuild.keys(), List.of("gone10000"))
                        .get(0)
                        .nextEpoch())
                .isGreaterThan(6);
    }

    private static CellState withKeys(CellState state, Keys keys) {
        return new CellState(
                state.cell(),
                state.slot(),
                state.membership(),
                state.name(),
                state.record(),
                0,
                false,
                keys,
                state.receipts());
    }

    /** Between the cells 1 and 2. */
    private static void assertOperatorChooses(CellState last, Wreck... found) {
        List<Wreck> cells = List.of(found);
        for (Set<Long> noChoice : List.of(Set.<Long>of(), Set.of(3L), Set.of(1L, 2L))) {
            assertThat(inDoubt(new ShardRebuild(wreck(last), cells, new Word(noChoice, Set.of(), true), null)))
                    .containsExactlyInAnyOrder(1L, 2L);
        }
        for (long cell : List.of(1L, 2L)) {
            for (Word word :
                    List.of(new Word(Set.of(cell), Set.of(), false), new Word(Set.of(), Set.of(3 - cell), true))) {
                var rebuild = new ShardRebuild(wreck(last), cells, word, null);
                assertThat(named(rebuild)).isEqualTo(cell);
                assertThat(cells).allMatch(each -> rebuild.toSeal().contains(each) == (each.cell() != cell));
            }
        }
    }

    private static ShardRebuild unaided(Wreck shard, List<Wreck> cells) {
        return new ShardRebuild(shard, cells, Word.NONE, null);
    }

    private static List<Long> inDoubt(ShardRebuild rebuild) {
        return rebuild.doubts().stream().map(doubt -> doubt.image().cell()).toList();
    }

    private static long named(ShardRebuild rebuild) {
        return entry(rebuild).location() == null ? 0 : entry(rebuild).cell();
    }

    /** So no watch can tell a host that knows epoch 1 whether its volume lives: journal/bugs/api-watch-misses-deletion.md. */
    @Test
    void aNamesSecondVolumeCanLeaveTheSameRowsAsItsFirst() {
        Action put = Transaction.put("s0", 3, KEY, KEY);
        CellState first = cell(1, "v", 1);
        CellState second = cell(1, "v", 3);
        for (int slot = 1; slot <= 2 + Receipts.MAX_COUNT; slot++) {
            Action ofFirst = slot <= 2 ? new Action.Attach("s0", slot, "s1") : put;
            first = new Batch(List.of(new Command(slot, slot, ofFirst))).applyTo(first);
            second = new Batch(List.of(new Command(slot, slot, put))).applyTo(second);
        }
        assertThat(second.encode()).isEqualTo(first.encode());
    }

    private static CatalogEntry entry(ShardRebuild rebuild) {
        assertThat(rebuild.doubts()).isEmpty();
        return CatalogEntry.findAll(rebuild.keys(), List.of("v")).get(0);
    }

    private static CellState cell(long id, String name, long epoch) {
        return CellState.first(id, SEATS, name, new VolumeRecord(epoch, "s0", "s1"));
    }

    private static CellState replaced(CellState state) {
        Wreck wreck = wreck(state);
        wreck.markReplaced(SEALED_AT);
        return wreck.sealed();
    }

    private static CellState revived(long id, long atUs) {
        CellState first = cell(id, "v", atUs);
        return new CellState(
                id, 0, first.membership(), "v", first.record(), 0, false, first.keys(), new Receipts(atUs, List.of()));
    }

    private static Batch batch(Action action) {
        return new Batch(List.of(new Command(Command.ANONYMOUS, 0, action)));
    }

    private static Wreck wreck(CellState state) {
        return wreck(state, null);
    }

    private static Wreck wreck(CellState state, @Nullable Batch votedFor) {
        var wreck = new Wreck(state.name(), state.location());
        Vote vote = votedFor == null ? null : new Vote(new Ballot(5, 5), votedFor);
        wreck.add(new Remnant(1, state.cell(), new Replica(List.of(), state), vote));
        return wreck;
    }
}
