package dev.tidepool.sim.check;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.sim.world.World;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Storage servers at work: racing copies, writers, readers, and requests that are retried through other clients. */
public final class Traffic {
    static final List<String> KEYS = List.of("a", "b");
    private static final int MAX_TRIES = 4;
    private static final int MAX_BURST = 40;

    /** Two of these overfill a volume, and a few reads of them push out its receipts. */
    private static final int LARGEST_PADDING = 4_200;

    /** Enough for members to answer a promote or an attach with an outline. */
    private static final int SMALL_PUTS = 70;

    private static final int PUTS_AT_ONCE = 14;
    private static final int MOST_ENLARGED = 4;
    private static final long PUT_TIMEOUT_NS = 10 * Scheduler.SECOND;

    private final World world;
    private final Chronicle chronicle;
    private final Testimony testimony;
    private final List<String> servers;
    private final List<Function<CellState, Question>> mix = new ArrayList<>();
    private final double keyedShare;
    private final double burstShare;
    private final double paddedShare;
    private final long longestTimeoutNs;
    private final List<Client> clients = new ArrayList<>();
    private long values;
    private boolean active;

    /** A way in to the cells. It may die, and then never calls back. */
    public interface Client {
        void submit(CellState volume, Request request, Consumer<Outcome> done);
    }

    public Traffic(World world, Chronicle chronicle, Testimony testimony, List<String> servers) {
        this.world = world;
        this.chronicle = chronicle;
        this.testimony = testimony;
        this.servers = servers;
        keyedShare = world.noneOrUpTo(0.6);
        burstShare = world.noneOrUpTo(0.06);
        paddedShare = world.chance(0.1) ? 0.5 : 0;
        longestTimeoutNs = world.anyScale(30 * Scheduler.MS, 2 * Scheduler.SECOND);
        include(this::failOver);
        include(this::failOver);
        include(state -> Question.promote(world.pick(servers), state.record().epoch()));
        include(state -> Question.READ);
        include(state -> Question.check(copy(state), state.record().epoch()));
        include(state -> Question.get(world.pick(KEYS)));
        include(state -> Question.put(state.record().primary(), state.record().epoch(), world.pick(KEYS), fresh()));
        include(this::compareAndSet);
        include(state -> world.chance(0.5) ? Question.READ_TWINS : Question.writeTwins(fresh() + padding()));
        mix.add(this::compareAndSet);
    }

    private void include(Function<CellState, Question> kind) {
        mix.addAll(Collections.nCopies(world.pick(List.of(0, 1, 2, 6)), kind));
    }

    public void add(Client client) {
        clients.add(client);
    }

    /** In some runs, gives volumes a large state before the faults begin. */
    public void perhapsEnlarge(List<Long> cells) {
        if (world.chance(0.35)) {
            world.reach("volumes with a large state");
            world.pick(MOST_ENLARGED, cells).forEach(this::enlarge);
        }
    }

    private void enlarge(long cell) {
        Client client = clients.get(0);
        var outcomes = new ArrayList<Outcome>();
        for (int put = 1; put <= SMALL_PUTS; put++) {
            Question question = Question.writeUnread("small" + put, fresh());
            Consumer<Outcome> told = testimony.open(cell, question)::told;
            client.submit(
                    chronicle.states(cell).get(0),
                    Request.of(question.action(), PUT_TIMEOUT_NS),
                    told.andThen(outcomes::add));
            if (put % PUTS_AT_ONCE == 0) {
                int sent = put;
                world.runUntil(() -> outcomes.size() == sent, PUT_TIMEOUT_NS);
            }
        }
    }

    /** Asks about one of the cells once in each gap, on average. */
    public void begin(List<Long> cells, long meanGapNs) {
        active = true;
        keepAsking(cells, meanGapNs);
    }

    public void end() {
        active = false;
    }

    private void keepAsking(List<Long> cells, long meanGapNs) {
        world.clock.after(world.random.nextLong(2 * meanGapNs), () -> {
            if (active) {
                keepAsking(cells, meanGapNs);
                long cell = world.pick(cells);
                Client client = world.pick(clients);
                for (int left = world.chance(burstShare) ? world.random.nextInt(MAX_BURST) : 1; left > 0; left--) {
                    ask(client, cell, world.pick(mix).apply(belief(cell)));
                }
            }
        });
    }

    /** What a server takes for the volume's state: mostly the newest, sometimes an old one. */
    private CellState belief(long cell) {
        List<CellState> states = chronicle.states(cell);
        int age = world.chance(0.85) ? 0 : (int) world.anyScale(1, states.size() + 1) - 1;
        return states.get(states.size() - 1 - age);
    }

    public void ask(Client client, long cell, Question question) {
        world.trace.note("ASK %s", question.action());
        Testimony.Case opened = testimony.open(cell, question);
        Request.Key key = question.action().readOnly() || !world.chance(keyedShare) ? null : newKey();
        if (key != null) {
            chronicle.noteKey(key, question.action());
        }
        attempt(client, cell, question, key, opened, key == null ? 1 : 1 + world.random.nextInt(MAX_TRIES));
    }

    /** A retry does not wait for the try before it, as the caller's connection may have broken at any time. */
    private void attempt(
            Client client, long cell, Question question, Request.@Nullable Key key, Testimony.Case opened, int tries) {
        Request plain = Request.of(question.action(), world.anyScale(longestTimeoutNs / 10, longestTimeoutNs));
        client.submit(
                chronicle.states(cell).get(0),
                new Request(plain.action(), plain.priority(), plain.timeoutNs(), key),
                opened::told);
        if (tries > 1) {
            world.clock.after(world.anyScale(Scheduler.MS / 10, Scheduler.SECOND), () -> {
                if (active) {
                    attempt(world.pick(clients), cell, question, key, opened, tries - 1);
                }
            });
        }
    }

    /** The caller's clock is up to 20 ms off. */
    private Request.Key newKey() {
        return new Request.Key(
                world.random.nextLong() | 1, 1 + world.clock.nowNs() / 1_000 + world.random.nextInt(20_000));
    }

    private Question failOver(CellState state) {
        VolumeRecord record = state.record();
        return record.secondary() == null || world.chance(0.1)
                ? Question.attach(record.primary(), record.epoch(), otherThan(record.primary()))
                : Question.promote(copy(state), record.epoch());
    }

    private String otherThan(String server) {
        return world.pick(
                servers.stream().filter(other -> !other.equals(server)).toList());
    }

    private String copy(CellState state) {
        VolumeRecord record = state.record();
        return record.secondary() != null && world.chance(0.6) ? record.secondary() : record.primary();
    }

    private Question compareAndSet(CellState state) {
        String key = world.pick(KEYS);
        return Question.cas(key, state.keys().get(Bytes.utf8(key)).toString(), fresh());
    }

    private String fresh() {
        return "v" + ++values;
    }

    private String padding() {
        return world.chance(paddedShare) ? ".".repeat(world.random.nextInt(LARGEST_PADDING)) : "";
    }
}
