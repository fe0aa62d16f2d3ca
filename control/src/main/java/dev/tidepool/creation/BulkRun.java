package dev.tidepool.creation;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Amend;
import dev.tidepool.env.Timeouts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Works through a list of volumes shard by shard, so that each shard is written once, with a bounded number open. */
final class BulkRun {
    /** Each failure takes a timeout, so without this a run against a dead cluster would last for hours. */
    private static final int MAX_FAILURES_IN_A_ROW = 32;

    private static final Creation NOT_TRIED =
            Creation.without(Creation.Status.FAILED, "not tried, as the cluster has stopped answering");

    private final Workshop shop;
    private final IntFunction<ShardJob.@Nullable Order> orderAt;
    private final int window;
    private final Runnable done;

    /** Positions in the list, by shard: those of shard s end at {@code shardEnd[s]}. */
    private final int[] positions;

    private final int[] shardEnd;
    private int shard;
    private int next;
    private int open;
    private int failuresInARow;

    /** {@code orderAt} gives null for a volume that it has refused. */
    BulkRun(
            Workshop shop,
            List<NewVolume> volumes,
            int shards,
            Creator.Share share,
            IntFunction<ShardJob.@Nullable Order> orderAt,
            int window,
            Runnable done) {
        this.shop = shop;
        this.orderAt = orderAt;
        this.window = window;
        this.done = done;
        int[] shardOf = volumes.stream()
                .mapToInt(volume -> Shards.keyOf(volume.name()) % shards)
                .toArray();
        int[] sizes = new int[shards];
        Arrays.stream(shardOf).filter(share::has).forEach(number -> sizes[number]++);
        shardEnd = new int[shards];
        for (int number = 1; number < shards; number++) {
            shardEnd[number] = shardEnd[number - 1] + sizes[number - 1];
        }
        positions = new int[Arrays.stream(sizes).sum()];
        for (int position = 0; position < shardOf.length; position++) {
            if (share.has(shardOf[position])) {
                positions[shardEnd[shardOf[position]]++] = position;
            }
        }
    }

    void advance() {
        while (open < window && next < positions.length) {
            while (next == shardEnd[shard]) {
                shard++;
            }
            var orders = new ArrayList<ShardJob.Order>();
            while (next < shardEnd[shard] && ShardJob.hasRoomAfter(orders)) {
                ShardJob.Order order = orderAt.apply(positions[next++]);
                if (order != null) {
                    orders.add(order);
                }
            }
            if (failuresInARow >= MAX_FAILURES_IN_A_ROW) {
                orders.forEach(order -> order.done.accept(NOT_TRIED));
            } else if (!orders.isEmpty()) {
                start(orders);
            }
        }
        if (open == 0) {
            done.run();
        }
    }

    /** A job of few volumes counts for more, as it still costs a write of its whole shard. */
    private void start(List<ShardJob.Order> orders) {
        int weight = Math.max(orders.size(), Amend.MAX_AMENDMENTS / 8);
        open += weight;
        var job = new ShardJob(shop, orders, () -> Timeouts.LONGEST_NS, served -> {
            failuresInARow = served ? 0 : failuresInARow + 1;
            open -= weight;
            advance();
        });
        job.run();
    }
}
