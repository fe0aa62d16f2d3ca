package dev.tidepool.sim.world;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.env.Scheduler;
import dev.tidepool.testing.SimDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Strikes machines and links at random. Which faults it knows, how often and for how long, depends on the seed. */
public final class Nemesis {
    /** The assumption that every promise rests on: no more disks than this go back in time unseen. */
    private static final int MAX_ROLLED_BACK = 3;

    private final World world;
    private final List<Machine> machines;
    private final Targets targets;
    private final List<Fault> faults = new ArrayList<>();
    private final List<Runnable> endings = new ArrayList<>();
    private final long longestNs;
    private final double vouching;
    private final double variety;

    /** Whether only one disk goes back in time. It may then do so at any moment, and hidden from every witness. */
    private final boolean oneOldDisk;

    private boolean active;

    private record Fault(String name, Runnable strike) {}

    /** What there is to aim at. */
    public interface Targets {
        List<Integer> clients();

        /** The present members of some cell. */
        List<Machine> members();

        /** Whether the machine's disk may be emptied, restored or damaged. */
        boolean mayLoseDisk(Machine machine);

        /** How long members must stay in touch after an image is taken, for witnesses to be able to expose it. */
        default long exposableAfterNs() {
            return 0;
        }
    }

    /** Draws the run's mix of faults. */
    public Nemesis(World world, List<Machine> machines, Targets targets, long longestNs) {
        this.world = world;
        this.machines = machines;
        this.targets = targets;
        this.longestNs = longestNs;
        this.vouching = world.pick(List.of(0.0, 0.7, 1.0, 1.0));
        this.variety = world.pick(List.of(0.1, 0.2, 0.5));
        this.oneOldDisk = world.chance(0.3);
        perhaps("kill", () -> some(3).forEach(machine -> stop(machine, Machine::kill)));
        perhaps("power cut", () -> some(4).forEach(machine -> stop(machine, Machine::losePower)));
        perhaps("power blink", () -> some(machines.size()).forEach(machine -> blink(machine, Machine::losePower)));
        perhaps("process blink", () -> some(machines.size()).forEach(machine -> blink(machine, Machine::kill)));
        perhaps("blink in a duel", this::blinkInDuel);
        perhaps("power cut everywhere", () -> machines.forEach(machine -> stop(machine, Machine::losePower)));
        perhaps("death at a disk step", () -> some(3).forEach(this::dieSoon));
        perhaps("pause", () -> some(4).forEach(this::pause));
        perhaps("crawling disk", () -> some(4).forEach(this::crawl));
        perhaps("failing disk", () -> some(3).forEach(this::failDisk));
        perhaps("lost disk", () -> loseDisk(world.pick(machines)));
        perhaps("unseen rollback", this::rollBackSome);
        perhaps("amnesia", this::amnesia);
        if (oneOldDisk) {
            faults.addAll(Collections.nCopies(1 + faults.size() / 2, new Fault("one old disk", this::hideOneOldDisk)));
        }
        perhaps("split", this::split);
        perhaps("one-way cut", this::cutOneWay);
        perhaps("members cut apart", this::cutMembersApart);
        perhaps("client sees part", this::narrowViews);
        perhaps("change of weather", () -> world.wires.setWeather(Weather.draw(world)));
    }

    private void perhaps(String name, Runnable strike) {
        int weight = world.chance(variety) ? 1 << world.random.nextInt(4) : 0;
        faults.addAll(Collections.nCopies(weight, new Fault(name, strike)));
    }

    /** Strikes about once in each gap, and in some runs also at the very moment of an accept or a decision. */
    public void begin(long meanGapNs) {
        active = true;
        machines.forEach(Machine::backUp);
        world.wires.setWeather(Weather.draw(world));
        double onAccept = world.noneOrUpTo(0.3);
        double onDecision = world.noneOrUpTo(0.3);
        world.wires.watch(packet -> {
            double share = packet.asksForVotes() ? onAccept : packet.asks(Consensus.DECIDE) ? onDecision : 0;
            if (active && world.chance(share)) {
                world.clock.after(0, this::strike);
            }
        });
        new LeaderFaults(world, machines, longestNs).strikeWhile(() -> active);
        new HostileFerry(world, machines, longestNs, () -> active).start();
        keepStriking(meanGapNs);
    }

    /** Starts no more faults, and ends none. */
    public void freeze() {
        active = false;
    }

    /** Ends all faults. Disks keep their past, and nobody vouches for them. */
    public void heal() {
        freeze();
        world.wires.setWeather(Weather.FAIR);
        endings.forEach(Runnable::run);
        endings.clear();
        machines.forEach(Machine::mend);
    }

    private void keepStriking(long meanGapNs) {
        world.clock.after(world.random.nextLong(2 * meanGapNs), () -> {
            if (active) {
                keepStriking(meanGapNs);
                strike();
            }
        });
    }

    private void strike() {
        if (active && !faults.isEmpty()) {
            Fault fault = world.pick(faults);
            world.trace.note("FAULT %s", fault.name);
            world.reach("fault: " + fault.name);
            fault.strike.run();
        }
    }

    private List<Machine> some(int most) {
        return world.pick(1 + world.random.nextInt(most), machines);
    }

    private void later(Runnable ending) {
        world.clock.after(world.anyScale(longestNs / 100, longestNs), () -> {
            if (active) {
                ending.run();
            }
        });
    }

    private void stop(Machine machine, Consumer<Machine> how) {
        how.accept(machine);
        later(() -> restart(machine));
    }

    private void restart(Machine machine) {
        machine.start();
        if (!machine.isUp()) {
            later(() -> restart(machine));
        } else if (world.chance(vouching)) {
            machine.vouch();
        }
    }

    /** Quicker than any real restart, so that the messages of one round meet both runs. */
    private void blink(Machine machine, Consumer<Machine> how) {
        how.accept(machine);
        restart(machine);
    }

    private void blinkInDuel() {
        world.wires.setWeather(Weather.DUEL);
        Consumer<Machine> how = world.chance(0.5) ? Machine::kill : Machine::losePower;
        targets.members().forEach(machine -> blink(machine, how));
    }

    private void dieSoon(Machine machine) {
        Consumer<Machine> how = world.chance(0.5) ? Machine::kill : Machine::losePower;
        machine.dieAtStep(1 + world.random.nextInt(8), () -> {
            if (active) {
                stop(machine, how);
            }
        });
    }

    private void pause(Machine machine) {
        machine.pause();
        later(machine::resume);
    }

    private void crawl(Machine machine) {
        machine.setLongestSyncNs(world.anyScale(5 * Scheduler.MS, Math.max(10 * Scheduler.MS, longestNs)));
        later(() -> machine.setLongestSyncNs(Scheduler.MS));
    }

    private void failDisk(Machine machine) {
        machine.setDiskFault(
                world.pick(List.of(SimDisk.Fault.FULL, SimDisk.Fault.WRITES_FAIL, SimDisk.Fault.SYNCS_FAIL)));
        later(() -> {
            machine.setDiskFault(SimDisk.Fault.NONE);
            if (world.chance(0.5)) {
                stop(machine, Machine::dropCache);
            }
        });
    }

    private void loseDisk(Machine machine) {
        if (targets.mayLoseDisk(machine)) {
            switch (world.random.nextInt(4)) {
                case 0 -> machine.wipe();
                case 1 -> machine.damage(false);
                default -> machine.restore(false);
            }
        }
    }

    /** Takes backups now, and soon puts them back behind a reboot. */
    private void rollBackSome() {
        List<Machine> victims =
                new ArrayList<>(machines.stream().filter(Machine::wasRolledBack).toList());
        victims.addAll(some(MAX_ROLLED_BACK));
        if (world.chance(0.7)) {
            victims.forEach(Machine::backUp);
        }
        later(() -> victims.forEach(this::rollBack));
    }

    private boolean mayRollBack(Machine machine) {
        long others = machines.stream().filter(Machine::wasRolledBack).count();
        return (machine.wasRolledBack() || others < (oneOldDisk ? 1 : MAX_ROLLED_BACK)) && targets.mayLoseDisk(machine);
    }

    private void rollBack(Machine machine) {
        if (mayRollBack(machine)) {
            if (world.chance(0.1)) {
                machine.damage(true);
            } else {
                machine.restore(true);
            }
        }
    }

    /** Only 4 members hear the next writes. Then up to 3 of them forget, the rest vanish, and the other 3 return. */
    private void amnesia() {
        List<Machine> members = world.pick(Seat.PER_CELL, targets.members());
        int forgetful = world.pick(List.of(1, 2, MAX_ROLLED_BACK, MAX_ROLLED_BACK));
        members.subList(0, forgetful).forEach(Machine::backUp);
        world.clock.after(targets.exposableAfterNs(), () -> {
            if (active) {
                forgetWrites(members, forgetful);
            }
        });
    }

    /** As amnesia, but no other node hears of the member after its image. It is restored, or wakes after its clone. */
    private void hideOneOldDisk() {
        List<Machine> members = new ArrayList<>(world.pick(Seat.PER_CELL, targets.members()));
        members.sort(Comparator.comparing(member -> !member.wasRolledBack()));
        Machine old = members.get(0);
        if (!mayRollBack(old)) {
            return;
        }
        Runnable unhide = world.wires.cut(from -> from == old.id, among(machines));
        Runnable bringBack = world.wires.isolate(among(members.subList(Seat.MAJORITY, Seat.PER_CELL)));
        endings.addAll(List.of(unhide, bringBack));
        old.backUp();
        boolean cloned = old.isUp() && world.chance(0.3);
        Runnable goBack = cloned ? old.replaceWithClone() : () -> rollBack(old);
        // Whole nodes take a while to vote after a start.
        laterThan(targets.exposableAfterNs() / 2, () -> {
            world.reach(cloned ? "one old disk: the original woke" : "one old disk: restored");
            goBack.run();
            Runnable bringHoldersBack = world.wires.isolate(among(members.subList(1, Seat.MAJORITY)));
            endings.add(bringHoldersBack);
            laterThan(2 * targets.exposableAfterNs(), bringHoldersBack);
            unhide.run();
            bringBack.run();
        });
    }

    private void laterThan(long leastNs, Runnable ending) {
        world.clock.after(leastNs, () -> later(ending));
    }

    private void forgetWrites(List<Machine> members, int forgetful) {
        Runnable bringBack = world.wires.isolate(among(members.subList(Seat.MAJORITY, Seat.PER_CELL)));
        endings.add(bringBack);
        Consumer<Machine> forget = world.chance(0.7) ? this::rollBack : this::loseDisk;
        later(() -> {
            members.subList(0, forgetful).forEach(forget);
            endLater(world.wires.isolate(among(members.subList(forgetful, Seat.MAJORITY))));
            bringBack.run();
        });
    }

    private static IntPredicate among(List<Machine> some) {
        return party -> some.stream().anyMatch(machine -> machine.id == party);
    }

    private void split() {
        endLater(world.wires.isolate(anySide()));
    }

    private void cutOneWay() {
        endLater(world.wires.cut(anySide(), anySide()));
    }

    /** Their callers still reach them, and so must carry their messages. */
    private void cutMembersApart() {
        IntPredicate members = among(targets.members());
        endLater(world.wires.cut(members, members));
    }

    /** Leaves each client a bare majority of its own. */
    private void narrowViews() {
        for (int client : targets.clients()) {
            List<Machine> hidden = world.pick(Seat.PER_CELL - Seat.MAJORITY, targets.members());
            endLater(world.wires.cut(from -> from == client, among(hidden)));
        }
    }

    private IntPredicate anySide() {
        var side = new HashSet<>(
                world.pick(world.random.nextInt(1 + targets.clients().size()), targets.clients()));
        some(machines.size() / 2).forEach(machine -> side.add(machine.id));
        world.trace.note("side %s", side);
        return side::contains;
    }

    private void endLater(Runnable ending) {
        endings.add(ending);
        later(ending);
    }
}
