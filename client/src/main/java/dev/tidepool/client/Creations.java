package dev.tidepool.client;

import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.creation.Requester;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Deadline;
import dev.tidepool.env.Role;
import dev.tidepool.env.Timeouts;
import dev.tidepool.provision.Provision;
import dev.tidepool.provision.Provisioner;
import dev.tidepool.roster.RosterReader;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates volumes for one client. Placement needs the whole roster, which is fetched only once somebody
 * creates, and brought up to date each time, so that a storage server added a moment ago is known. Loop thread only.
 */
final class Creations {
    private static final Creation NO_ROSTER =
            new Creation(Creation.Status.FAILED, null, "no node of the cluster answered");

    private static final Creation NOT_ALLOWED = new Creation(
            Creation.Status.BAD_INPUT,
            null,
            "this credential creates no volumes; that takes a provisioner's, or the cluster file");

    /** Of a provisioner's creations. They spread over the nodes, and one node would take them all. */
    private static final int AT_ONCE = 64;

    private final Rpc rpc;
    private final boolean allowed;
    private final @Nullable Provisioner provisioner;
    private final RosterReader roster;
    private final Creator creator;

    /** Those who came during a fetch wait for the next, as this one may have been answered before they came. */
    private final List<Consumer<Boolean>> waiting = new ArrayList<>();

    private boolean fetching;

    Creations(Rpc rpc, List<Integer> seeds, Supplier<List<Integer>> currentNodes, Consumer<NodeInfo> addressBook) {
        this.rpc = rpc;
        Claims own = rpc.claims();
        allowed = own == null || own.role() == Role.PROVISIONER;
        provisioner = own == null ? null : new Provisioner(rpc, currentNodes);
        roster = new RosterReader(rpc, seeds);
        roster.alsoAsk(currentNodes);
        roster.view().followNodes(addressBook);
        creator = new Creator(rpc, roster.view());
    }

    void create(NewVolume volume, BooleanSupplier mayReuseName, long timeoutNs, Consumer<Creation> done) {
        if (!allowed) {
            done.accept(NOT_ALLOWED);
            return;
        }
        long startNs = rpc.scheduler().nowNs();
        if (provisioner != null) {
            provisioner.create(volume, timeoutNs, creation -> done.accept(explained(creation, startNs)));
            return;
        }
        var requester = new Requester(startNs, mayReuseName);
        var explain = new Deadline<>(
                rpc.scheduler(), timeoutNs, Creation.LATE, creation -> done.accept(explained(creation, startNs)));
        afterFetch(fetched -> {
            if (fetched) {
                roster.seekServers(
                        volume.servers(), () -> creator.create(volume, null, requester, explain.leftNs(), explain));
            } else {
                explain.accept(NO_ROSTER);
            }
        });
    }

    /** {@code progress} hears how many volumes have ended, and {@code done} how each did, in the order given. */
    void createAll(List<NewVolume> volumes, IntConsumer progress, Consumer<List<Creation>> done) {
        if (!allowed || volumes.isEmpty()) {
            done.accept(Collections.nCopies(volumes.size(), NOT_ALLOWED));
            return;
        }
        long startNs = rpc.scheduler().nowNs();

        var results = new ArrayList<>(Collections.nCopies(volumes.size(), NO_ROSTER));

        var listener = new Creator.Listener() {
            private int ended;

            @Override
            public void ended(int position, Creation creation) {
                results.set(position, explained(creation, startNs));
                progress.accept(++ended);
                if (provisioner != null && ended == volumes.size()) {
                    done.accept(results);
                }
            }
        };
        if (provisioner != null) {
            ListIterator<NewVolume> unsent = volumes.listIterator();
            for (int i = 0; i < AT_ONCE; i++) {
                provisionNext(provisioner, unsent, listener);
            }
            return;
        }
        var servers = new HashSet<String>();
        volumes.forEach(volume -> servers.addAll(volume.servers()));
        afterFetch(fetched -> {
            if (fetched) {
                roster.seekServers(
                        servers,
                        () -> creator.createAll(volumes, Creator.Share.ALL, listener, () -> done.accept(results)));
            } else {
                done.accept(Collections.nCopies(volumes.size(), explained(NO_ROSTER, startNs)));
            }
        });
    }

    private void provisionNext(Provisioner through, ListIterator<NewVolume> unsent, Creator.Listener listener) {
        if (unsent.hasNext()) {
            int position = unsent.nextIndex();
            through.create(unsent.next(), Provision.TURN_NS, creation -> {
                listener.ended(position, creation);
                rpc.scheduler().soon(() -> provisionNext(through, unsent, listener));
            });
        }
    }

    private Creation explained(Creation creation, long startNs) {
        Denial refusal = rpc.refusals().since(startNs);
        boolean failed = creation.status() == Creation.Status.FAILED || creation.status() == Creation.Status.UNKNOWN;
        return refusal == null || !failed
                ? creation
                : new Creation(creation.status(), null, creation.problem() + ": " + refusal.sentence());
    }

    private void afterFetch(Consumer<Boolean> next) {
        waiting.add(next);
        fetchIfWanted();
    }

    private void fetchIfWanted() {
        if (fetching || waiting.isEmpty()) {
            return;
        }
        fetching = true;
        List<Consumer<Boolean>> served = List.copyOf(waiting);
        waiting.clear();
        roster.fetch(Timeouts.SLOW_NS, fetched -> {
            fetching = false;
            served.forEach(next -> next.accept(fetched));
            fetchIfWanted();
        });
    }
}
