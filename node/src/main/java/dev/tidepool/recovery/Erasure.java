package dev.tidepool.recovery;

import dev.tidepool.recovery.ErasureService.Order;
import dev.tidepool.recovery.ErasureService.Trace;
import java.util.function.Consumer;

/**
 * Ends a cell that cannot decide its own deletion, by having every node forget it. A seal would not do: a member takes
 * none over a state that throws, or over a made-up one in the last slot.
 */
public final class Erasure {
    /** Far above any first epoch. Only a caller that breaks the protocol takes an epoch or a stamp further. */
    private static final long MAX_SOUND_NUMBER = 3L << 61;

    /** A cell that moves during one round can be missed on its new nodes and on its old ones. */
    private static final int EMPTY_ROUNDS = 2;

    private static final int MAX_ROUNDS = 10;

    private final RollCall nodes;
    private final long cell;
    private boolean found;
    private long lastEpoch;
    private long lastStamp;

    /** No result counts unless the roll call has no silent node. */
    public Erasure(RollCall nodes, long cell) {
        this.nodes = nodes;
        this.cell = cell;
    }

    /** Asks every node, and changes nothing. */
    public void look(Runnable done) {
        round(new Order(cell, false), done);
    }

    /** {@code done} hears whether no node is left with a row of the cell. */
    public void erase(Consumer<Boolean> done) {
        erase(0, 0, done);
    }

    private void erase(int rounds, int emptyRounds, Consumer<Boolean> done) {
        if (emptyRounds == EMPTY_ROUNDS || rounds == MAX_ROUNDS) {
            done.accept(emptyRounds == EMPTY_ROUNDS);
        } else {
            round(new Order(cell, true), () -> erase(rounds + 1, found ? 0 : emptyRounds + 1, done));
        }
    }

    /** The highest sound one that any node has shown. */
    public long lastEpoch() {
        return lastEpoch;
    }

    public long lastStamp() {
        return lastStamp;
    }

    private void round(Order order, Runnable done) {
        found = false;
        nodes.askAll(nodes.roster.nodeIds(), ErasureService.METHOD, order, traces -> {
            traces.forEach(this::add);
            done.run();
        });
    }

    /** A made-up number near the end of its range would spoil the name's next volume too. */
    private void add(Trace trace) {
        found |= trace.held();
        lastEpoch = Math.max(lastEpoch, trace.epoch() > MAX_SOUND_NUMBER ? 0 : trace.epoch());
        lastStamp = Math.max(lastStamp, trace.stamp() > MAX_SOUND_NUMBER ? 0 : trace.stamp());
    }
}
