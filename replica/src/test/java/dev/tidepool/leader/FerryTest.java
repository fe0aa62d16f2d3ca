package dev.tidepool.leader;

import static dev.tidepool.anchor.AnchoredCells.ANCHOR;
import static dev.tidepool.anchor.AnchoredCells.EAST_PROMOTES;
import static dev.tidepool.anchor.AnchoredCells.NODES;
import static dev.tidepool.anchor.AnchoredCells.WEST_PROMOTES;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.leader.Hand.question;
import static dev.tidepool.leader.Hand.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.anchor.AnchoredCells;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.driver.Request;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Report;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No member reaches another. */
class FerryTest {
    private final AnchoredCells cells = new AnchoredCells(1, 1, true);
    private final Hand east = new Hand(cells, -1, Hand.server("east"));
    private final Hand west = new Hand(cells, -2, Hand.server("west"));
    private final Hand reader = new Hand(cells, -3, Hand.reader());

    private void cutApart() {
        NODES.forEach(node -> cells.network.cut(from -> from == node, to -> to > 0 && to != node));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, ANCHOR})
    void aCallerThatReachesFourMembersCommitsWithinASecond(int leader) {
        cutApart();
        cells.kill(1, 2, 3);
        cells.network.delay(10 * MS, 10 * MS);
        long startNs = cells.clock.nowNs();
        west.write(leader, WEST_PROMOTES);
        assertThat(cells.clock.nowNs() - startNs).isLessThan(SECOND);

        startNs = cells.clock.nowNs();
        west.write(leader, new Action.Attach("west", 2, "north"));
        assertThat((cells.clock.nowNs() - startNs) / (20 * MS))
                .as("the next write's round trips")
                .isEqualTo(5);
        assertThat(reader.read(5).record()).isEqualTo(new VolumeRecord(3, "west", "north"));
    }

    @Test
    void aTenantCarriesOnlyTheParcelsOfItsOwnVolumes() {
        cutApart();
        var stranger = new Hand(cells, -4, Hand.reader().within("other"));
        var shown = new ArrayList<Parcel>();
        stranger.onParcel = shown::add;
        west.onParcel = stranger::deliver;
        Hand.Sent promote = west.send(ANCHOR, west.attempt(WEST_PROMOTES));
        for (int i = 0; i < 10; i++) {
            assertThat(stranger.send(ANCHOR, Hand.question(Transaction.READ)).await())
                    .isEqualTo(Report.DECLINED);
            cells.clock.runFor(100 * MS);
            promote.repeat();
        }
        assertThat(promote.reports).anyMatch(report -> !report.parcels().isEmpty());
        assertThat(shown).isEmpty();

        west.onParcel = parcel -> {};
        assertThat(new Hand(cells, -5, Hand.reader().within("v"))
                        .read(5)
                        .record()
                        .primary())
                .isIn("east", "west");
    }

    @Test
    void aReaderFinishesTheSlotOfACallerThatDied() {
        cutApart();
        west.onParcel = parcel -> {};
        west.send(ANCHOR, west.attempt(WEST_PROMOTES));
        cells.clock.runFor(100 * MS);
        west.host.kill();
        cells.kill(1, 2, 3);
        assertThat(reader.read(4).record()).isEqualTo(new VolumeRecord(2, "west", null));
    }

    @Test
    void aTryThatItsLeaderForgotIsAskedAboutByFerry() {
        Item old = east.attempt(set("old"));
        east.send(ANCHOR, old).await();
        for (int i = 0; i < 70; i++) {
            east.write(ANCHOR, set("new"));
        }
        cells.clock.runFor(SECOND);
        cells.start(1);
        cutApart();
        assertThat(east.send(1, old).verdict()).isEqualTo(Verdict.OK);
    }

    @Test
    void whileMembersReachEachOtherNoCallerIsGivenAParcel() {
        cells.kill(1, 2, 3);
        var given = new ArrayList<Parcel>();
        west.onParcel = given::add;
        west.write(4, WEST_PROMOTES);
        west.write(ANCHOR, set("a"));
        assertThat(given).isEmpty();
    }

    @Test
    void afterTheCutTheAnchorTakesOnePhaseAgain() {
        cutApart();
        east.write(ANCHOR, set("a"));
        cells.network.heal();
        east.write(ANCHOR, set("b"));
        cells.network.delay(20 * MS, 20 * MS);
        long startNs = cells.clock.nowNs();
        east.write(ANCHOR, set("c"));
        assertThat((cells.clock.nowNs() - startNs) / (40 * MS)).isEqualTo(2);
    }

    @Test
    void aParcelThatWasChangedIsIgnored() {
        cutApart();
        west.onParcel = parcel -> west.deliver(new Parcel(
                parcel.cell(),
                parcel.slot() + 1,
                parcel.from(),
                parcel.to(),
                parcel.isReply(),
                parcel.sentNs(),
                parcel.message(),
                parcel.seal()));
        west.send(1, west.attempt(WEST_PROMOTES));
        cells.clock.runFor(3 * SECOND);
        assertThat(NODES)
                .filteredOn(node -> !cells.member(node).pledge().isBlank())
                .containsExactly(1);
    }

    @Test
    void aReplyThatItsCarrierHasKeptDoesNotCount() {
        cutApart();
        var kept = new ArrayList<Parcel>();
        reader.onParcel = parcel -> {
            if (parcel.isReply()) {
                kept.add(parcel);
            } else {
                reader.deliver(parcel);
            }
        };
        Hand.Sent read = reader.send(1, Item.question(Request.of(Transaction.READ, 20 * SECOND)));
        cells.clock.runFor(SECOND);
        reader.onParcel = parcel -> {};
        cells.clock.runFor(8 * SECOND);
        read.repeat();
        cells.clock.runFor(2 * SECOND + MS);
        assertThat(kept)
                .hasSizeGreaterThanOrEqualTo(6)
                .allMatch(parcel -> cells.clock.nowNs() - parcel.sentNs() > 10 * SECOND);
        kept.forEach(reader::deliver);
        cells.clock.runFor(SECOND);
        assertThat(read.last()).isNull();

        reader.onParcel = reader::deliver;
        assertThat(read.verdict()).isEqualTo(Verdict.OK);
    }

    @Test
    void aDeposedServerCannotBidWithTheParcelsThatItSavedUp() {
        cutApart();
        var saved = new ArrayList<Parcel>();
        east.onParcel = saved::add;
        east.send(1, east.attempt(EAST_PROMOTES));
        cells.clock.runFor(SECOND);
        cells.kill(1);
        cells.network.heal();
        west.write(ANCHOR, WEST_PROMOTES);
        cells.clock.runFor(30 * SECOND);

        assertThat(saved).isNotEmpty().allSatisfy(east::deliver);
        cells.clock.runFor(SECOND);
        assertThat(NODES.subList(1, 7))
                .allMatch(node -> cells.member(node).pledge().isBlank());
    }

    @Test
    void readersThatCarryNothingDisplaceNoServer() {
        cutApart();
        for (int i = 0; i < 20; i++) {
            var idle = new Hand(cells, -10 - i, Hand.reader());
            idle.onParcel = parcel -> {};
            Hand.Sent read = idle.send(ANCHOR, question(Transaction.READ));
            IntStream.range(0, 100).forEach(step -> cells.clock.after(step * 10L * MS, read::repeat));
        }
        cells.clock.runFor(MS);
        long startNs = cells.clock.nowNs();
        west.write(ANCHOR, WEST_PROMOTES);
        assertThat(cells.clock.nowNs() - startNs).isLessThan(SECOND);
    }
}
