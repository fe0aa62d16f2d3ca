package dev.tidepool.supervisor;

import dev.tidepool.cell.Action;
import dev.tidepool.client.NameHistory;
import dev.tidepool.client.Reply;
import dev.tidepool.driver.Effort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The world of one real {@link Copy} in a {@link Story}. */
final class SimulatedServer implements World {
    final String name;
    final SimulatedDriver driver;
    private final Story story;
    private final double clockRate;
    private final List<Runnable> heldUp = new ArrayList<>();
    private @Nullable Copy copy;
    private int life;
    Saved disk = Saved.nothing("v");
    Progress progress = Progress.NONE;

    /** The blocks that are left alone while the driver works in the subfolder. */
    private @Nullable Image former;

    boolean diskIsFull;
    boolean diskIsDead;

    /** Whether no save of a state ever ends. The probe tells of it only once one is under way. */
    boolean diskHangs;

    private boolean saveHangs;

    /** Whether it tells no counts, so that its peer's folder is as release 0.7.0 left it. */
    boolean tellsNoCounts;

    final List<Note> sent = new ArrayList<>();
    Pulses pulses = new Pulses(this);

    /** As release 0.8.0 does. */
    boolean ignoresPulses;

    boolean down;
    boolean paused;

    /** The time for which its clock has stood still. */
    long frozenMs;

    boolean evacuated;
    boolean barred;
    boolean replaced;

    /** The last server that it has told {@code status} of. */
    String awaited = "";

    private long nextCountsMs;

    /** Whether neither a host nor a watch tells it of the volume. */
    boolean leftAlone;

    record Image(Saved saved, Progress progress, long size, List<Long> blocks) {}

    SimulatedServer(String name, Story story) {
        this.name = name;
        this.story = story;
        driver = new SimulatedDriver(name, story);
        clockRate = story.random.nextDouble(0.96, 1.04);
    }

    Copy copy() {
        return Objects.requireNonNull(copy);
    }

    long clockMs() {
        return (long) ((story.nowMs - frozenMs) * clockRate) + 100_000L * name.charAt(0);
    }

    void crash() {
        life++;
        copy = null;
        heldUp.clear();
        driver.stop();
        leaveIncoming();
    }

    /** What a crash would leave on its disk. */
    Image image() {
        return former == null
                ? new Image(
                        disk,
                        progress,
                        driver.size,
                        Arrays.stream(driver.blocks).boxed().toList())
                : new Image(disk, progress, former.size, former.blocks);
    }

    void restartOn(Image image) {
        crash();
        disk = image.saved;
        progress = image.progress;
        former = image;
        leaveIncoming();
    }

    private void leaveIncoming() {
        if (former != null) {
            driver.size = former.size;
            driver.blocks = former.blocks.stream().mapToLong(Long::longValue).toArray();
            former = null;
        }
    }

    /** As at SIGTERM. It stays down. */
    void stop() {
        for (int tries = 0; tries < 400 && !down && !paused && copy != null && !copy.stop(); tries++) {
            story.run(10);
        }
        crash();
        down = true;
    }

    void wipe() {
        crash();
        disk = Saved.nothing("v");
        progress = Progress.NONE;
        driver.obey(new Order.Drop(), disk);
    }

    /** Hosts keep asking for the volume, and a watch tells of it now and then. */
    void tick() {
        if (down || paused) {
            return;
        }
        if (copy == null || copy.isIdle()) {
            life++;
            copy = new Copy(name, disk, progress, this);
            pulses = new Pulses(this);
        }
        List.copyOf(heldUp).forEach(Runnable::run);
        heldUp.clear();
        pulses.step(List.of(copy));
        if (leftAlone) {
            copy.step();
            return;
        }
        if (story.random.nextInt(story.rough ? 300 : 5) == 0 && !story.cuts.contains(List.of(Story.CELL, name))) {
            copy.heardOf(story.record.epoch());
        }
        var unused = copy.where();
        copy.step();
    }

    @Override
    public long nowMs() {
        return clockMs();
    }

    @Override
    public Silence silence() {
        return story.silence;
    }

    @Override
    public long draw() {
        return story.random.nextLong(1, Long.MAX_VALUE);
    }

    @Override
    public void save(Saved saved, Consumer<Boolean> done) {
        saveHangs = diskHangs && saved.firstEpoch() != 0;
        if (saveHangs) {
            return;
        }
        story.soon(inThisLife(() -> {
            boolean refused = diskIsFull || diskIsDead;
            boolean failed = refused || story.mishap(20);
            Saved kept = saved.firstEpoch() == 0 ? Saved.nothing("v") : saved;
            disk = refused || (failed && story.random.nextBoolean()) ? disk : kept;
            progress = disk.firstEpoch() == 0 ? Progress.NONE : progress;
            story.soon(inThisLife(() -> done.accept(!failed)));
        }));
    }

    @Override
    public void saveAnew(Saved saved, Consumer<Boolean> done) {
        save(saved, done);
    }

    @Override
    public void save(Progress next, boolean awaited, Consumer<Boolean> done) {
        story.soon(inThisLife(() -> {
            boolean refused = diskIsFull || diskIsDead;
            boolean failed = refused || story.mishap(20);
            progress = refused || (failed && story.random.nextBoolean()) ? progress : next;
            story.soon(inThisLife(() -> done.accept(!failed)));
        }));
    }

    @Override
    public void arrange(Incoming step, Consumer<Boolean> done) {
        story.soon(inThisLife(() -> {
            former = step == Incoming.OPEN ? image() : step == Incoming.KEEP ? null : former;
            done.accept(!story.mishap(20));
        }));
    }

    @Override
    public void discard(Consumer<Boolean> done) {
        story.soon(inThisLife(() -> {
            if (!diskIsFull && !diskIsDead) {
                disk = Saved.nothing("v");
                progress = Progress.NONE;
                driver.obey(new Order.Drop(), disk);
            }
            done.accept(!story.mishap(20));
        }));
    }

    @Override
    public boolean isUnfit() {
        return diskIsDead || saveHangs;
    }

    @Override
    public void drive(Order order, boolean incoming, Consumer<Order.@Nullable State> done) {
        story.soon(inThisLife(() -> {
            if (!incoming) {
                leaveIncoming();
            }
            Order.State state = story.mishap(300) || !driver.answers(order) ? null : driver.obey(order, disk);
            story.soon(inThisLife(() -> done.accept(story.mishap(300) ? null : state)));
        }));
    }

    @Override
    public void ask(Action action, Consumer<Reply> done) {
        Reply[] reply = {new Reply.Unknown(Reply.Reason.NO_MAJORITY, Effort.NONE)};
        Runnable answer = inThisLife(() -> done.accept(reply[0]));
        boolean timesOut = story.mishap(5) || story.cuts.contains(List.of(Story.CELL, name));
        if (story.cuts.contains(List.of(name, Story.CELL))) {
            story.soon(answer);
        } else if (timesOut) {
            story.soon(answer);
            story.soon(() -> story.decide(action));
        } else {
            story.soon(() -> {
                reply[0] = story.decide(action);
                story.soon(answer);
            });
        }
    }

    @Override
    public boolean isFollowed() {
        return !leftAlone && story.record.hasCopyOn(name);
    }

    @Override
    public long cluster() {
        return story.cluster;
    }

    @Override
    public void lookUp(Consumer<NameHistory> done) {
        NameHistory entry = NameHistory.of(story.entry);
        story.soon(inThisLife(() -> done.accept(entry)));
    }

    @Override
    public boolean mayCopy() {
        return true;
    }

    @Override
    public long renewalGapMs() {
        return story.renewalGapMs;
    }

    @Override
    public boolean isWanted() {
        return !leftAlone;
    }

    @Override
    public boolean mayMove() {
        return true;
    }

    @Override
    public boolean mayPutCounts() {
        boolean may = story.nowMs >= nextCountsMs;
        nextCountsMs = may ? story.nowMs + 500 : nextCountsMs;
        return may;
    }

    @Override
    public boolean isReplaced() {
        return replaced;
    }

    @Override
    public void vet(String server, Consumer<@Nullable Boolean> done) {
        boolean silent = story.mishap(5) || story.cuts.contains(List.of(name, Story.CELL));
        Boolean welcome = silent ? null : !story.server(server).barred;
        story.soon(inThisLife(() -> done.accept(welcome)));
    }

    @Override
    public void reportAbsent(String server) {
        awaited = server;
    }

    @Override
    public boolean isEvacuated() {
        return evacuated;
    }

    @Override
    public void recruit(@Nullable String preferred, String near, Consumer<@Nullable String> done) {
        String other = story.servers.get((name.charAt(0) - 'a' + story.random.nextInt(1, 3)) % 3).name;
        String third = "abc".replace(name, "").replace(near, "");
        String chosen = near.equals(name) ? other : third;
        story.soon(inThisLife(() -> done.accept(
                preferred != null
                        ? preferred
                        : story.server(chosen).evacuated || story.server(chosen).barred ? null : chosen)));
    }

    @Override
    public void shun(Link lost) {}

    @Override
    public String hostOf(String server) {
        return server;
    }

    @Override
    public void send(String server, Note note) {
        if (note instanceof Note.Beat beat && beat.sealed() && !driver.paired) {
            throw new AssertionError(name + " lets its mirror be whole, while its own gates hold no read");
        }
        if (note instanceof Note.Count && tellsNoCounts) {
            return;
        }

        sent.add(note);
        SimulatedServer to = story.server(server);
        story.carry(name, server, () -> to.inThisLife(() -> to.take(name, note)).run());
    }

    /** As the gate does for a read. The flag is set once the read may be answered. */
    AtomicBoolean confirm() {
        var done = new AtomicBoolean();
        Objects.requireNonNull(copy).confirm(() -> done.set(true));
        return done;
    }

    /** A read has come while the blocks are stale, so it must never be answered. */
    void refuseRead(Runnable answered) {
        if (!driver.paired) {
            answered.run();
        } else if (copy != null && !paused) {
            copy.confirm(answered);
        }
    }

    @Override
    public void log(String news) {
        story.log.add(story.nowMs + " " + name + ": " + news);
    }

    /** As the gate does before a write that ends a quiet time. Returns whether it was done in time. */
    boolean raisesCountsIn(long ms) {
        boolean[] done = {false};
        Objects.requireNonNull(copy).raiseCounts(() -> done[0] = true);
        for (long end = story.nowMs + ms; !done[0] && story.nowMs < end; ) {
            story.run(10);
        }
        return done[0];
    }

    void take(String from, Note note) {
        if (copy != null && !(ignoresPulses && note instanceof Note.Pulse) && !pulses.take(from, note)) {
            copy.take(from, note);
        }
    }

    private Runnable inThisLife(Runnable event) {
        int then = life;
        Runnable step = () -> {
            if (life == then && copy != null && !down) {
                event.run();
                copy.step();
            }
        };
        return () -> {
            if (paused) {
                heldUp.add(step);
            } else {
                step.run();
            }
        };
    }
}
