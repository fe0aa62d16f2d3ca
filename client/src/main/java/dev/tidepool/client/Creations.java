package dev.tidepool.client;

import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.provision.Provision;
import dev.tidepool.provision.Provisioner;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Has nodes create volumes for one client. Loop thread only. */
final class Creations {
    /** Of a bulk run. They spread over the nodes at random, and a node takes this many from one caller. */
    private static final int LEAST_AT_ONCE = 64;

    private static final int AT_ONCE_PER_NODE = LEAST_AT_ONCE / 2;
    private static final int MOST_AT_ONCE = 2_048;

    /** A bulk run gives up once no node has answered this many creations in a row. */
    private static final int MOST_UNSENT = 64;

    private final Rpc rpc;
    private final Supplier<List<Integer>> nodes;
    private final Provisioner provisioner;

    Creations(Rpc rpc, Supplier<List<Integer>> nodes) {
        this.rpc = rpc;
        this.nodes = nodes;
        provisioner = new Provisioner(rpc, nodes);
    }

    void create(NewVolume volume, long timeoutNs, Consumer<Creation> done) {
        long startNs = rpc.scheduler().nowNs();
        provisioner.create(volume, timeoutNs, creation -> {
            Denial refusal = rpc.refusals().since(startNs);
            boolean failed =
                    creation.status() == Creation.Status.FAILED || creation.status() == Creation.Status.UNKNOWN;
            done.accept(
                    refusal == null || !failed
                            ? creation
                            : new Creation(creation.status(), null, creation.problem() + ": " + refusal.sentence()));
        });
    }

    /** {@code progress} hears how many volumes have ended, and {@code done} how each did, in the order given. */
    void createAll(List<NewVolume> volumes, IntConsumer progress, Consumer<List<Creation>> done) {
        new Bulk(volumes, progress, done).advance();
    }

    /** One call of {@link #createAll}. */
    private final class Bulk {
        private final List<NewVolume> volumes;
        private final IntConsumer progress;
        private final Consumer<List<Creation>> done;
        private final List<Creation> results;
        private int begun;
        private int ended;
        private int unsentInARow;

        Bulk(List<NewVolume> volumes, IntConsumer progress, Consumer<List<Creation>> done) {
            this.volumes = volumes;
            this.progress = progress;
            this.done = done;
            results = new ArrayList<>(Collections.nCopies(volumes.size(), Provisioner.UNSENT));
        }

        void advance() {
            int window = Math.max(
                    LEAST_AT_ONCE, Math.min(AT_ONCE_PER_NODE * nodes.get().size(), MOST_AT_ONCE));
            while (begun < volumes.size() && begun - ended < window && unsentInARow < MOST_UNSENT) {
                int position = begun++;
                create(
                        volumes.get(position),
                        Provision.TURN_NS,
                        creation -> rpc.scheduler().soon(() -> end(position, creation)));
            }
            if (ended == begun) {
                done.accept(results);
            }
        }

        private void end(int position, Creation creation) {
            results.set(position, creation);
            unsentInARow = creation.problem().startsWith(Provisioner.UNSENT.problem()) ? unsentInARow + 1 : 0;
            progress.accept(++ended);
            advance();
        }
    }
}
