package dev.tidepool.witness;

import dev.tidepool.witness.WitnessService.Heard;
import dev.tidepool.witness.WitnessService.Source;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What the witnesses have said so far of one log's end. */
final class Evidence {
    /** So that an old disk passes only if more than three were restored together. */
    private static final int NEEDED = 3;

    /** When all lose power at once, a witness may have saved neither the last tick nor the one before. */
    private static final int TICKS_IN_TOUCH = 2;

    private final Lineage lineage;
    private final Set<Integer> unheard;
    private final Set<Integer> awaited;
    private int confirming;
    private int acquainted;
    private boolean confirmedFromMemory;
    private boolean contradicted;

    Evidence(Lineage lineage) {
        this.lineage = lineage;
        unheard = new LinkedHashSet<>(lineage.witnesses);
        awaited = new LinkedHashSet<>(lineage.witnesses);
    }

    void add(int witness, WitnessService.Statement statement) {
        contradicted |= statement.heard().stream().anyMatch(heard -> lineage.lacks(heard.tick()));
        unheard.remove(witness);
        List<Heard> own = statement.heard().stream()
                .filter(heard -> heard.source() != Source.RESTORED_DISK && lineage.had(heard.tick()))
                .toList();
        if (statement.credible() && awaited.remove(witness) && !own.isEmpty()) {
            acquainted++;
            List<Source> inTouch = own.stream()
                    .filter(heard -> heard.tick().counter() >= lineage.endTick - TICKS_IN_TOUCH)
                    .map(Heard::source)
                    .toList();
            confirming += inTouch.isEmpty() ? 0 : 1;
            confirmedFromMemory |= inTouch.contains(Source.MEMORY);
        }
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

    /** Whether a witness has a tick that the log lacks. */
    boolean contradicted() {
        return contradicted;
    }

    /** Whether enough witnesses heard the log's last ticks. One will do that has run ever since, and so was not restored. */
    boolean confirmed() {
        return confirming >= NEEDED || (confirmedFromMemory && acquainted());
    }

    /** Whether enough witnesses have heard the log at some time. */
    boolean acquainted() {
        return acquainted >= NEEDED;
    }

    /** Whether it is worth waiting, if so many more witnesses spoke. */
    boolean couldBeConfirmedBy(long further) {
        return confirming + further >= NEEDED || (confirmedFromMemory && acquainted + further >= NEEDED);
    }
}
