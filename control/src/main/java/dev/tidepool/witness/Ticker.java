package dev.tidepool.witness;

import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.roster.Roster;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Syncs a node's ticks, together with those that it has witnessed, and then tells its witnesses. */
final class Ticker {
    /** An old disk goes unseen only if it is from within about three of these of the last tick that was heard. */
    static final long PERIOD_NS = Scheduler.SECOND / 2;

    private final Store store;
    private final Rpc rpc;
    private final Roster roster;
    private final Health health;
    private final DiskTrust trust;
    private final WitnessService witnessed;
    private long chosenAtNodeChanges = -1;
    private Set<Integer> passedOver = Set.of();
    private Scheduler.Timer timer;
    private boolean allowed;
    private boolean syncing;

    Ticker(Store store, Rpc rpc, Roster roster, Health health, DiskTrust trust, WitnessService witnessed) {
        this.store = store;
        this.rpc = rpc;
        this.roster = roster;
        this.health = health;
        this.trust = trust;
        this.witnessed = witnessed;
        health.onChange(this::nodeChanged);
        timer = rpc.scheduler().after(rpc.random().nextLong(PERIOD_NS), this::onTimer);
    }

    /** From now on the log's end moves, so the witnesses must have been asked about the old one. */
    void start() {
        if (!allowed) {
            allowed = true;
            // Ticks keep their spacing, or a power cut could take more of them than the witnesses allow for.
            timer.cancel();
            timer = rpc.scheduler().after(PERIOD_NS, this::onTimer);
            tick();
        }
    }

    /** Makes a last tick. {@code done} runs once the log is synced, which may be never. */
    void stop(Runnable done) {
        tick();
        allowed = false;
        store.whenDurable(done);
    }

    private void onTimer() {
        timer = rpc.scheduler().after(PERIOD_NS, this::onTimer);
        if (!syncing && store.fault() == null) {
            tick();
        }
    }

    private void tick() {
        if (!roster.ready()) {
            return;
        }
        witnessed.save();
        // The votes of a suspect seat count only beside six others, so they need no witness. And a node that starts
        // alone and loses power again can still be confirmed.
        boolean counts = allowed && trust.needsTicks();
        Lineage lineage = trust.lineage;
        if (counts) {
            chooseWitnesses();
            lineage.tick++;
            lineage.saveTick(store);
        }
        var report = new WitnessService.Report(roster.self().id(), lineage.latest());
        List<Integer> witnesses = counts ? lineage.witnesses : List.of();
        syncing = true;
        store.whenDurable(() -> {
            syncing = false;
            rpc.tell(witnesses, WitnessService.TICK, Priority.HEARTBEAT, report);
        });
    }

    private void chooseWitnesses() {
        if (chosenAtNodeChanges != roster.view().nodeChanges()) {
            chosenAtNodeChanges = roster.view().nodeChanges();
            passedOver = roster.view().nodeIds().stream().filter(this::isDead).collect(Collectors.toSet());
            List<Integer> chosen = WitnessChoice.of(roster, passedOver::contains);
            if (!chosen.equals(trust.lineage.witnesses)) {
                trust.lineage.witnesses = chosen;
                trust.lineage.save(store);
            }
        }
    }

    private boolean isDead(int node) {
        return health.state(node) == NodeState.DOWN;
    }

    /** A dead witness is replaced, and the node that was passed over gets its place back when it returns. */
    private void nodeChanged(int node) {
        if (isDead(node) ? trust.lineage.witnesses.contains(node) : passedOver.contains(node)) {
            chosenAtNodeChanges = -1;
        }
    }
}
