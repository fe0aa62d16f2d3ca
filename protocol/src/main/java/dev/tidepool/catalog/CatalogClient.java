package dev.tidepool.catalog;

import dev.tidepool.catalog.CatalogMethods.Amendments;
import dev.tidepool.catalog.CatalogMethods.Found;
import dev.tidepool.catalog.CatalogMethods.Listing;
import dev.tidepool.catalog.CatalogMethods.LookUp;
import dev.tidepool.catalog.CatalogMethods.Routed;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.driver.Effort;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Writable;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Asks the catalog, from a client or a node. It keeps no answers between calls. Each callback runs once, later. */
public final class CatalogClient {
    /** The most names of one {@link #refresh}. With short names, the question fits one datagram. */
    public static final int MAX_REFRESH_NAMES = 64;

    /** A customer waits, so a silent node is given little more than a round trip between zones. */
    private static final long FAILOVER_HEDGE_NS = 4 * Scheduler.MS;

    /** Also for every write, since two members that drive the same one only get in each other's way. */
    private static final long PATIENT_HEDGE_NS = 250 * Scheduler.MS;

    private static final int SHARDS_AT_ONCE = 64;

    private final Rpc rpc;
    private final Contacts contacts;
    final ShardCarrier carrier;

    /** What {@link #settle} found. */
    public enum Fate {
        /** The catalog names this cell, so its seats must stay. */
        NAMED,
        /** The catalog does not name this cell and never will, so its seats may be dropped. */
        DISOWNED,
        /** Another cell has the name. If that one is sealed, a recovery may yet hand the name to this one. */
        RIVALLED,
        UNKNOWN
    }

    public CatalogClient(Rpc rpc, Contacts contacts) {
        this.rpc = rpc;
        this.contacts = contacts;
        carrier = new ShardCarrier(rpc, contacts);
    }

    /** Looks up names of one shard. A location may be stale; with {@code fresh}, which cell has the name is not. */
    public void lookUp(
            List<String> names,
            boolean fresh,
            Priority priority,
            long timeoutNs,
            Consumer<CatalogReply<Entries>> done) {
        ask(question(new LookUp(names, fresh), priority, hedgeNs(priority)), timeoutNs, done);
    }

    /** Looks up names of one shard for their creator. */
    public void vacancies(
            List<String> names, Priority priority, long timeoutNs, Consumer<CatalogReply<Vacancies>> done) {
        var request = new LookUp(names, true);
        int key = Shards.keyOf(names.get(0));
        ask(
                new ShardCall.Question<>(CatalogMethods.VACANCIES, request, key, priority, hedgeNs(priority)),
                timeoutNs,
                done);
    }

    private static long hedgeNs(Priority priority) {
        return switch (priority) {
            case HEARTBEAT, FAILOVER -> FAILOVER_HEDGE_NS;
            case CLIENT -> Pacing.FIRST_NS;
            case BACKGROUND -> PATIENT_HEDGE_NS;
        };
    }

    /**
     * Looks up a cell whose members have gone quiet. It never hedges quickly: they may be slow and not gone, and then
     * thousands ask this at once, of nodes that are just as slow. It asks again only while the cell is still lost.
     */
    public void relocate(
            String name,
            boolean fresh,
            Priority priority,
            long timeoutNs,
            BooleanSupplier isLost,
            Consumer<CatalogReply<Entries>> done) {
        var question = question(new LookUp(List.of(name), fresh), priority, Pacing.FIRST_NS);
        new ShardCall<>(rpc, contacts, carrier, question, timeoutNs, done)
                .onlyWhile(isLost)
                .askNext();
    }

    private static ShardCall.Question<LookUp, Entries> question(LookUp request, Priority priority, long hedgeNs) {
        int key = Shards.keyOf(request.names().get(0));
        return new ShardCall.Question<>(CatalogMethods.LOOK_UP, request, key, priority, hedgeNs);
    }

    /** Looks up names of any shards, in the background. Those that were not found in time are left out. */
    public void refresh(List<String> names, long timeoutNs, Consumer<List<Page.Volume>> done) {
        Invariant.check(names.size() <= MAX_REFRESH_NAMES, "too many names for one refresh");
        Consumer<CatalogReply<Found>> unwrap = reply -> {
            Found found = reply.answer();
            done.accept(found == null ? List.of() : found.volumes());
        };
        var request = new LookUp(names, false);
        askPatiently(CatalogMethods.REFRESH, request, 0, Priority.BACKGROUND, timeoutNs, unwrap);
    }

    /** Has all later volumes begin at or above this epoch. {@code done} hears how many shards did not confirm it. */
    public void beginEra(int shards, long firstEpoch, long timeoutNs, IntConsumer done) {
        var nameByShard = new TreeMap<Integer, String>();
        for (int i = 0; nameByShard.size() < shards; i++) {
            nameByShard.putIfAbsent(Shards.keyOf("era" + i) % shards, "era" + i);
        }
        var unconfirmed = new HashSet<>(nameByShard.values());
        BiConsumer<String, Runnable> raise = (name, next) ->
                amend(List.of(new Amendment.BeginEra(name, firstEpoch)), Priority.CLIENT, timeoutNs, reply -> {
                    Entries entries = reply.answer();
                    if (entries != null && !entries.full()) {
                        unconfirmed.remove(name);
                    }
                    next.run();
                });
        BoundedWork.over(
                List.copyOf(nameByShard.values()), SHARDS_AT_ONCE, raise, () -> done.accept(unconfirmed.size()));
    }

    /** Amends names of one shard, and gives their entries as of then or later. */
    public void amend(
            List<Amendment> amendments, Priority priority, long timeoutNs, Consumer<CatalogReply<Entries>> done) {
        amend(CatalogMethods.AMEND, amendments, priority, timeoutNs, done);
    }

    /** As {@link #amend}, for a creator whose volumes begin where {@link #vacancies} told it. */
    public void claim(
            List<Amendment> amendments, Priority priority, long timeoutNs, Consumer<CatalogReply<Entries>> done) {
        amend(CatalogMethods.CLAIM, amendments, priority, timeoutNs, done);
    }

    private void amend(
            Method<Amendments, Routed<Entries>> method,
            List<Amendment> amendments,
            Priority priority,
            long timeoutNs,
            Consumer<CatalogReply<Entries>> done) {
        int key = Shards.keyOf(amendments.get(0).name());
        if (rpc.claims() != null) {
            // No credential may.
            rpc.scheduler().soon(() -> done.accept(new CatalogReply<>(null, Effort.NONE, 0)));
            return;
        }
        askPatiently(method, new Amendments(new Amend(amendments)), key, priority, timeoutNs, done);
    }

    /**
     * Decides for good whether a volume's cell, given by any decided state, is in use. It finishes a deletion that
     * stopped halfway. It defeats a creator that has yet to claim the cell, so give that time first.
     * {@code done} also hears which cell had the name at that moment.
     */
    public void settle(CellState state, Priority priority, long timeoutNs, BiConsumer<Fate, @Nullable Location> done) {
        Invariant.check(!state.isSystem(), "the catalog does not list system cells");
        Amendment amendment =
                state.deleted() ? Amendment.Bury.of(state) : new Amendment.Disown(state.name(), state.cell());
        Consumer<CatalogReply<Entries>> judge = reply -> {
            Entries entries = reply.answer();
            if (entries == null || entries.full()) {
                done.accept(Fate.UNKNOWN, null);
            } else if (entries.first().names(state.cell())) {
                done.accept(Fate.NAMED, entries.first().location());
            } else {
                Location rival = entries.first().location();
                done.accept(rival == null || state.deleted() ? Fate.DISOWNED : Fate.RIVALLED, rival);
            }
        };
        if (state.deleted() && rpc.claims() != null) {
            var request = new LookUp(List.of(state.name()), true);
            int key = Shards.keyOf(state.name());
            // If the burial gets no answer, its caller needs time left to see that another has freed the name.
            askPatiently(CatalogMethods.BURY, request, key, priority, Math.min(timeoutNs, Timeouts.SHORT_NS), judge);
        } else {
            amend(List.of(amendment), priority, timeoutNs, judge);
        }
    }

    /** Lists a shard's volumes whose names come after the given one. Start with shard 0 and the empty name. */
    public void list(int shard, String after, long timeoutNs, Consumer<CatalogReply<Page>> done) {
        askPatiently(CatalogMethods.LIST, new Listing(shard, after), shard, Priority.BACKGROUND, timeoutNs, done);
    }

    void publish(int shard, List<Amendment> moves, long timeoutNs, Consumer<CatalogReply<Entries>> done) {
        var request = new Amendments(new Amend(moves));
        askPatiently(CatalogMethods.PUBLISH, request, shard, Priority.BACKGROUND, timeoutNs, done);
    }

    private <Q extends Writable, R extends Writable> void askPatiently(
            Method<Q, Routed<R>> method,
            Q request,
            int shardKey,
            Priority priority,
            long timeoutNs,
            Consumer<CatalogReply<R>> done) {
        ask(new ShardCall.Question<>(method, request, shardKey, priority, PATIENT_HEDGE_NS), timeoutNs, done);
    }

    private <Q extends Writable, R extends Writable> void ask(
            ShardCall.Question<Q, R> question, long timeoutNs, Consumer<CatalogReply<R>> done) {
        new ShardCall<>(rpc, contacts, carrier, question, timeoutNs, done).askNext();
    }
}
