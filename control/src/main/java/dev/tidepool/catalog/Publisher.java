package dev.tidepool.catalog;

import dev.tidepool.catalog.Catalog.Publication;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.Pacer;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Hands the moves that this node made to their shards, and asks again until the shards have written them. */
final class Publisher {
    private static final int MAX_WAITING = 500_000;

    /** All drivers of a repair publish to all shards at about the same time. */
    private static final int MAX_CALLS = 4;

    /** The shards of one call have the same first member, so their requests share datagrams. */
    private static final int SHARDS_PER_CALL = 32;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Pacer pacer;
    private final ShardMap map;
    private final CatalogClient catalog;
    private final Map<Integer, Outbox> byShard = new HashMap<>();

    /** By the node that is asked first. */
    private final Map<Integer, List<Outbox>> due = new LinkedHashMap<>();

    private int waiting;
    private int calls;

    private record Item(Amendment.Move move, long deadlineNs, Consumer<Publication> done) {}

    /** The moves of one shard. It is always in a call, in {@link #due}, or awaiting a timer that puts it there. */
    private static final class Outbox {
        final int shard;
        final ArrayDeque<Item> items = new ArrayDeque<>(2);

        Outbox(int shard) {
            this.shard = shard;
        }
    }

    Publisher(Rpc rpc, RosterView roster, Pacer pacer) {
        this.pacer = pacer;
        this.random = rpc.random();
        this.scheduler = rpc.scheduler();
        this.map = new ShardMap(roster, null);
        this.catalog = new CatalogClient(rpc, map);
    }

    void publish(Amendment.Move move, Consumer<Publication> done) {
        if (waiting == MAX_WAITING || map.count() == 0) {
            scheduler.soon(() -> done.accept(Publication.GIVEN_UP));
            return;
        }
        waiting++;
        Outbox outbox = byShard.computeIfAbsent(Shards.keyOf(move.name()) % map.count(), shard -> {
            var opened = new Outbox(shard);
            sendAfter(Pauses.GATHER_NS, opened);
            return opened;
        });
        outbox.items.add(new Item(move, scheduler.nowNs() + MoveTimes.GIVE_UP_NS, done));
    }

    private void sendAfter(long delayNs, Outbox outbox) {
        scheduler.after(delayNs, () -> {
            if (due.isEmpty()) {
                scheduler.after(0, this::sendDue);
            }
            List<Integer> members = map.toAsk(outbox.shard, random);
            due.computeIfAbsent(members.isEmpty() ? 0 : members.get(0), first -> new ArrayList<>())
                    .add(outbox);
        });
    }

    private void sendDue() {
        while (calls < MAX_CALLS && !due.isEmpty()) {
            Iterator<List<Outbox>> lines = due.values().iterator();
            List<Outbox> line = lines.next();
            List<Outbox> taken = List.copyOf(line.subList(0, Math.min(line.size(), SHARDS_PER_CALL)));
            line.subList(0, taken.size()).clear();
            if (line.isEmpty()) {
                lines.remove();
            }
            calls++;
            pacer.whenFree(
                    Pacer.Rank.DRAIN,
                    () -> BoundedWork.over(taken, taken.size(), this::call, () -> {
                        calls--;
                        sendDue();
                    }));
        }
    }

    private void call(Outbox outbox, Runnable ended) {
        List<Amendment> moves = outbox.items.stream()
                .limit(Amend.MAX_AMENDMENTS)
                .<Amendment>map(Item::move)
                .toList();
        catalog.publish(outbox.shard, moves, Timeouts.USUAL_NS, reply -> {
            review(outbox, moves.size(), reply.answer());
            ended.run();
        });
    }

    private void review(Outbox outbox, int sent, @Nullable Entries entries) {
        for (int i = 0; i < sent; i++) {
            Item item = outbox.items.remove();
            CatalogEntry entry = entries == null ? null : entries.list().get(i);
            Publication result = entry == null || item.move().isNewsTo(entry)
                    ? Publication.GIVEN_UP
                    : entry.names(item.move().location().cell()) ? Publication.WRITTEN : Publication.UNNAMED;
            if (result != Publication.GIVEN_UP || scheduler.nowNs() - item.deadlineNs() >= 0) {
                waiting--;
                scheduler.soon(() -> item.done().accept(result));
            } else {
                outbox.items.add(item);
            }
        }
        if (outbox.items.isEmpty()) {
            byShard.remove(outbox.shard);
        } else {
            sendAfter(PendingMoves.gatherNs(map) + MoveTimes.AWAIT_WRITE_NS, outbox);
        }
    }
}
