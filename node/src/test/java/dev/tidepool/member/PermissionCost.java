package dev.tidepool.member;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.access.Revocations;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Command;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Role;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;

/** A measuring tool, not a test: prints the CPU time that a credential adds to a request at a member. */
public final class PermissionCost {
    private static final int VOLUMES = 4_000;
    private static final int ROUNDS = 100;

    private PermissionCost() {}

    public static void main(String[] unused) {
        var pool = new Pool(1, 7, 4, 1, VOLUMES);
        pool.change(Revocations.revoke(List.of("s9"), 1));
        pool.clock.runFor(5 * SECOND);
        Node node = pool.at(pool.id(0)).node();
        var permissions = new Permissions(node.replicas(), node.access(), pool.clock, () -> 0, cell -> {});
        var callers = new ArrayList<Claims>();
        var prepares = new ArrayList<Prepare>();
        var accepts = new ArrayList<Accept>();
        for (Route route : pool.routes) {
            String secondary = Objects.requireNonNull(
                    Objects.requireNonNull(route.record()).secondary());
            long slot = pool.newest(route.cell()).slot();
            var ballot = new Ballot(1, 3);
            callers.add(Claims.of(Role.SERVER, secondary, 0, 60));
            prepares.add(new Prepare(route.cell(), -1, ballot, 1, secondary, null));
            accepts.add(new Accept(
                    route.cell(),
                    slot + 1,
                    new Vote(ballot, new Batch(List.of(new Command(1, 1, new Action.Promote(secondary, 1))))),
                    null));
        }
        for (int pass = 0; pass < 4; pass++) {
            measure("expiry and revocation", i -> node.access().objectionTo(callers.get(i)) == null);
            measure(
                    "a takeover's prepare",
                    i -> permissions.on(prepares.get(i), callers.get(i)) == Permissions.Ruling.OBEY);
            measure("an accept", i -> permissions.on(accepts.get(i), callers.get(i)) == Permissions.Ruling.OBEY);
        }
    }

    private static void measure(String what, IntPredicate allowed) {
        var threads = ManagementFactory.getThreadMXBean();
        long startNs = threads.getCurrentThreadCpuTime();
        for (int i = 0; i < ROUNDS * VOLUMES; i++) {
            Invariant.check(allowed.test(i % VOLUMES), "a holder is refused");
        }
        System.out.printf("%-24s %4d ns%n", what, (threads.getCurrentThreadCpuTime() - startNs) / (ROUNDS * VOLUMES));
    }
}
