package dev.tidepool.supervisor;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.NameHistory;
import dev.tidepool.client.Reply;
import dev.tidepool.client.ServerWatch;
import dev.tidepool.client.StorageClient;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.ServerAddress;
import dev.tidepool.topology.Names;
import dev.tidepool.transport.Daemons;
import dev.tidepool.transport.system.HeldFolder;
import dev.tidepool.watch.ServerNews;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each of a server's copies the real world. It has a thread of its own, so it delays no request of the client's. */
public final class Supervisor implements Closeable {
    static final ThreadFactory THREADS = Daemons.named("supervisor");

    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
    private static final int TICKS_PER_SECOND = 20;
    private static final int TICKS_PER_LOOK_AT_CORDON = 5 * TICKS_PER_SECOND;

    /** More would only share the same disk and link, and leave each volume on one copy for longer. */
    private static final int MAX_COPYING = 8;

    private static final int MAX_MOVING = 2;
    private static final int MAX_SAVING = 128;

    /** With many busy volumes, each saves its count less often, and the disk is left to the hosts. */
    private static final int MAX_COUNTING = 2;

    /** Between two puts of counts. Busy volumes take turns, so a server costs the cluster the same however many it has. */
    private static final long COUNTS_GAP_MS = 500;

    /** Hundreds of busy volumes would otherwise keep the driver's one core full with renewals alone. */
    private static final long MS_PER_RENEWAL = 5;

    private static final int MAX_WAITING = 2_048;
    private static final int SWEEP_SECONDS = 5;

    /** Each copying starts processes. If that load breaks links, more would follow, so a broken link halves the turns. */
    private static final int TICKS_PER_FURTHER_TURN = 2 * TICKS_PER_SECOND;

    /** Any host can name a volume. Beyond this many, one that is not yet known is ignored. */
    private static final int MAX_VOLUMES = 10_000;

    private final String me;
    private final Path program;
    private final Map<String, Long> left;
    private final HeldFolder disk;
    private final VolumeFolders folders;
    private final Trash trash;
    private final DiskProbe probe;
    private final SlowWrites slowWrites;
    private final TidepoolClient client;
    private final StorageClient storage;
    private final ServerWatch follower;
    private final Peers peers;
    private final Seals seals;
    private final InetSocketAddress own;
    private final Post post;
    private final Silence silence;
    private final Pulses pulses = new Pulses(new Shared());
    private final Words words = new Words();
    private final SecureRandom random = new SecureRandom();
    private final ScheduledThreadPoolExecutor thread =
            new ScheduledThreadPoolExecutor(1, THREADS, new ThreadPoolExecutor.DiscardPolicy());
    private final Semaphore roomForNotes = new Semaphore(MAX_WAITING);

    /** They go before every task, so that a backlog of any length does not pass for a death. */
    private final Queue<Seals.Letter> heartbeats = new ArrayBlockingQueue<>(MAX_WAITING);

    private final ExecutorService savers = savers();
    private final ExecutorService counters = Executors.newFixedThreadPool(MAX_COUNTING, THREADS);

    /** Erasing terabytes takes long, and must hold up no save. */
    private final ScheduledExecutorService sweeper = Executors.newSingleThreadScheduledExecutor(THREADS);

    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final CompletableFuture<Void> parted = new CompletableFuture<>();
    private final Map<String, Tended> volumes = new HashMap<>();

    /** Names can be chosen to have the same folder, and until one of them has saved its state, only this keeps them apart. */
    private final Set<Path> foldersInUse = new HashSet<>();

    private final Set<String> held = new HashSet<>();
    private final Set<String> absent = new HashSet<>();
    private final Takeovers takeovers = new Takeovers();
    private final Recruiter recruiter = new Recruiter();
    private @Nullable DriverProcess driver;
    private @Nullable Closeable trashLock;
    private String sweepTrouble = "";
    private long ticks;
    private long awake;
    private long copying;

    /** New volumes have turns of their own, as their hosts wait, and the others' may all be taken for hours. */
    private long opening;

    private int turns = MAX_COPYING;

    /** That the disk has room. All of a dead peer's volumes need it at once, and share one. */
    private CompletableFuture<Boolean> proof = new CompletableFuture<>();

    private long nextProofMs;
    private long nextMoveMs;
    private long nextCountsMs;
    private boolean stopping;

    /**
     * What a supervisor is started with.
     *
     * @param trashFor how long blocks stay that would otherwise be destroyed
     * @param silence after which a secondary takes over
     * @param left is kept filled with the bytes that each copying has yet to send, by volume
     * @param listenAt turns the server's address into the one to bind
     */
    public record Config(
            String server,
            Path driver,
            Path dataDir,
            Duration trashFor,
            Duration silence,
            Map<String, Long> left,
            UnaryOperator<InetSocketAddress> listenAt) {}

    private Supervisor(Config config, HeldFolder disk, TidepoolClient client, Peers peers, InetSocketAddress own)
            throws IOException {
        me = config.server();
        silence = new Silence(config.silence().toMillis());
        program = config.driver().toAbsolutePath();
        left = config.left();
        this.disk = disk;
        folders = new VolumeFolders(disk);
        trash = new Trash(folders, config.trashFor(), Clock.systemUTC());
        probe = new DiskProbe(disk);
        this.client = client;
        this.peers = peers;
        seals = new Seals(me, peers, System::nanoTime);
        this.own = own;
        try {
            post = new Post(own, address -> run(() -> peers.namesAt(address).forEach(pulses::refused)));
        } catch (IOException e) {
            throw new IOException("cannot listen at " + own + ", the address of " + me + ": " + e.getMessage(), e);
        }
        storage = client.storage();
        slowWrites = new SlowWrites(me, storage::reportSlow);
        follower = storage.followUnlisted(me, news -> run(() -> hear(news)));
    }

    /** Waits until the cluster has told the server's address. */
    public static Supervisor start(Config config, TidepoolClient client) throws IOException, InterruptedException {
        String server = config.server();
        var disk = new HeldFolder(Files.createDirectories(new VolumeFolders(config.dataDir()).root));
        Files.setPosixFilePermissions(disk.path(), PosixFilePermissions.fromString("rwx------"));
        var peers = new Peers(server, client);
        InetSocketAddress own;
        for (int tries = 0; (own = peers.addressOf(server)) == null; tries++) {
            if (tries % 300 == 25) {
                LOG.warn("No node has told an address of {}. If it has none, give it one with `add-servers`", server);
            }
            Thread.sleep(Copy.BEAT_MS);
        }
        var started =
                new Supervisor(config, disk, client, peers, config.listenAt().apply(own));
        started.begin();
        return started;
    }

    /** Completes exceptionally if a bug has ended it. */
    public CompletableFuture<Void> stopped() {
        return stopped;
    }

    @Override
    public void close() throws IOException {
        if (!stopped.isDone()) {
            run(() -> stopping = true);
            parted.completeOnTimeout(null, 4 * Copy.RETRY_MS, TimeUnit.MILLISECONDS)
                    .join();
            CompletableFuture.runAsync(
                            () -> {
                                stopped.complete(null);
                                if (driver != null) {
                                    driver.end("the agent stops");
                                }
                            },
                            thread)
                    .join();
        }
        follower.close();
        post.close();
        words.close();
        thread.shutdown();
        savers.shutdown();
        counters.shutdown();
        sweeper.shutdown();
        if (trashLock != null) {
            trashLock.close();
        }
        probe.close();
        disk.close();
    }

    /** So a flood waits in the kernel, and not on the heap. Handing over one task at a time fell behind on busy cores. */
    static Executor bounded(Executor loop) {
        var room = new Semaphore(MAX_WAITING);
        return task -> {
            room.acquireUninterruptibly();
            loop.execute(() -> {
                room.release();
                task.run();
            });
        };
    }

    /** Syncs that wait together share the disk's time, and one that queues behind a slow one would hold its hosts up. */
    private static ExecutorService savers() {
        var pool = new ThreadPoolExecutor(
                MAX_SAVING, MAX_SAVING, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), THREADS);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    private static long monotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private void begin() throws IOException {
        try {
            trashLock = trash.lock();
        } catch (IOException fullDisk) {
            LOG.warn("The trash cannot be opened: {}", HeldFolder.withNames(fullDisk.toString()));
        }
        var unusedSweeps = sweeper.scheduleWithFixedDelay(() -> sweep(0), 0, SWEEP_SECONDS, TimeUnit.SECONDS);
        List<Saved> all = folders.all(damage -> LOG.error("A copy is out of use: {}", damage.getMessage()));
        all.parallelStream().forEach(this::makeRoom);
        run(this::tick);
        all.forEach(saved -> run(() -> tend(saved.volume())));
        var unused = thread.scheduleWithFixedDelay(
                () -> guard(this::tick), 0, 1_000 / TICKS_PER_SECOND, TimeUnit.MILLISECONDS);
        THREADS.newThread(() -> post.deliverTo(this::open)).start();
        LOG.info("Supervising the copies of {} at {}, with the driver {}", me, own, program);
    }

    private void sweep(long wantedBytes) {
        try {
            trash.sweep(wantedBytes);
            sweepTrouble = "";
        } catch (IOException | UncheckedIOException e) {
            if (!sweepTrouble.equals(e.toString())) {
                LOG.error("The trash cannot be emptied: {}", HeldFolder.withNames(e.toString()));
            }
            sweepTrouble = e.toString();
        }
    }

    private void makeRoom(Saved saved) {
        try {
            folders.makeRoom(folders.load(saved.volume()));
        } catch (IOException e) {
            LOG.error("{}: no room can be kept for its state: {}", saved.volume(), HeldFolder.withNames(e.toString()));
        }
    }

    private void run(Runnable task) {
        thread.execute(() -> guard(task));
    }

    private void guard(Runnable task) {
        try {
            if (!stopped.isDone()) {
                for (Seals.Letter letter; (letter = heartbeats.poll()) != null; ) {
                    pulses.take(letter.from(), letter.note());
                }
                pulses.step(
                        () -> volumes.values().stream().map(each -> each.copy).iterator());
                task.run();
            }
        } catch (RuntimeException | Error bug) {
            stopped.completeExceptionally(bug);
        }
    }

    private void tick() {
        if (ticks % TICKS_PER_SECOND == 0) {
            probe.countSecond();
        }
        if (ticks++ % TICKS_PER_SECOND == 0 && isInPlace() && (driver == null || driver.hasEnded())) {
            try {
                driver = new DriverProcess(program, own.getAddress().getHostAddress(), disk.name(), this::run, left);
            } catch (IOException e) {
                LOG.error("The driver cannot be started: {}", e.getMessage());
            }
        }
        if (driver != null) {
            driver.tick();
        }
        if (ticks % TICKS_PER_LOOK_AT_CORDON == 0 && probe.fails()) {
            storage.reportFailedDisk();
        }
        if (ticks % TICKS_PER_LOOK_AT_CORDON == 0) {
            absent.forEach(storage::reportAwaited);
            absent.clear();
            storage.reportCopying(me, left.size(), left.values().stream().reduce(0L, Long::sum));
        }
        List<Tended> due = volumes.values().stream()
                .filter(each -> ticks % TICKS_PER_SECOND == 0 || !each.copy.rests())
                .toList();
        // A peer also falls silent if it sends to this server's new address.
        if (ticks % TICKS_PER_LOOK_AT_CORDON == 0 || due.stream().anyMatch(each -> each.copy.missesPeer())) {
            peers.doubt(me);
        }
        if (ticks % TICKS_PER_FURTHER_TURN == 0) {
            turns = Math.min(MAX_COPYING, turns + 1);
            if (peers.isEvacuated() && isAtEase()) {
                // A volume that no host has opened must move too.
                held.stream()
                        .filter(volume -> !volumes.containsKey(volume))
                        .findAny()
                        .ifPresent(this::tend);
            }
        }
        copying = turnsTaken(due, false);
        opening = turnsTaken(due, true);
        awake = due.stream().filter(each -> !each.copy.rests()).count();
        takeovers.tick();
        for (Tended each : due) {
            if (each.retire()) {
                volumes.remove(each.volume);
                foldersInUse.remove(folders.of(each.volume));
            } else {
                each.copy.step();
                each.gates.review();
            }
        }
        if (stopping
                && volumes.values().stream().filter(each -> !each.copy.stop()).count() == 0) {
            parted.complete(null);
        }
    }

    private static long turnsTaken(List<Tended> awake, boolean byNewVolumes) {
        return awake.stream()
                .filter(each -> each.copy.isCopying() && each.copy.isOpening() == byNewVolumes)
                .count();
    }

    private boolean isAtEase() {
        return turns == MAX_COPYING && copying + opening < MAX_MOVING;
    }

    /** A volume with no copy here is left alone until a host or a primary asks for it. */
    private void hear(ServerNews news) {
        String volume = news.volume();
        // A copy is forgotten while its name is absent, as before a restore.
        Tended tended = volume != null && news.kind() == ServerNews.Kind.HELD && folders.has(volume)
                ? tend(volume)
                : volumes.get(volume);
        VolumeRecord record = news.record();
        if (news.kind() == ServerNews.Kind.HELD) {
            held.add(news.volume());
        } else {
            held.remove(news.volume());
        }
        if (tended != null) {
            tended.copy.heardOf(record == null ? Long.MAX_VALUE : record.epoch());
            tended.copy.step();
        } else if (news.kind() == ServerNews.Kind.HELD && record != null && record.secondary() != null) {
            // The pair then has its keys before it needs them.
            peers.sharedWith(record.primary().equals(me) ? record.secondary() : record.primary());
        }
    }

    private void expect(Saved saved) {
        if (saved.record().hasCopyOn(me)) {
            follower.expect(saved.volume());
        }
    }

    private void open(byte[] datagram, InetSocketAddress source) {
        if (datagram.length == Words.QUESTION_BYTES) {
            post.reply(source, words.answer(datagram));
            return;
        }
        Seals.Letter letter = seals.open(datagram);
        if (letter == null || !letter.fitsSender()) {
            return;
        }
        InetSocketAddress peer =
                letter.fresh() && !(letter.note() instanceof Note.Where) ? peers.addressOf(letter.from()) : null;
        if (peer != null) {
            post.heardBy(peer, seals.askedNs(letter));
        }
        if (letter.note() instanceof Note.Hello) {
            return;
        }
        // A host only asks, and nobody else can read the answer, so its note need not be fresh.
        if (letter.note() instanceof Note.Where || letter.fresh()) {
            if (letter.note() instanceof Note.Pulse || letter.note() instanceof Note.Kept) {
                if (heartbeats.offer(letter)) {
                    run(() -> {});
                }
            } else if (roomForNotes.tryAcquire()) { // If this thread waited, the kernel would drop heartbeats too.
                run(() -> {
                    roomForNotes.release();
                    take(letter, source);
                });
            }
        } else {
            send(
                    letter.from(),
                    seals.answer(letter, new Note.Hello(letter.note().volume())));
        }
    }

    private void take(Seals.Letter letter, InetSocketAddress source) {
        if (pulses.take(letter.from(), letter.note())) {
            return;
        }
        Tended tended = tend(letter.note().volume());
        if (tended == null) {
            if (letter.note() instanceof Note.Count count && count.size() != 0 && folders.isDamaged(count.volume())) {
                answerForDamaged(letter.from(), count);
            }
            return;
        }
        recruiter.heard(letter.from());
        Copy copy = tended.copy;
        // A deposed primary goes on beating for a time.
        if (letter.note() instanceof Note.Beat beat && beat.epoch() >= copy.epoch() && !copy.leads()) {
            tended.gates.followsLastRelease = letter.ofLastRelease();
        }
        copy.take(letter.from(), letter.note());
        if (letter.note() instanceof Note.Leave && letter.from().equals(tended.lastPeer) && !tended.triedLastPeer) {
            tended.lastPeerIsBack = true;
            copy.prefer(letter.from(), left.getOrDefault(tended.volume, 0L));
        }
        if (letter.note() instanceof Note.Where) {
            tended.askedMs = monotonicMs();
            tended.lastQuestion = () -> take(letter, source);
            takeovers.hurry(tended.volume);
            String peer = copy.sealedPeer();
            if (peer != null && !copy.leads()) {
                pulses.probe(peer); // The host may have lost its connection to the primary.
            }
            var host = new Gates.Bearer(letter.from(), letter.key());
            copy.where()
                    .ifPresent(served ->
                            tended.gates.admit(host, served, here -> post.reply(source, seals.answer(letter, here))));
        }
        copy.step();
    }

    /** A peer that has restarted waits for this. The counts are in a file of their own. */
    private void answerForDamaged(String server, Note.Count asked) {
        try {
            send(server, seals.seal(server, folders.progressOf(asked.volume()).answer(server, asked, false)));
        } catch (IOException e) {
            LOG.debug("The counts of {} cannot be read", asked.volume(), e);
        }
    }

    private void send(String server, byte @Nullable [] datagram) {
        InetSocketAddress address = peers.addressOf(server);
        if (address != null) {
            post.send(address, datagram);
        }
    }

    private @Nullable Tended tend(String volume) {
        Tended tended = volumes.get(volume);
        if (tended == null && volumes.size() < MAX_VOLUMES && !foldersInUse.contains(folders.of(volume))) {
            try {
                tended = new Tended(folders.load(volume), folders.progressOf(volume));
                volumes.put(volume, tended);
                foldersInUse.add(folders.of(volume));
            } catch (IOException e) {
                LOG.debug("{} is out of use", volume, e); // The start has said so.
            }
        }
        return tended;
    }

    /** Ends the supervisor if not, as only a new start can judge another folder. */
    private boolean isInPlace() {
        try {
            disk.requireInPlace();
            return true;
        } catch (FileSystemException failingDisk) {
            return false;
        } catch (IOException e) {
            stopped.completeExceptionally(e);
            return false;
        }
    }

    private interface DiskTask {
        void run() throws IOException;
    }

    /** What is the same in all copies' worlds. */
    private class Shared implements Pulses.Surroundings {
        @Override
        public long nowMs() {
            return monotonicMs();
        }

        @Override
        public Silence silence() {
            return silence;
        }

        @Override
        public boolean isEvacuated() {
            return peers.isEvacuated();
        }

        @Override
        public void send(String server, Note note) {
            Supervisor.this.send(server, seals.seal(server, note));
        }
    }

    /** One copy, and its world. */
    private final class Tended extends Shared implements World, Gates.Surroundings {
        private final String volume;
        private final Copy copy;
        private final Lull lull = new Lull(Supervisor::monotonicMs, this::raiseCounts);
        private final SlowWrites.Run slowRun = new SlowWrites.Run();
        private long countsTurnMs;
        private volatile long askedMs;
        private Runnable lastQuestion = () -> {};
        private final Words.End word = words.new End();
        private volatile @Nullable String mirror;
        private volatile boolean cached;
        private volatile long nextStirMs;

        /** The server of the last other copy, so that the next stays in its zone. */
        private @Nullable String lastPeer;

        /** With a former copy, so that only what differs need be sent. It is preferred once, as it may be faulty. */
        private boolean lastPeerIsBack;

        private boolean triedLastPeer;

        private final Gates gates;
        private final RawImage image;
        private final AtomicBoolean seemedCut = new AtomicBoolean();

        Tended(Saved saved, Progress progress) throws IOException {
            volume = saved.volume();
            image = new RawImage(folders.of(volume));
            gates = new Gates(this, volume, own.getAddress(), peers::hasWithdrawn);
            copy = new Copy(me, saved, progress, this);
            var unused = client.hold(volume);
            expect(saved);
            notePeerIn(saved.record());
        }

        boolean retire() {
            boolean idle = copy.isIdle();
            if (idle) {
                client.release(volume);
            }
            return idle;
        }

        @Override
        public long draw() {
            return random.nextLong(1, Long.MAX_VALUE);
        }

        @Override
        public void save(Saved saved, Consumer<Boolean> done) {
            expect(saved);
            notePeerIn(saved.record());
            onDisk(savers, "its state cannot be saved", () -> folders.save(saved), done);
        }

        @Override
        public void saveAnew(Saved saved, Consumer<Boolean> done) {
            Consumer<Consumer<Boolean>> own =
                    then -> onDisk(savers, "its state cannot be saved", () -> folders.saveAnew(saved), then);
            if (nowMs() >= nextProofMs) {
                nextProofMs = nowMs() + Copy.BEAT_MS;
                proof = new CompletableFuture<>();
                own.accept(done.andThen(proof::complete));
            } else {
                when(proof, passed -> {
                    if (passed) {
                        done.accept(true);
                    } else {
                        own.accept(done);
                    }
                });
            }
        }

        @Override
        public void save(Progress progress, boolean awaited, Consumer<Boolean> done) {
            onDisk(
                    awaited ? savers : counters,
                    "its count cannot be saved",
                    () -> folders.save(volume, progress),
                    done);
        }

        @Override
        public void arrange(Incoming step, Consumer<Boolean> done) {
            onDisk(
                    savers,
                    "its new copy cannot be put in place",
                    () -> step.applyIn(folders.of(volume), former -> trash.keep(former, volume)),
                    done);
        }

        @Override
        public void discard(Consumer<Boolean> done) {
            onDisk(savers, "its blocks cannot be put in the trash", () -> trash.keep(folders.of(volume), volume), done);
        }

        @Override
        public boolean isUnfit() {
            return probe.fails() || gates.lockedOut || (driver != null && driver.isOverdue(volume));
        }

        @Override
        public void drive(Order order, boolean incoming, Consumer<Order.@Nullable State> done) {
            if (order instanceof Order.Create create) {
                sweeper.execute(() -> {
                    sweep(create.size());
                    later(() -> give(order, incoming, done));
                });
            } else {
                give(order, incoming, done);
            }
        }

        private void give(Order order, boolean incoming, Consumer<Order.@Nullable State> done) {
            gates.before(order);
            mirror = copy.mirror();
            if (word.before(order) && order.equals(new Order.Fence(false)) && !stopping && !isWanted()) {
                takeovers.add(volume, () -> pass(order, incoming, done));
            } else {
                pass(order, incoming, done);
            }
        }

        private void pass(Order order, boolean incoming, Consumer<Order.@Nullable State> done) {
            Path folder = folders.named(volume, incoming);
            // A driver goes by the path.
            if (driver == null || !(order instanceof Order.Renew || isInPlace())) {
                later(() -> done.accept(null));
            } else {
                driver.order(
                        volume,
                        folder,
                        order,
                        answer -> later(() -> {
                            Order.State state = order instanceof Order.Renew || isInPlace() ? answer : null;
                            cached = state != null && state.cached();
                            gates.after(order, state);
                            done.accept(state);
                            if (order instanceof Order.Serve && isWanted()) {
                                lastQuestion.run(); // So its host need not ask again.
                            }
                        }));
            }
        }

        @Override
        public void ask(Action action, Consumer<Reply> done) {
            ask(action, Facts.isPartOfFailover(action), done);
        }

        @Override
        public long epoch() {
            return copy.epoch();
        }

        @Override
        public void ask(Action action, boolean urgent, Consumer<Reply> done) {
            when(storage.submit(volume, action, urgent), done);
        }

        @Override
        public boolean hasExpired() {
            return storage.credential().expiry().isBefore(Instant.now());
        }

        @Override
        public boolean isKeyRetired() {
            return storage.credential().keyRetired();
        }

        @Override
        public boolean isFollowed() {
            return held.contains(volume);
        }

        @Override
        public long cluster() {
            return storage.credential().cluster();
        }

        @Override
        public void lookUp(Consumer<NameHistory> done) {
            when(storage.history(volume), answer -> answer.ifPresentOrElse(done, () -> lookUpLater(done)));
        }

        private void lookUpLater(Consumer<NameHistory> done) {
            var unused = thread.schedule(() -> later(() -> lookUp(done)), Timeouts.SHORT_NS, TimeUnit.NANOSECONDS);
        }

        @Override
        public boolean mayCopy() {
            return (copy.isOpening() ? opening++ : copying++) < turns;
        }

        @Override
        public long renewalGapMs() {
            return Math.min(Copy.RETRY_MS, awake * MS_PER_RENEWAL);
        }

        @Override
        public boolean mayMove() {
            boolean may = isAtEase() && nowMs() >= nextMoveMs;
            nextMoveMs = may ? nowMs() + Copy.RETRY_MS / 2 : nextMoveMs;
            return may;
        }

        @Override
        public void soon(Runnable task) {
            later(task);
        }

        @Override
        public boolean isWanted() {
            return nowMs() - askedMs < Copy.RETRY_MS;
        }

        @Override
        public void beforeWrite() {
            askedMs = nowMs();
            var unused = lull.end().join();
        }

        @Override
        public void afterWrite(long tookNs) {
            long tookMs = TimeUnit.NANOSECONDS.toMillis(tookNs);
            if (slowRun.lastsWith(tookMs, nowMs())) {
                later(() -> slowWrites.take(volume, copy.mirror(), tookMs, probe.syncMs(), nowMs()));
            }
        }

        @Override
        public void confirm(Runnable done) {
            askedMs = nowMs();
            later(() -> copy.confirm(done));
        }

        @Override
        public BooleanSupplier askForWord() {
            if (nowMs() >= nextStirMs) {
                nextStirMs = nowMs() + Copy.RETRY_MS;
                later(copy::stir);
            }
            String server = mirror;
            return word.ask(server == null ? null : peers.addressOf(server));
        }

        @Override
        public Turns.@Nullable Image image() {
            return cached ? image : null;
        }

        @Override
        public boolean wasCut(long size) {
            boolean cut = image.wasCut(size);
            if (!seemedCut.getAndSet(cut) && cut) {
                log("its blocks.raw was truncated or replaced, so no host is served from it");
            }
            return cut;
        }

        private void raiseCounts(Runnable done) {
            later(() -> copy.raiseCounts(done));
        }

        @Override
        public boolean mayPutCounts() {
            if (countsTurnMs == 0) {
                countsTurnMs = Math.max(nowMs(), nextCountsMs);
                nextCountsMs = countsTurnMs + COUNTS_GAP_MS;
            }
            boolean may = nowMs() >= countsTurnMs;
            countsTurnMs = may ? 0 : countsTurnMs;
            return may;
        }

        @Override
        public boolean isReplaced() {
            return peers.isReplaced();
        }

        @Override
        public void vet(String server, Consumer<@Nullable Boolean> done) {
            when(storage.isAdmitted(server), welcome -> done.accept(welcome.orElse(null)));
        }

        @Override
        public void reportAbsent(String server) {
            absent.add(server);
        }

        @Override
        public void recruit(@Nullable String preferred, String near, Consumer<@Nullable String> done) {
            if (preferred != null) {
                later(() -> done.accept(preferred));
                return;
            }
            String lost = near.equals(me) ? lastPeer : null;
            boolean back = lost != null && lastPeerIsBack && !triedLastPeer;
            triedLastPeer |= back;
            CompletableFuture<List<String>> inPlace = lost == null
                    ? CompletableFuture.completedFuture(List.of())
                    : storage.locate(lost, me)
                            .thenApply(found -> found.map(answer -> Recruiter.inPlaceOf(lost, answer))
                                    .orElse(List.of()));
            when(
                    storage.locate(near, me),
                    found -> when(
                            inPlace,
                            first -> done.accept(
                                    back && first.contains(lost)
                                            ? lost
                                            : recruiter.choose(
                                                    first,
                                                    found.map(ServerAddress::candidates)
                                                            .orElse(List.of()),
                                                    nowMs()))));
        }

        private void notePeerIn(VolumeRecord record) {
            String other = record.primary().equals(me) ? record.secondary() : record.primary();
            if (other != null && record.hasCopyOn(me) && !Names.isStandIn(other)) {
                lastPeer = other;
                lastPeerIsBack = false;
                triedLastPeer = false;
            }
        }

        @Override
        public void shun(Link lost) {
            String server = lost.peer;
            turns = lost.started ? Math.max(1, turns / 2) : turns;
            recruiter.shun(server, nowMs());
            peers.doubt(server);
        }

        @Override
        public String hostOf(String server) {
            InetSocketAddress address = peers.addressOf(server);
            return address == null ? "" : address.getAddress().getHostAddress();
        }

        @Override
        public void log(String news) {
            LOG.info("{}: {}", volume, news);
        }

        private void onDisk(Executor threads, String failure, DiskTask task, Consumer<Boolean> done) {
            threads.execute(() -> {
                try {
                    task.run();
                    disk.requireInPlace();
                    later(() -> done.accept(true));
                } catch (IOException | UncheckedIOException e) {
                    LOG.error("{}: {}: {}", volume, failure, HeldFolder.withNames(e.toString()));
                    later(() -> done.accept(false));
                }
            });
        }

        private <T> void when(CompletableFuture<T> answer, Consumer<T> task) {
            var unused = answer.thenAccept(value -> later(() -> task.accept(value)));
        }

        private void later(Runnable task) {
            run(() -> {
                if (equals(volumes.get(volume))) {
                    task.run();
                    copy.step();
                }
            });
        }
    }
}
