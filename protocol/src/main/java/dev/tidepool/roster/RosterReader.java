package dev.tidepool.roster;

import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.gossip.Pull;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A client's copy of the roster, which it pulls from any node. A fetch after the first moves only what differs. */
public final class RosterReader {
    private static final long RETRY_PAUSE_NS = 50 * Scheduler.MS;

    /** Of the known nodes, and of the seeds. Together about as many as one try has the time to ask. */
    private static final int CONTACTS_OF_EACH = 5;

    private final Rpc rpc;
    private final List<Integer> seeds;
    private final RosterView view = new RosterView(new Ledger(Kind.GROUPS));
    private final Pull pull;
    private final Pull pullOfNothing;
    private final Set<Integer> failed = new HashSet<>();
    private Supplier<List<Integer>> others = List::of;

    /**
     * Reads everything. The network must know the addresses of the seeds; have it learn the others through {@link
     * RosterView#followNodes}.
     */
    public RosterReader(Rpc rpc, List<Integer> seeds) {
        this(rpc, seeds, Kind.GROUPS);
    }

    RosterReader(Rpc rpc, List<Integer> seeds, int groups) {
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("name at least one node of the cluster");
        }
        this.rpc = rpc;
        this.seeds = List.copyOf(seeds);
        this.pull = new Pull(rpc, RosterMethods.TOPIC, view.ledger, groups, Priority.CLIENT);
        this.pullOfNothing = new Pull(rpc, RosterMethods.TOPIC, view.ledger, 0, Priority.CLIENT);
    }

    /** For a copy that is seldom fetched. The seeds, and all nodes that it knows of, may be gone by then. */
    public void alsoAsk(Supplier<List<Integer>> currentNodes) {
        others = currentNodes;
    }

    /** Partial until a fetch has succeeded. */
    public RosterView view() {
        return view;
    }

    /** Tries nodes until one gives a full copy. {@code done} hears false if time ran out first. */
    public void fetch(long timeoutNs, Consumer<Boolean> done) {
        attempt(rpc.scheduler().nowNs() + timeoutNs, false, done);
    }

    /**
     * Like {@link #fetch}, but true only if the copy has every change that was confirmed before this call. It merges the
     * copies of all nodes that a change can be confirmed on, and fails if enough to confirm one stay unheard. The
     * network must {@linkplain RosterView#followNodes follow} the view.
     */
    public void fetchFresh(long timeoutNs, Consumer<Boolean> done) {
        long deadlineNs = rpc.scheduler().nowNs() + timeoutNs;
        attempt(deadlineNs, false, fetched -> {
            if (fetched) {
                mergeHolders(new HashSet<>(), deadlineNs, done);
            } else {
                done.accept(false);
            }
        });
    }

    /**
     * One round of {@link #fetchFresh}, which ends as soon as it has each confirmed change. {@code done} hears whether
     * enough nodes answered to show any bar or unbar that has succeeded.
     */
    public void fetchConfirmed(Consumer<Boolean> done) {
        var merged = new HashSet<Integer>();
        BooleanSupplier enough = () -> merged.size() > RosterEditor.MOST_MISSED;
        fetchFromHolders(
                merged,
                () -> enough.getAsBoolean() && hasEachConfirmed(merged),
                () -> done.accept(enough.getAsBoolean()));
    }

    /** Asks them all at once, and notes each that gives its copy. It ends early once that is enough. */
    private void fetchFromHolders(Set<Integer> merged, BooleanSupplier enough, Runnable done) {
        var awaited = new HashSet<>(holdersBut(merged));
        if (awaited.isEmpty()) {
            rpc.scheduler().soon(done);
        }
        for (int node : List.copyOf(awaited)) {
            merge(node, merged, () -> {
                if (awaited.remove(node) && (awaited.isEmpty() || enough.getAsBoolean())) {
                    awaited.clear();
                    done.run();
                }
            });
        }
    }

    private void merge(int node, Set<Integer> merged, Runnable done) {
        fetchFrom(node, result -> {
            if (result == Pull.Result.LEVEL) {
                merged.add(node);
            }
            done.run();
        });
    }

    private boolean hasEachConfirmed(Set<Integer> merged) {
        return holdersBut(merged).size() < Upload.COPIES;
    }

    /** Asks one node, once. {@code DECLINED} says that it runs but is not ready, as before the cluster is founded. */
    public void fetchFrom(int node, Consumer<Pull.Result> done) {
        pull.from(node, false, result -> {
            if (result == Pull.Result.LEVEL) {
                failed.remove(node);
            } else {
                failed.add(node);
            }
            done.accept(result);
        });
    }

    boolean lastFetchFailed(int node) {
        return failed.contains(node);
    }

    /** After a fetch: a server that the copy lacks may have been added a moment ago, so this asks the first to hear of one. */
    public void seekServers(Collection<String> names, Runnable done) {
        if (view.missingServers(names).isEmpty() || view.nodeIds().isEmpty()) {
            done.run();
        } else {
            fetchFromHolders(new HashSet<>(), () -> view.missingServers(names).isEmpty(), done);
        }
    }

    /** Ends as {@link #fetchFrom} would, but copies no page, so it can be put to every node at once. */
    public void probe(int node, Consumer<Pull.Result> done) {
        pullOfNothing.from(node, false, done);
    }

    List<Integer> seeds() {
        return seeds;
    }

    /** Without those that the copy shows as removed, each of which would cost a change one timeout. */
    List<Integer> remainingSeeds() {
        return seeds.stream()
                .filter(node -> view.role(node) != NodeRole.REMOVED)
                .toList();
    }

    private void attempt(long deadlineNs, boolean again, Consumer<Boolean> done) {
        pull.fromAny(contacts(again), false, result -> {
            if (result == Pull.Result.LEVEL || rpc.scheduler().nowNs() - deadlineNs >= 0) {
                done.accept(result == Pull.Result.LEVEL);
            } else {
                rpc.scheduler().after(RETRY_PAUSE_NS, () -> attempt(deadlineNs, true, done));
            }
        });
    }

    private void mergeHolders(Set<Integer> merged, long deadlineNs, Consumer<Boolean> done) {
        List<Integer> asked = holdersBut(merged);
        BoundedWork.over(asked, Upload.MAX_NODES_TRIED, (node, next) -> merge(node, merged, next), () -> {
            // The copies may have named more nodes.
            List<Integer> unheard = holdersBut(merged);
            boolean fresh = hasEachConfirmed(merged);
            if ((fresh && asked.containsAll(unheard)) || rpc.scheduler().nowNs() - deadlineNs >= 0) {
                done.accept(fresh);
            } else {
                rpc.scheduler().after(RETRY_PAUSE_NS, () -> mergeHolders(merged, deadlineNs, done));
            }
        });
    }

    private List<Integer> holdersBut(Set<Integer> merged) {
        return Keepers.after(remainingSeeds(), view.nodes()).stream()
                .filter(node -> !merged.contains(node))
                .toList();
    }

    /** A known node goes first, to spare the seeds. Every other is a seed, as the known may all be gone. */
    private List<Integer> contacts(boolean again) {
        var contacts = new LinkedHashSet<Integer>();
        List<Integer> current = others.get();
        // Seeds are the first to have each change, so others stand in for them only if they are gone or silent.
        List<Integer> standIns = again || Collections.disjoint(seeds, current) ? current : List.of();
        for (int i = 0; i < CONTACTS_OF_EACH; i++) {
            addAnother(view.nodeIds(), contacts);
            addAnother(seeds, contacts);
            addAnother(standIns, contacts);
        }
        return List.copyOf(contacts);
    }

    private void addAnother(List<Integer> nodes, Set<Integer> contacts) {
        int first = nodes.isEmpty() ? 0 : rpc.random().nextInt(nodes.size());
        for (int i = 0; i < nodes.size(); i++) {
            if (contacts.add(nodes.get((first + i) % nodes.size()))) {
                return;
            }
        }
    }
}
