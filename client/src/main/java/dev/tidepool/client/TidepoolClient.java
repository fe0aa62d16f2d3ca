package dev.tidepool.client;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.provision.Provisioner;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.transport.KeyWatcher;
import dev.tidepool.transport.Party;
import dev.tidepool.transport.Traffic;
import dev.tidepool.volumes.RecordGuard;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.volumes.WaitReporter;
import dev.tidepool.watch.ServerNews;
import dev.tidepool.watch.Watcher;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A storage server's way to Tidepool. Any thread may use it. Its futures always complete, and never exceptionally. */
public final class TidepoolClient implements Operations<CompletableFuture<Reply>>, AutoCloseable {
    /** A bulk creation reports after each this many volumes, and at its end. */
    private static final int PROGRESS_STEP = 1_000;

    final ClientLoop home;
    private final boolean ownsHome;
    private final @Nullable KeyWatcher keys;
    private final @Nullable LocationsSaver saver;

    /** Only the thread that rereads the file uses it. */
    private List<String> removedInFile = List.of();

    private final long timeoutNs;
    private final long refreshNs;
    private final Executor callbacks;
    private final Party party;
    private final Stoppable scheduler;
    private final Pending pending;
    private final SlowReporter slow;
    final Rpc rpc;
    final Volumes volumes;
    final RecordGuard guard;
    private final InventoryClient inventory;
    private @Nullable Creations creations;
    private @Nullable Watcher watcher;

    TidepoolClient(
            ClientBuilder options,
            ClientLoop home,
            boolean ownsHome,
            @Nullable Path clusterFile,
            @Nullable Path locationsFile) {
        this.home = home;
        this.ownsHome = ownsHome;
        timeoutNs = options.timeout.toNanos();
        refreshNs = options.refreshEvery.toNanos();
        callbacks = options.callbacks == null ? Crew.SHARED : Callbacks.on(options.callbacks, timeoutNs);
        party = home.transport().client(options.filter, options.credential);
        scheduler = new Stoppable(home.eventLoop());
        rpc = new Rpc(party, scheduler, home.rpc().random());
        rpc.containWith((consequence, fault) ->
                ClientLog.log(System.Logger.Level.ERROR, "A bug was contained: " + consequence, fault));
        rpc.refusals().onNews(ClientLog::refused);
        if (options.credential == null) {
            rpc.refusals().shareWith(home.rpc().refusals());
        }
        Contacts contacts = Contacts.of(home.directory(), options.site);
        volumes = new Volumes(rpc, contacts);
        guard = new RecordGuard(rpc, contacts, volumes, home::nodesToAsk, ClientLog::rolledBack);
        volumes.guardWith(guard);
        volumes.onFailover(new WaitReporter(rpc, home.directory()::nodeIds));
        slow = new SlowReporter(home, rpc);
        volumes.onSlowPromote(slow.promotes);
        volumes.holdLazily(options.preloaded);
        pending = new Pending(home);
        home.enrol(pending);
        inventory = new InventoryClient(
                () -> home.newInventory(rpc),
                new Provisioner(rpc, home::nodesToAsk),
                rpc,
                pending,
                callbacks,
                timeoutNs);
        saver = locationsFile == null
                ? null
                : new LocationsSaver(
                        locationsFile,
                        home.eventLoop(),
                        this::encodeLocations,
                        () -> home.transport().traffic().get(Traffic.Count.RECEIVED));
        keys = clusterFile == null ? null : follow(clusterFile, options.keptCredential);
        if (saver != null) {
            home.onNewAddress(saver::changed);
        }
    }

    /** Opens a client with the default options. */
    public static TidepoolClient open(Path clusterFile) throws IOException {
        return builder().open(clusterFile);
    }

    public static ClientBuilder builder() {
        return new ClientBuilder();
    }

    @Override
    public CompletableFuture<Reply> submit(String volume, Action action) {
        var reply = new CompletableFuture<Reply>();
        submit(volume, Request.of(action, timeoutNs), reply::complete);
        return reply;
    }

    /**
     * Runs a {@link #promote} for each volume of the map, in the epoch that it gives. Each future completes by itself, so a
     * slow cell holds up no other. If bad input makes it throw, nothing was sent.
     */
    public Map<String, CompletableFuture<Reply>> promoteAll(String server, Map<String, Long> epochs) {
        var promotes = new LinkedHashMap<String, Action>();
        checkPresent(epochs, "the map of epochs")
                .forEach((volume, epoch) -> promotes.put(
                        Names.check("volume", volume), new Action.Promote(server, checkPresent(epoch, "an epoch"))));
        var replies = new LinkedHashMap<String, CompletableFuture<Reply>>();
        promotes.forEach((volume, promote) -> replies.put(volume, submit(volume, promote)));
        return replies;
    }

    /** Runs a request with its own timeout, priority or key, and calls back once. */
    void submit(String volume, Request request, Consumer<Reply> callback) {
        run(volume, request, reply -> callbacks.execute(() -> callback.accept(reply)));
    }

    /** The same operations, each waiting for its reply. An interrupt does not end the wait; the timeout does. */
    public Operations<Reply> blocking() {
        return (volume, action) -> {
            if (home.eventLoop().isCurrent()) {
                throw new IllegalStateException("a blocking call on the client's own loop could never be answered");
            }
            var reply = new CompletableFuture<Reply>();
            run(volume, Request.of(action, timeoutNs), reply::complete);
            return reply.join();
        };
    }

    /** Reads all keys that begin with the prefix, as one read. {@link Bytes#EMPTY} gives every key. */
    public CompletableFuture<KeyList> listKeys(String volume, Bytes prefix) {
        Names.check("volume", volume);
        checkPresent(prefix, "the prefix");
        SortedMap<Bytes, Bytes> none = Collections.emptySortedMap();
        return pending.future(
                unanswered -> new KeyList(unanswered, none),
                callbacks,
                timeoutNs,
                (leftNs, done) -> volumes.submit(
                        volume,
                        Request.of(Transaction.READ, leftNs).withWholeState(),
                        outcome -> done.accept(new KeyList(
                                home.note(Replies.of(outcome)),
                                outcome instanceof Outcome.Answered read
                                        ? read.state().keys().under(prefix)
                                        : none))));
    }

    /** Creates a volume on storage servers that the cluster knows. Another try leaves a volume that exists as it is. */
    public CompletableFuture<Creation> create(NewVolume volume) {
        checkPresent(volume, "the volume");
        return creating(
                unanswered -> unanswered,
                timeoutNs,
                (leftNs, done) -> creations().create(volume, leftNs, done));
    }

    /**
     * Creates many volumes, and tells how each ended, in the order given.
     *
     * @param progress hears now and then how many have ended; the calls may overtake each other
     */
    public CompletableFuture<List<Creation>> createAll(List<NewVolume> newVolumes, IntConsumer progress) {
        checkPresent(progress, "the listener of progress");
        checkPresent(newVolumes, "the list of volumes").forEach(volume -> checkPresent(volume, "a volume"));
        List<NewVolume> all = List.copyOf(newVolumes);
        IntConsumer everyStep = ended -> {
            if (ended % PROGRESS_STEP == 0 || ended == all.size()) {
                callbacks.execute(() -> progress.accept(ended));
            }
        };
        return creating(
                unanswered -> Collections.nCopies(all.size(), unanswered),
                Long.MAX_VALUE,
                (leftNs, done) -> creations().createAll(all, everyStep, done));
    }

    /**
     * Says that this server holds a copy of the volume, and reads it. From then on its location is kept, and kept fresh,
     * so that a promote needs no look-up. If the read goes unanswered, call again.
     */
    public CompletableFuture<Reply> hold(String volume) {
        Names.check("volume", volume);
        home.run(() -> {
            volumes.keepFresh(refreshNs);
            volumes.hold(volume);
        });
        locationsChanged();
        return read(volume);
    }

    /** Tells the listener of the volume's record, and then of each new epoch as it is granted. It outlasts any outage. */
    public VolumeWatch watch(String volume, VolumeWatch.Listener listener) {
        return watch(volume, 0, listener);
    }

    VolumeWatch watch(String volume, long knownEpoch, VolumeWatch.Listener listener) {
        return new VolumeWatch(checkPresent(listener, "the listener"), null, callbacks)
                .start(Names.check("volume", volume), knownEpoch, home::run, this::watcher);
    }

    /** As {@link #watch}, and also tells of the keys that begin with the prefix, whenever they change. Each write costs a read. */
    public VolumeWatch watchKeys(String volume, Bytes prefix, VolumeWatch.KeysListener listener) {
        return new VolumeWatch(checkPresent(listener, "the listener"), checkPresent(prefix, "the prefix"), callbacks)
                .start(Names.check("volume", volume), 0, home::run, this::watcher);
    }

    /**
     * Tells the listener of the server's volumes, and then of each new record and each volume that comes or goes. Its calls
     * never overlap, and while one runs, later news of a volume is merged. A credential follows only its own server.
     */
    public ServerWatch follow(String server, Consumer<ServerNews> listener) {
        return new ServerWatch(this, server, listener, new Mailbox(callbacks), /* lists= */ true);
    }

    /** The further calls of a program that keeps blocks. */
    public StorageClient storage() {
        return new StorageClient(this, callbacks);
    }

    /** Lists of volumes and of storage servers. */
    public InventoryClient inventory() {
        return inventory;
    }

    /** Says that this server no longer holds a copy of the volume. */
    public void release(String volume) {
        Names.check("volume", volume);
        home.run(() -> volumes.release(volume));
        locationsChanged();
    }

    /** Writes {@link ClientBuilder#locationsFile} now, without waiting for the client to do so. It blocks. */
    public void saveLocations() throws IOException {
        if (saver == null) {
            throw new IllegalStateException("the client was opened without a locations file");
        }
        saver.save();
    }

    /** Drops every cached and preloaded location, and the records that answers are checked against. Volumes stay held. */
    public void forget() {
        home.run(volumes::forget);
    }

    /** Operations still under way end as {@link Reply.Unknown}. The executor of callbacks has them when this returns. */
    @Override
    public void close() {
        if (keys != null) {
            keys.close();
        }
        if (saver != null) {
            saver.close();
        }
        if (ownsHome) {
            slow.close();
        }
        scheduler.stop();
        pending.close();
        home.withdraw(pending);
        if (ownsHome) {
            home.close();
        } else {
            home.run(party::close);
        }
        if (callbacks instanceof Callbacks handedOver) {
            handedOver.awaitCourier();
        }
    }

    TidepoolClient holding(SavedLocations saved) {
        if (!saved.routes().isEmpty() || !saved.earlier().isEmpty()) {
            Runnable hold = () -> {
                saved.routes().forEach(volumes::hold);
                saved.earlier().forEach(volumes::holdEarlier);
                volumes.keepFresh(refreshNs);
            };
            home.run(hold, /* urgent= */ true); // No promote may overtake its volume's route.
        }
        return this;
    }

    /** A null that reached the loop would end it. */
    static <T> T checkPresent(@Nullable T argument, String what) {
        if (argument == null) {
            throw new IllegalArgumentException(what + " is null");
        }
        return argument;
    }

    private KeyWatcher follow(Path file, @Nullable KeptCredential kept) {
        UnaryOperator<AccessFile> choice = home.cluster() instanceof CredentialFile own
                ? new CredentialKeeper(home, rpc.refusals(), own, kept)
                : UnaryOperator.identity();
        return new KeyWatcher(
                file, home.cluster(), home.transport(), news -> ClientLog.log(Level.INFO, news), latest -> {
                    // Until the file has been read, the seeds are all saved nodes.
                    if (!latest.equals(home.cluster())) {
                        home.takeNodes(latest);
                    }
                    if (!latest.removed().equals(removedInFile)) {
                        removedInFile = latest.removed();
                        locationsChanged(); // A server beyond a cut may hear no packet that would have them saved.
                    }
                    return choice.apply(latest);
                });
    }

    private void locationsChanged() {
        if (saver != null) {
            saver.changed();
        }
    }

    private byte[] encodeLocations() {
        return new SavedLocations(
                        home.knownNodes(),
                        volumes.export(),
                        home.transport().addresses().found(),
                        volumes.exportEarlierRecords(),
                        home.ignoredNodes())
                .encode(home.cluster().clusterId());
    }

    private void run(String volume, Request request, Consumer<Reply> done) {
        // Checked here, since an exception on the loop would end it.
        Names.check("volume", volume);
        request.checkedSizeBytes();
        pending.admit(
                request.priority() == Priority.FAILOVER,
                request.action().readOnly() ? null : volume,
                request.timeoutNs(),
                done,
                ticket -> {
                    UnaryOperator<Reply> explain = ticket.hasQueuedForLong() ? Pending::blamingTheQueue : home::note;
                    volumes.submit(
                            volume,
                            request.within(ticket.leftNs()),
                            outcome -> ticket.end(explain.apply(Replies.of(outcome))));
                });
    }

    private <T> CompletableFuture<T> creating(Function<Creation, T> ifUnanswered, long withinNs, Pending.Work<T> work) {
        return pending.future(reply -> ifUnanswered.apply(Replies.asCreation(reply)), callbacks, withinNs, work);
    }

    private Creations creations() {
        if (creations == null) {
            creations = home.newCreations(rpc);
        }
        return creations;
    }

    Watcher watcher() {
        if (watcher == null) {
            watcher = new Watcher(rpc, volumes);
        }
        return watcher;
    }
}
