package dev.tidepool.catalog;

import dev.tidepool.catalog.CatalogMethods.Amendments;
import dev.tidepool.catalog.CatalogMethods.Listing;
import dev.tidepool.catalog.CatalogMethods.LookUp;
import dev.tidepool.catalog.CatalogMethods.Routed;
import dev.tidepool.catalog.LocalShards.Shard;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.ShardEra;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Route;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Answers for the shards that this node is a member of, and redirects for the others. */
final class ShardService {
    /** For a node that cannot answer yet, or cannot reach the shard's majority. Up to as much again is added. */
    private static final int HINT_MS = 100;

    private final LocalShards shards;
    private final ShardMap map;
    private final PendingMoves pending;
    private final HeldFences fences;

    private final RandomGenerator random;
    Catalog.View view;

    ShardService(LocalShards shards, ShardMap map, PendingMoves pending, HeldFences fences, RandomGenerator random) {
        this.fences = fences;
        this.shards = shards;
        this.map = map;
        this.pending = pending;
        this.view = pending::applyTo;
        this.random = random;
    }

    void serve(Dispatcher dispatcher) {
        dispatcher.serve(CatalogMethods.LOOK_UP, this::onLookUp);
        dispatcher.serve(CatalogMethods.VACANCIES, this::onVacancies);
        dispatcher.serve(CatalogMethods.AMEND, this::onAmend);
        dispatcher.serve(CatalogMethods.CLAIM, (request, responder) -> amend(request.action(), responder));
        dispatcher.serve(CatalogMethods.BURY, this::onBury);
        dispatcher.serve(CatalogMethods.PUBLISH, this::onPublish);
        dispatcher.serve(CatalogMethods.LIST, this::onList);
        dispatcher.serve(FenceHold.METHOD, (hold, responder) -> fences.add(hold));
    }

    private void onLookUp(LookUp lookUp, Responder<Routed<Entries>> responder) {
        List<String> names = lookUp.names();
        if (!responder.admits(names)) {
            return;
        }
        String first = names.get(0);
        CatalogEntry only = lookUp.fresh() || names.size() > 1 ? null : shards.peek(first);
        if (only != null) {
            CatalogEntry shown = view.applyTo(Shards.keyOf(first) % map.count(), first, only);
            responder.answer(Routed.of(new Entries(List.of(shown), false, false)));
            return;
        }
        Shard shard = ownShardOf(names, responder);
        if (shard == null) {
            return;
        }
        if (!lookUp.fresh()) {
            List<CatalogEntry> local = localEntries(shard, names);
            if (local.stream().allMatch(entry -> entry.location() != null)) {
                responder.answer(Routed.of(new Entries(discovered(shard, names, local), false, false)));
                return;
            }
        }
        drive(shard, Transaction.READ, responder, read -> freshEntries(shard, names, read));
    }

    private void onVacancies(LookUp lookUp, Responder<Routed<Vacancies>> responder) {
        List<String> names = lookUp.names();
        Shard shard = ownShardOf(names, responder);
        if (shard != null) {
            shards.creations.begin(shard, names);
            drive(
                    shard,
                    Transaction.READ,
                    responder,
                    read -> new Vacancies(
                            freshEntries(shard, names, read),
                            ShardEra.in(read.state().keys()),
                            shards.foldedAgoUs(read.state())));
        }
    }

    private Entries freshEntries(Shard shard, List<String> names, Outcome.Answered read) {
        List<CatalogEntry> entries = CatalogEntry.findAll(read.state().keys(), names);
        return new Entries(discovered(shard, names, entries), true, false);
    }

    private List<CatalogEntry> discovered(Shard shard, List<String> names, List<CatalogEntry> entries) {
        var shown = new ArrayList<CatalogEntry>(names.size());
        for (int i = 0; i < names.size(); i++) {
            shown.add(view.applyTo(shard.number(), names.get(i), entries.get(i)));
        }
        return shown;
    }

    /**
     * A claim that comes this way is of a creator that has not read the shard's era, so it could reuse an epoch. And a
     * folder that is below the oldest level may have to go back to a release that cannot read today's amendments.
     */
    private void onAmend(Amendments request, Responder<Routed<Entries>> responder) {
        if (map.protocol() < Protocol.OLDEST
                || request.action().amendments().stream().anyMatch(Amendment.Claim.class::isInstance)) {
            responder.unable(hintMs());
        } else {
            amend(request.action(), responder);
        }
    }

    private void amend(Amend asked, Responder<Routed<Entries>> responder) {
        List<String> names = asked.names();
        Shard shard = ownShardOf(names, responder);
        if (shard != null && fences.putsOff(shard, asked)) {
            responder.unable(hintMs());
        } else if (shard != null) {
            drive(shard, new Amend(bounded(asked)), responder, amended -> {
                shards.creations.end(names);
                return entriesAfter(amended, names);
            });
        }
    }

    /** Done here, so that no client of any release can fill a shard with the entries of unused names. */
    private static List<Amendment> bounded(Amend asked) {
        return asked.amendments().stream().map(ShardService::bound).toList();
    }

    private static Amendment bound(Amendment asked) {
        if (asked instanceof Amendment.Replace replace && !replace.keepsIdentity()) {
            // A watch would take the recovered volume for deleted.
            return new Amendment.Dismiss(replace.name(), replace.location().cell());
        }
        if (asked instanceof Amendment.Disown disown) {
            return new Amendment.Dismiss(disown.name(), disown.cell());
        }
        return asked instanceof Amendment.Fence fence
                ? new Amendment.Fence(fence.name(), fence.horizon(), true)
                : asked;
    }

    private void onBury(LookUp request, Responder<Routed<Entries>> responder) {
        List<String> name = request.names().subList(0, 1);
        Shard shard = responder.admits(name) ? ownShardOf(name, responder) : null;
        if (shard == null) {
            return;
        }
        Consumer<Action> finish = action -> drive(shard, action, responder, driven -> entriesAfter(driven, name));
        Location location = localEntries(shard, name).get(0).location();
        if (location == null) {
            finish.accept(Transaction.READ);
            return;
        }
        shards.read(
                new Route(name.get(0), location, null),
                responder.priority(),
                read -> finish.accept(
                        read instanceof Outcome.Answered answered
                                        && answered.state().deleted()
                                ? new Amend(List.of(Amendment.Bury.of(answered.state())))
                                : Transaction.READ));
    }

    private void onPublish(Amendments request, Responder<Routed<Entries>> responder) {
        List<String> names = request.action().names();
        Shard shard = ownShardOf(names, responder);
        if (shard == null) {
            return;
        }
        List<CatalogEntry> local = localEntries(shard, names);
        boolean allNamed = true;
        for (int i = 0; i < names.size(); i++) {
            if (request.action().amendments().get(i) instanceof Amendment.Move move) {
                allNamed &= local.get(i).names(move.location().cell());
                if (move.isNewsTo(local.get(i))) {
                    pending.add(shard.number(), move);
                }
            }
        }
        if (allNamed) {
            responder.answer(Routed.of(new Entries(local, false, false)));
        } else {
            drive(shard, Transaction.READ, responder, read -> entriesAfter(read, names));
        }
    }

    private void onList(Listing listing, Responder<Routed<Page>> responder) {
        if (map.count() > 0 && listing.shard() >= map.count()) {
            responder.answer(Routed.of(new Page(map.count(), List.of(), false)));
            return;
        }
        Shard shard = ownShard(listing.shard(), responder);
        if (shard != null) {
            drive(
                    shard,
                    Transaction.READ,
                    responder,
                    read -> Page.of(map.count(), read.state().keys(), listing.after()));
        }
    }

    private static List<CatalogEntry> localEntries(Shard shard, List<String> names) {
        return CatalogEntry.findAll(Objects.requireNonNull(shard.state()).keys(), names);
    }

    private static Entries entriesAfter(Outcome.Answered answered, List<String> names) {
        boolean full = answered.result().verdict() == Verdict.TOO_LARGE;
        return new Entries(CatalogEntry.findAll(answered.state().keys(), names), true, full);
    }

    private <R extends Writable> void drive(
            Shard shard, Action action, Responder<Routed<R>> responder, Function<Outcome.Answered, R> answer) {
        driveThen(shard, action, responder, answered -> responder.answer(Routed.of(answer.apply(answered))));
    }

    private void driveThen(Shard shard, Action action, Responder<?> responder, Consumer<Outcome.Answered> then) {
        shards.drive(shard, action, responder.priority(), outcome -> {
            if (outcome instanceof Outcome.Answered answered) {
                then.accept(answered);
            } else if (outcome.reason() == Outcome.Reason.OVERLOADED) {
                responder.busy(hintMs());
            } else {
                responder.unable(hintMs());
            }
        });
    }

    /** A name filed in the wrong shard could get two cells, so a request that mixes shards gets no answer. */
    private <R extends Writable> @Nullable Shard ownShardOf(List<String> names, Responder<Routed<R>> responder) {
        Shard shard = ownShard(Shards.keyOf(names.get(0)), responder);
        return shard != null && names.stream().allMatch(name -> Shards.keyOf(name) % map.count() == shard.number())
                ? shard
                : null;
    }

    /** The shard, with its state; or null, once the asker has been told where or when to ask. */
    private <R extends Writable> @Nullable Shard ownShard(int shardKey, Responder<Routed<R>> responder) {
        Shard shard = shards.find(shardKey);
        if (shard == null) {
            responder.unable(hintMs());
        } else if (shard.state() == null) {
            responder.answer(new Routed<>(null, map.inOrder(shard.location(), random)));
            return null;
        }
        return shard;
    }

    private int hintMs() {
        return HINT_MS + random.nextInt(HINT_MS);
    }
}
