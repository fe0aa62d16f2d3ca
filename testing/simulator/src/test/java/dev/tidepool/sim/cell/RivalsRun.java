package dev.tidepool.sim.cell;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.check.Question;
import dev.tidepool.sim.check.Testimony;
import dev.tidepool.sim.world.Delay;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One seed of rivalry: writers that never rest, and a far caller whose promote or attach must get past them. */
public final class RivalsRun {
    private static final int FIRST_CLIENT = 100;
    private static final int MOST_ROUND_TRIPS = 10;
    private static final long TIMEOUT_NS = 10 * Scheduler.SECOND;
    private static final long LONGEST_ROUND_TRIP_NS = 400 * Scheduler.MS;

    /** A caller with only an outline cannot bring a member up to date, and first waits this long for the silent ones. */
    private static final long RESENDS_NS = 200 * Scheduler.MS;

    private final World world;
    private final Chronicle chronicle;
    private final Testimony testimony;
    private final Cell cell;
    private final List<CellClient> clients = new ArrayList<>();
    private long values;
    private boolean active = true;

    private RivalsRun(World world) {
        this.world = world;
        chronicle = new Chronicle(world);
        testimony = new Testimony(world, chronicle);
        cell = new Cell(world, chronicle, Seat.PER_CELL);
    }

    public static void run(World world) {
        new RivalsRun(world).run();
    }

    private void run() {
        testimony.add(cell.create(new VolumeRecord(1, "east", "west")));
        long syncNs = world.anyScale(2 * Scheduler.MS, 10 * Scheduler.MS);
        cell.machines.forEach(machine -> machine.setLongestSyncNs(syncNs));
        long roundTripNs = world.anyScale(10 * Scheduler.MS, LONGEST_ROUND_TRIP_NS);
        for (int left = 1 + world.random.nextInt(4); left > 0; left--) {
            startRival(newClient(world.chance(0.7) ? 0 : world.random.nextLong(roundTripNs)));
        }
        world.runFor(world.anyScale(20 * Scheduler.MS, Scheduler.SECOND));
        List<Machine> dead = world.pick(world.pick(List.of(0, 0, 1, 3)), cell.machines);
        dead.forEach(Machine::kill);
        world.reach("rivals: " + dead.size() + " members are dead");

        Question question = world.pick(
                List.of(Question.promote("west", 1), Question.promote("east", 1), Question.attach("east", 1, "north")));
        world.trace.note("FAR %s, %d ms away", question.action(), roundTripNs / Scheduler.MS);
        var outcomes = new ArrayList<Outcome>();
        long startNs = world.clock.nowNs();
        ask(newClient(roundTripNs), question, world.chance(0.3), outcomes::add);
        world.runUntil(() -> !outcomes.isEmpty(), 2 * TIMEOUT_NS);
        double roundTrips = (double) Math.max(0, world.clock.nowNs() - startNs - RESENDS_NS) / (roundTripNs + syncNs);
        for (Outcome outcome : outcomes) {
            if (outcome instanceof Outcome.Answered answered) {
                Violation.unless(
                        answered.result().verdict() == Verdict.OK, "%s got %s", question.action(), answered.result());
            }
        }
        Delay.unless(
                outcomes.size() == 1 && outcomes.get(0) instanceof Outcome.Answered && roundTrips <= MOST_ROUND_TRIPS,
                "%s got %s after %.1f round trips of %d ms",
                question.action(),
                outcomes.stream()
                        .map(outcome -> outcome instanceof Outcome.Answered a ? a.result() : outcome)
                        .toList(),
                roundTrips,
                roundTripNs / Scheduler.MS);
        world.reach("rivals: granted within " + (int) Math.ceil(roundTrips) + " round trips");
        active = false;
        world.runFor(Scheduler.SECOND);
        testimony.verify();
    }

    private CellClient newClient(long roundTripNs) {
        CellState first = chronicle.states(Cell.ID).get(0);
        var client = new CellClient(world, FIRST_CLIENT + clients.size(), false, cell.order, () -> first);
        world.wires.setDistance(client.id, roundTripNs / 2);
        clients.add(client);
        return client;
    }

    /** None of these can change the record, so the far caller must be granted. */
    private void startRival(CellClient client) {
        Supplier<Question> questions = world.pick(List.<Supplier<Question>>of(
                () -> Question.put("east", 1, "a", "v" + ++values),
                () -> Question.writeTwins("v" + ++values),
                () -> Question.writeTwins("v" + ++values),
                () -> Question.promote("south", 1),
                () -> Question.attach("south", 1, "north"),
                () -> Question.READ));
        boolean keyed = world.chance(0.3);
        long underWay = world.anyScale(1, 16);
        world.trace.note(
                "RIVAL %d keeps %d of %s under way, keyed: %b",
                client.id, underWay, questions.get().action(), keyed);
        for (long left = underWay; left > 0; left--) {
            keepAsking(client, questions, keyed);
        }
    }

    private void keepAsking(CellClient client, Supplier<Question> questions, boolean keyed) {
        if (active) {
            ask(client, questions.get(), keyed, outcome -> keepAsking(client, questions, keyed));
        }
    }

    private void ask(CellClient client, Question question, boolean keyed, Consumer<Outcome> done) {
        Request plain = Request.of(question.action(), TIMEOUT_NS);
        Request.Key key = keyed && !question.action().readOnly()
                ? new Request.Key(world.random.nextLong() | 1, 1 + world.clock.nowNs() / 1_000)
                : null;
        if (key != null) {
            chronicle.noteKey(key, question.action());
        }
        Consumer<Outcome> told = testimony.open(Cell.ID, question)::told;
        client.submit(new Request(plain.action(), plain.priority(), plain.timeoutNs(), key), told.andThen(done));
    }
}
