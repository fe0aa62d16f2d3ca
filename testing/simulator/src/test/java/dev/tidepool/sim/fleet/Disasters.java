package dev.tidepool.sim.fleet;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.repair.batch.Step;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;

/** What happens to a fleet, beyond the {@link Nemesis}'s small and many faults. */
final class Disasters {
    /** Nodes that die for good or lose their disk. One more could leave a cell with no majority of disks. */
    private static final int MAX_LOST = 3;

    /** How long after a fault has ended every witness has saved a fresh tick. */
    private static final long HEARD_AGAIN_NS = 3 * Scheduler.SECOND;

    /** Longer than the time between two ticks. */
    private static final long DARK_NS = 3 * Scheduler.SECOND / 2;

    private static final List<String> SWAP_STEPS = List.of("offer", "prepare", "accept", "decision", "install");

    final Set<Integer> lost = new HashSet<>();
    final Set<Integer> draining = new HashSet<>();

    private final World world;
    private final Cluster cluster;
    private final Set<Integer> dead = new HashSet<>();

    private boolean ended;
    private long troubledUntilNs;
    private boolean evidenceHidden;

    Disasters(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
    }

    /** None lasts longer than this. */
    void strike(long longestNs) {
        long durationNs = world.anyScale(longestNs / 10, longestNs);
        switch (world.random.nextInt(8)) {
            case 0, 1, 2 -> dieTwice(durationNs);
            case 3 -> silence(world.chance(0.7) ? Site::rack : Site::zone, durationNs);
            case 4 -> drain();
            case 5 -> freezeDiscovery(durationNs);
            case 6 -> cutNetworkThenPower(durationNs);
            default -> cutAllPower(durationNs);
        }
    }

    /** Calls off the second deaths that still wait for a swap. */
    void end() {
        ended = true;
    }

    /** Notes that some nodes may not hear others for this long. */
    private void troubleFor(long durationNs) {
        troubledUntilNs = Math.max(troubledUntilNs, world.clock.nowNs() + durationNs + HEARD_AGAIN_NS);
    }

    /** Whether a node may have lost power while it was out of touch with its witnesses. */
    boolean mayHaveHiddenEvidence() {
        return evidenceHidden;
    }

    /** Takes the machine's disk from the budget, if there is room. */
    boolean mayLose(Machine machine) {
        if (lost.size() < MAX_LOST) {
            lost.add(machine.id);
        }
        return lost.contains(machine.id);
    }

    /** One node dies. Then, at some step of a swap that repairs the loss, so does one that takes part. */
    void dieTwice(long durationNs) {
        die(world.pick(cluster.machines), durationNs);
        String step = world.pick(SWAP_STEPS);
        var struck = new AtomicBoolean();
        String role = world.pick(List.of("driver", "newcomer", "survivor"));
        var offers = new ArrayList<Wires.Packet>();
        var accepts = new HashSet<Long>();
        world.wires.watch(packet -> {
            if (ended || struck.get()) {
                return;
            }
            if (offers.isEmpty() && offerIn(packet) != null) {
                offers.add(packet);
            }
            if (!offers.isEmpty() && isAt(step, packet, offers.get(0).from(), accepts)) {
                struck.set(true);
                world.reach("second death: the " + role + ", at the " + step);
                Machine victim = cluster.machine(playerOf(role, offers.get(0)));
                world.clock.after(world.random.nextLong(2 * Scheduler.MS), () -> die(victim, durationNs));
            }
        });
    }

    /** A drain starts swaps. The members that answer the first driver's accepts lose power as they do, and so does the driver. */
    void cutPowerAsVotesLeave() {
        var accepts = new HashMap<Long, Integer>();
        var struck = new HashSet<Integer>();
        var over = new AtomicBoolean();
        world.wires.watch(packet -> {
            if (over.get()) {
                return;
            }
            if (packet.asks(StepBatch.METHOD) && packet.asksForVotes()) {
                if (accepts.isEmpty() || accepts.containsValue(packet.from())) {
                    accepts.put(packet.exchange(), packet.from());
                }
            } else if (!packet.isRequest() && accepts.containsKey(packet.exchange())) {
                world.reach("disaster: the power goes as a swap's votes leave");
                evidenceHidden = true;
                Stream.of(packet.from(), accepts.get(packet.exchange()))
                        .filter(struck::add)
                        .map(cluster::machine)
                        .forEach(machine -> {
                            world.clock.after(0, machine::losePower);
                            world.clock.after(Scheduler.SECOND / 10, machine::start);
                        });
            }
        });
        drain();
        world.runUntil(() -> !struck.isEmpty(), 10 * Scheduler.SECOND);
        world.runFor(Scheduler.SECOND / 20);
        over.set(true);
        world.runFor(Scheduler.SECOND);
    }

    /** A swap is decided when the members answer the driver's accepts, whose exchanges are noted for that. */
    private static boolean isAt(String step, Wires.Packet packet, int driver, Set<Long> accepts) {
        List<Step> sent = packet.from() == driver ? packet.steps() : List.of();
        boolean asksForVotes = packet.from() == driver && packet.asksForVotes();
        if (asksForVotes) {
            accepts.add(packet.exchange());
        }
        return switch (step) {
            case "offer" -> sent.stream().anyMatch(Step.OfferSeat.class::isInstance);
            case "prepare" -> sent.stream().anyMatch(Step.AskPromise.class::isInstance);
            case "accept" -> asksForVotes;
            case "decision" -> !packet.isRequest() && accepts.contains(packet.exchange());
            default ->
                sent.stream()
                        .anyMatch(sentStep ->
                                sentStep instanceof Step.InstallState || sentStep instanceof Step.InstallChange);
        };
    }

    /** The state of the first cell that the packet offers a seat in, or null. */
    private static CellState offerIn(Wires.Packet packet) {
        for (Step step : packet.steps()) {
            if (step instanceof Step.OfferSeat offer) {
                return offer.state();
            }
        }
        return null;
    }

    private int playerOf(String role, Wires.Packet offer) {
        return switch (role) {
            case "driver" -> offer.from();
            case "newcomer" -> offer.to();
            default ->
                world.pick(offerIn(offer).membership().nodes().stream()
                        .filter(node -> node != offer.from() && !dead.contains(node))
                        .toList());
        };
    }

    private void die(Machine machine, long durationNs) {
        if (hasSpare() && world.chance(0.7) && mayLose(machine)) {
            dead.add(machine.id);
            machine.destroy();
        } else {
            machine.kill();
            troubleFor(durationNs);
            world.clock.after(durationNs, machine::start);
        }
    }

    void silence(Function<Site, String> domain, long durationNs) {
        String silent = domain.apply(world.pick(cluster.infos).site());
        world.trace.note("DISASTER %s goes silent", silent);
        world.reach("disaster: a rack or zone goes silent");
        troubleFor(durationNs);
        world.clock.after(
                durationNs,
                world.wires.isolate(party -> cluster.isNode(party)
                        && domain.apply(cluster.info(party).site()).equals(silent)));
    }

    private void drain() {
        NodeInfo node = world.pick(cluster.infos);
        if (hasSpare() && !draining.contains(node.id())) {
            world.trace.note("DISASTER %d is drained", node.id());
            world.reach("disaster: a drain");
            drain(List.of(node.id()));
        }
    }

    void drain(List<Integer> nodes) {
        draining.addAll(nodes);
        List<Integer> contacts = cluster.infos.stream().map(NodeInfo::id).toList(); // The seeds may all be dead.
        var change = new RosterChange();
        nodes.forEach(node -> change.setRole(cluster.info(node).name(), NodeRole.DRAINING));
        insist(new RosterEditor(cluster.newClient().newRpc(), contacts, any -> {}), change);
    }

    /** At least so many nodes can take seats. */
    int usable() {
        return cluster.machines.size() - dead.size() - draining.size();
    }

    private void insist(RosterEditor editor, RosterChange change) {
        editor.apply(change, problem -> {
            if (problem != null) {
                world.clock.after(Scheduler.SECOND, () -> insist(editor, change));
            }
        });
    }

    private void freezeDiscovery(long durationNs) {
        world.reach("disaster: stale discovery");
        cluster.discoveryFrozen = true;
        world.clock.after(durationNs, () -> cluster.discoveryFrozen = false);
    }

    /** No witness hears the nodes' last ticks, so they return with seats that count for less. */
    private void cutNetworkThenPower(long durationNs) {
        world.reach("disaster: all lose their network, then their power");
        troubleFor(DARK_NS);
        Runnable reconnect = world.wires.cut(cluster::isNode, cluster::isNode);
        world.clock.after(DARK_NS, () -> {
            if (!ended) {
                cutAllPower(durationNs / 4);
            }
            reconnect.run();
        });
    }

    private void cutAllPower(long durationNs) {
        world.reach("disaster: all lose power");
        evidenceHidden |= world.clock.nowNs() < troubledUntilNs;
        troubleFor(durationNs);
        for (Machine machine : cluster.machines) {
            machine.losePower();
            world.clock.after(world.random.nextLong(durationNs), machine::start);
        }
    }

    private boolean hasSpare() {
        return usable() > Seat.PER_CELL;
    }
}
