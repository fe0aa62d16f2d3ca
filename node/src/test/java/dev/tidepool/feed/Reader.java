package dev.tidepool.feed;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterView;
import java.util.ArrayList;
import java.util.List;

/** A reader of the feed on a pool, which keeps what it is shown. */
final class Reader {

    final Inventory inventory;
    final List<FeedPage.Change> shown = new ArrayList<>();
    String place = "";
    int gaps;
    private final Pool pool;
    private final String prefix;
    private Feed feed;

    Reader(Pool pool, String prefix) {
        this.pool = pool;
        this.prefix = prefix;
        inventory = inventoryOf(pool);
        feed = new Feed(inventory, 1 << 20);
        assertThat(next().gap()).isTrue();
        catchUp();
        gaps = 0;
    }

    /** It goes by the first node's roster. */
    static Inventory inventoryOf(Pool pool) {
        RosterView roster = pool.at(pool.id(0)).node().roster().view();
        return new Inventory(pool.client, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});
    }

    /** All that it keeps is its place. */
    void restart() {
        feed = new Feed(inventory, 1 << 20);
    }

    FeedPage next() {
        return next(10 * SECOND);
    }

    FeedPage next(long timeoutNs) {
        FeedPage page = pool.await(done -> feed.next(prefix, place, timeoutNs, done));
        place = page.next();
        shown.addAll(page.changes());
        gaps += page.gap() ? 1 : 0;
        return page;
    }

    /** Returns what it was shown until the feed was current. */
    List<FeedPage.Change> catchUp() {
        for (int pages = 0; !next().current(); pages++) {
            assertThat(pages).as("pages that are behind").isLessThan(20);
        }
        var all = List.copyOf(shown);
        shown.clear();
        return all;
    }
}
