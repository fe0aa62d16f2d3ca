package dev.tidepool.witness;

import dev.tidepool.witness.WitnessService.Heard;
import dev.tidepool.witness.WitnessService.Source;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/** What the witnesses have said so far of one log's end. */
final class Evidence {
    /** So that an old disk passes only if more than three were restored together. */
    private static final int NEEDED = 3;

    /** When all lose power at once, a witness may have saved neither the last tick nor the one before. */
    private static final int TICKS_IN_TOUCH = 2;

    private final Lineage lineage;
    private final Set<Integer> asked;
    private final Set<Integer> unheard;
    private final Set<Integer> awaited;
    private int confirming;
    private int acquainted;
    private int rebootedSince;
    private boolean confirmedFromMemory;
    private boolean contradicted;

    Evidence(Lineage lineage) {
        this.lineage = lineage;
        asked = new LinkedHashSet<>(lineage.witnesses);
        unheard = new LinkedHashSet<>(lineage.witnesses);
        awaited = new LinkedHashSet<>(lineage.witnesses);
    }

    boolean asksAny(IntPredicate test) {
        return asked.stream().anyMatch(test::test);
    }

    /** Of a node that the log does not list as a witness. */
    void awaitAlso(int witness) {
        asked.add(witness);
        unheard.add(witness);
        awaited.add(witness);
    }

    void add(int witness, WitnessService.Statement statement) {
        statement.heard().forEach(heard -> add(heard.tick()));
        unheard.remove(witness);
        List<Heard> own = statement.heard().stream()
                .filter(heard -> heard.source() != Source.RESTORED_DISK && lineage.had(heard.tick()))
                .filter(heard -> heard.tick().counter() <= lineage.endTick)
                .toList();
        if (statement.credible() && awaited.remove(witness) && !own.isEmpty()) {
            acquainted++;
            rebootedSince +=
                    statement.rebooted() && own.stream().allMatch(heard -> heard.source() == Source.DISK) ? 1 : 0;
            List<Source> inTouch = own.stream()
                    .filter(heard -> heard.tick().counter() >= lineage.endTick - TICKS_IN_TOUCH)
                    .map(Heard::source)
                    .toList();
            confirming += inTouch.isEmpty() ? 0 : 1;
            confirmedFromMemory |= inTouch.contains(Source.MEMORY);
        }
    }

    void add(Tick heard) {
        contradicted |= lineage.lacks(heard);
    }

    /** Whether the last run that the witness heard before this one had another log. */
    boolean showsOtherDisk(WitnessService.Statement statement) {
        return statement.heard().stream()
                .map(Heard::tick)
                .filter(tick -> !tick.isInBranchOf(lineage.latest()))
                .limit(1)
                .anyMatch(tick -> tick.history() != lineage.history);
    }

    /** The witnesses that have yet to give a statement that counts. */
    Set<Integer> awaited() {
        return awaited;
    }

    List<Integer> unheard() {
        return List.copyOf(unheard);
    }

    boolean heardAll() {
        return unheard.isEmpty();
    }

    /** Whether a witness has shown a tick that the log lacks, since this was last asked. */
    boolean takeContradiction() {
        boolean found = contradicted;
        contradicted = false;
        return found;
    }

    /**
     * Whether a restore of the node's whole zone could still be hidden: it has witnesses in other zones, and none has
     * answered. A credible witness that knows the log will do too, as it has kept running or has had such an answer.
     */
    boolean lacksWordFromOutside(IntPredicate inOtherZone) {
        List<Integer> outside = asked.stream().filter(inOtherZone::test).toList();
        return acquainted == 0 && !outside.isEmpty() && unheard.containsAll(outside);
    }

    /** Whether enough witnesses heard the log's last ticks. One will do that has run ever since, and so was not restored. */
    boolean confirmed() {
        return confirming >= NEEDED || (confirmedFromMemory && acquainted());
    }

    /** Whether enough witnesses have heard the log at some time. */
    private boolean acquainted() {
        return acquainted >= NEEDED;
    }

    /**
     * Whether enough witnesses went down too since they last heard the log, which explains why they lost touch. Old
     * disks alone never find so many, unless more than three were restored.
     */
    boolean sharedOutage() {
        return rebootedSince >= NEEDED;
    }

    /** Whether it is worth waiting, if so many more witnesses spoke. */
    boolean couldBeConfirmedBy(long further) {
        return confirming + further >= NEEDED || (confirmedFromMemory && acquainted + further >= NEEDED);
    }
}
