package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.Location;
import dev.tidepool.driver.Route;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import java.util.List;

/** Prints what one move costs the catalog, on simulated disks, for the journal. */
final class ShardWriteFigures {
    private static final int WRITES = 100;

    private ShardWriteFigures() {}

    public static void main(String[] args) {
        for (int volumes : List.of(1, 122, 1_220)) {
            var pool = new Pool(1, 7, 7, 1, volumes, 1, volume -> 1);
            pool.change(new RosterChange().stopRepair(true));
            CatalogClient catalog = pool.at(pool.id(0)).node().catalog().client();
            Route route = pool.routes.get(0);
            long logged = logged(pool);
            long sent = sent(pool);
            for (int i = 1; i <= WRITES; i++) {
                var later = new Location(route.cell(), i, route.location().nodes());
                var move = new Amendment.Move(route.name(), later);
                pool.await(done -> catalog.amend(List.of(move), Priority.BACKGROUND, SECOND, done::accept));
                pool.clock.runFor(SECOND / 20);
            }
            System.out.printf(
                    "%d volumes: %d bytes logged and %d sent for a move%n",
                    volumes, (logged(pool) - logged) / WRITES, (sent(pool) - sent) / WRITES);
        }
    }

    private static long logged(Pool pool) {
        return pool.running.values().stream()
                .mapToLong(each -> each.store().position())
                .sum();
    }

    private static long sent(Pool pool) {
        return pool.running.values().stream()
                .mapToLong(each -> each.host().bytesSent())
                .sum();
    }
}
