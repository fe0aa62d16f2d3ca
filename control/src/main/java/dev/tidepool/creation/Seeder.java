package dev.tidepool.creation;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The two steps that make a cell, batched for each node: getting seats, and syncing the state that names them. */
final class Seeder {

    private static final int MAX_OFFERS = 1_024;

    /** About 16 KB. */
    private static final int MAX_INSTALLS = 128;

    /** A restored state counts once more for each this many bytes of keys, so that a batch fits a message. */
    private static final int KEY_BYTES_PER_INSTALL = 512;

    private final Rpc rpc;
    private final Courier<Long, Optional<Seat>, Offer, Offer.Granted> offers;
    private final Courier<CellState, Install.Holding, ?, Install.Report> installs;

    /** {@code onSilent} hears of a node that did not answer, before any of its items do. */
    Seeder(Rpc rpc, Priority priority, IntConsumer onSilent, BooleanSupplier noSpare) {
        this(rpc, priority, Installer.PLAIN, Timeouts.SHORT_NS, onSilent, noSpare);
    }

    <Q extends Writable> Seeder(
            Rpc rpc,
            Priority priority,
            Installer<Q> installer,
            long patienceNs,
            IntConsumer onSilent,
            BooleanSupplier noSpare) {
        this.rpc = rpc;
        offers = new Courier<>(
                rpc,
                new Courier.Service<Long, Optional<Seat>, Offer, Offer.Granted>(
                        Consensus.OFFER,
                        priority,
                        MAX_OFFERS,
                        cell -> 1,
                        cells -> new Offer(cells, List.of()),
                        Offer.Granted::seats),
                patienceNs,
                onSilent,
                noSpare);
        installs = new Courier<>(
                rpc,
                new Courier.Service<CellState, Install.Holding, Q, Install.Report>(
                        installer.method(),
                        priority,
                        MAX_INSTALLS,
                        state -> 1 + state.keys().sizeBytes() / KEY_BYTES_PER_INSTALL,
                        installer.pack(),
                        Install.Report::holdings),
                patienceNs,
                onSilent,
                noSpare);
    }

    /** The answer is empty if the node has a state of this cell already. */
    void offer(int node, long cell, Courier.Recipient<Optional<Seat>> recipient) {
        offers.send(node, cell, recipient);
    }

    /** If the hint is lost, the scrub finds the cell. */
    void abandon(Location cell) {
        rpc.tell(cell.nodes(), Abandonment.METHOD, Priority.BACKGROUND, new Abandonment(cell.cell()));
    }

    /** Hears how many members answered, and how many of them hold a seat and have synced the state. */
    interface Installed {
        void on(int answered, int synced);
    }

    /** Hands the state to its members, and reports once all have answered or stayed silent. */
    void install(CellState state, Installed done) {
        List<Integer> nodes = state.membership().nodes();
        // A driver takes "writes until epoch 0" to mean that it only reads, so such a volume could never be promoted.
        Invariant.check(state.record().epoch() >= 1, "epochs start at 1");
        var tally = new Courier.Recipient<Install.Holding>() {
            private int heard;
            private int answered;
            private int synced;

            @Override
            public void heard(int node, Install.@Nullable Holding holding) {
                answered += holding == null ? 0 : 1;
                synced += holding == Install.Holding.SEATED || holding == Install.Holding.AHEAD ? 1 : 0;
                if (++heard == nodes.size()) {
                    done.on(answered, synced);
                }
            }
        };
        for (int node : nodes) {
            installs.send(node, state, tally);
        }
    }
}
