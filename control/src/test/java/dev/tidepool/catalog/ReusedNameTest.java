package dev.tidepool.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.testing.Medium;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What callers are told between one volume of a name and the next. */
class ReusedNameTest {
    private static final List<Action> EVERY_KIND = List.of(
            Transaction.READ,
            Transaction.put("s0", 1, Bytes.utf8("key"), Bytes.utf8("value")),
            new Action.Promote("s1", 1),
            new Action.Attach("s0", 1, "s2"),
            new Action.Delete());

    private final World world = World.founded(1, 14, 1);

    @Test
    void aNameThatWasSaidToBeFreeCanBeCreatedThoughItsDeleterDied() {
        for (Action action : EVERY_KIND) {
            world.drive(world.created("v"), new Action.Delete());
            assertThat(isNoSuchVolume(world.run(world.volumes(), "v", action)))
                    .as("%s", action)
                    .isTrue();
        }
        assertThat(world.createAll(List.of(new NewVolume("v", "s0", "s1"))))
                .extracting(Creation::status)
                .containsExactly(Creation.Status.CREATED);
    }

    @Test
    void aReaderThatCannotFreeTheNameDoesNotSayThatItIsFree() {
        int unanswered = 0;
        for (long patienceNs = 0; patienceNs < 12 * Scheduler.MS; patienceNs += Scheduler.MS / 4) {
            String name = "v" + patienceNs;
            world.drive(world.created(name), new Action.Delete());
            if (isNoSuchVolume(world.run(world.volumes(), name, Request.of(Transaction.READ, patienceNs)))) {
                assertThat(world.create(name).status()).isEqualTo(Creation.Status.CREATED);
            } else {
                unanswered++;
            }
        }
        assertThat(unanswered).isBetween(1, 47);
    }

    @Test
    void aDeletedVolumesEpochsAreRefusedWhateverCopiesTheNextHas() {
        for (String secondary : new String[] {null, "s0"}) {
            String name = "with-" + secondary;
            Volumes oldCopy = world.volumes();
            oldCopy.hold(world.created(name));
            world.answer(oldCopy, name, new Action.Promote("s1", 1));
            world.answer(world.volumes(), name, new Action.Delete());
            world.<Creation>await(
                    done -> world.creator(world.client()).create(new NewVolume(name, "s1", secondary, 3), done));

            for (Volumes asker : List.of(oldCopy, world.volumes())) {
                for (long epoch = 2; epoch > 0; epoch--) {
                    assertThat(world.answer(asker, name, new Action.Promote("s1", epoch))
                                    .result()
                                    .verdict())
                            .isEqualTo(Verdict.REFUSED);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneWhoKnewTheDeletedVolumeFindsTheNextWithoutTheShardsQuorum(boolean rowsAreGone) {
        Route old = world.created("v");
        Volumes server = world.volumes();
        world.answer(server, "v", Transaction.READ);
        world.answer(world.volumes(), "v", new Action.Delete());
        world.created("v");
        world.clock.runFor(Scheduler.SECOND);
        if (rowsAreGone) {
            world.dropSeats(old.location());
        }
        world.network.cut(world.ids::contains, world.ids::contains);

        assertThat(world.answer(server, "v", new Action.Promote("s1", 3))
                        .result()
                        .verdict())
                .isEqualTo(Verdict.OK);
    }

    @Test
    @Medium
    void aClaimThatAnotherMemberStillHoldsIsDefeatedBeforeItIsSaidToHaveFailed() {
        String padding = "x".repeat(110);
        List<NewVolume> wide = World.some(1_400).stream()
                .map(volume -> new NewVolume(volume.name() + padding, "s0", "s1"))
                .toList();
        world.createAll(wide.subList(0, 640));
        for (int from = 640; from < wide.size(); from += 40) {
            world.createAll(wide.subList(from, from + 40));
        }
        int filled = 0;
        while (world.create(filled + padding).status() == Creation.Status.CREATED) {
            filled++;
        }
        String name = "last" + padding;
        long seenVersion = world.entry(name).version();
        var told = new ArrayList<Creation>();
        world.creator(world.client()).create(new NewVolume(name, "s0", "s1"), told::add);
        var learned = new HashSet<String>();
        world.members
                .values()
                .forEach(member -> member.replicas()
                        .listen((before, after) -> learned.add(
                                Objects.requireNonNull(after.state()).name())));
        world.clock.runUntil(() -> learned.contains(name), World.TIMEOUT_NS);
        world.clock.runFor(Scheduler.MS);
        // The cell is built, and its claim will go to one silent member after another.
        List<Integer> members = world.shard(0).nodes();
        members.forEach(node -> world.member(node).host().pause());
        world.clock.runFor(Scheduler.SECOND);
        members.forEach(node -> world.member(node).host().resume());
        world.clock.runFor(World.TIMEOUT_NS);

        assertThat(told).extracting(Creation::status).containsExactly(Creation.Status.FAILED);
        assertThat(told.get(0).problem()).contains("shard is full");
        assertThat(world.entry(name).version()).isGreaterThan(seenVersion);
        assertThat(world.entry(name).location()).isNull();
    }

    private static boolean isNoSuchVolume(Outcome outcome) {
        return outcome instanceof Outcome.NotApplied refused && refused.reason() == Outcome.Reason.GONE;
    }
}
