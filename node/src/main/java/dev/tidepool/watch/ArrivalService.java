package dev.tidepool.watch;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Selection;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's side of following: tells each follower of the cells here that come to name its server. */
final class ArrivalService {
    /** A further one takes the place of the oldest, which starts anew at its renewal. */
    private static final int MAX_FOLLOWERS_OF_ONE = 32;

    /** About a tenth of a millisecond, which is all that a promote waits for. A pause of ten times that follows. */
    private static final int ROWS_PER_SLICE = 64;

    /** Each slice of a pass goes through all its servers' lists in the index. */
    private static final int LEASES_PER_PASS = 64;

    /** The lists of so many servers hold as many rows as the node has, so one pass over all rows serves them. */
    private static final int CROWD = 4_096;

    private final Replicas replicas;
    private final RosterView roster;
    private final Rpc rpc;
    private final Scheduler scheduler;
    private final Map<String, Map<Long, Lease>> byServer = new LinkedHashMap<>();
    private final Set<Lease> due = new LinkedHashSet<>();
    private final Set<Lease> awaitingPass = new LinkedHashSet<>();
    private boolean passing;

    private static final class Lease {
        final String server;
        final Map<String, Long> untold = new LinkedHashMap<>();
        final List<Arrivals.Hint> unconfirmed = new ArrayList<>();
        Responder<Arrivals> responder;
        long number;
        long endsNs;
        boolean passed;
        boolean started;

        Lease(String server, Responder<Arrivals> responder) {
            this.server = server;
            this.responder = responder;
        }
    }

    ArrivalService(Replicas replicas, RosterView roster, Rpc rpc) {
        this.replicas = replicas;
        this.roster = roster;
        this.rpc = rpc;
        scheduler = rpc.scheduler();
    }

    boolean hasFollowers() {
        return !byServer.isEmpty();
    }

    void onInterest(Arrivals.Interest interest, Responder<Arrivals> responder) {
        Claims claims = responder.claims();
        if (claims != null && !claims.isServer(interest.server())) {
            responder.deny(Denial.FORBIDDEN);
            return;
        }
        if (byServer.isEmpty()) {
            scheduler.after(WatchTimes.LEASE_NS, this::dropEnded);
        }
        Map<Long, Lease> leases = byServer.computeIfAbsent(interest.server(), any -> new LinkedHashMap<>());
        Lease lease = leases.remove(interest.follower());
        if (lease == null) {
            lease = new Lease(interest.server(), responder);
            awaitingPass.add(lease);
        }
        if (leases.size() == MAX_FOLLOWERS_OF_ONE) {
            awaitingPass.remove(leases.remove(leases.keySet().iterator().next()));
        }
        leases.put(interest.follower(), lease);
        lease.responder = responder;
        lease.endsNs = scheduler.nowNs() + WatchTimes.LEASE_NS;
        if (interest.confirmed() == lease.number) {
            lease.unconfirmed.clear();
        }
        send(lease);
        passIfAwaited();
    }

    /** Takes note of a state, or of what a vote leads to. In a skipped epoch a server may have left and come back. */
    void moved(@Nullable CellState before, CellState after) {
        if (hasFollowers()) {
            hint(
                    after,
                    lease -> before == null
                            || after.record().epoch() > before.record().epoch() + 1
                            || !before.record().hasCopyOn(lease.server));
        }
    }

    /** One pass serves many new leases, as hundreds come at once after a restart. */
    private void passIfAwaited() {
        if (passing || awaitingPass.isEmpty()) {
            return;
        }
        Set<Lease> served = awaitingPass.stream()
                .limit(awaitingPass.size() < CROWD ? LEASES_PER_PASS : Long.MAX_VALUE)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        served.forEach(awaitingPass::remove);
        passing = true;
        Selection rows = replicas.index().select();
        if (served.size() >= CROWD) {
            rows.all();
        } else {
            served.forEach(lease -> rows.ofServer(Bytes.utf8(lease.server)));
        }
        PassPace pace = served.size() < LEASES_PER_PASS
                ? PassPace.steady(scheduler, ROWS_PER_SLICE, Scheduler.MS)
                : PassPace.steady(scheduler, 4 * ROWS_PER_SLICE, 0);
        replicas.passWithPledged(rows, pace, (cell, row) -> visit(cell, served), () -> {
            passing = false;
            for (Lease lease : served) {
                lease.passed = true;
                send(lease);
            }
            passIfAwaited();
        });
    }

    private void visit(long cell, Set<Lease> served) {
        ReplicaRow row = replicas.quarantine().holds(cell) ? null : replicas.row(cell);
        if (row != null && !row.isSystem()) {
            CellState state = row.state();
            hint(state, served::contains);
            Vote vote = replicas.pledge(state).vote();
            if (vote != null) {
                hint(vote.value().applyTo(state), served::contains);
            }
        }
    }

    private void hint(CellState state, Predicate<Lease> isNews) {
        VolumeRecord record = state.record();
        if (!state.deleted() && !state.isSystem()) {
            hint(state, record.primary(), isNews);
            hint(state, record.secondary(), isNews);
        }
    }

    private void hint(CellState state, @Nullable String server, Predicate<Lease> isNews) {
        for (Lease lease : byServer.getOrDefault(server, Map.of()).values()) {
            if (isNews.test(lease)) {
                lease.untold.merge(state.name(), state.record().epoch(), Math::max);
                if (due.add(lease) && due.size() == 1) {
                    scheduler.after(WatchService.DELAY_NS, this::sendDue);
                }
            }
        }
    }

    private void sendDue() {
        due.forEach(this::send);
        due.clear();
    }

    private void send(Lease lease) {
        var each = lease.untold.entrySet().iterator();
        for (; each.hasNext() && lease.unconfirmed.size() < Subscription.MAX_CELLS; each.remove()) {
            Map.Entry<String, Long> next = each.next();
            lease.unconfirmed.add(new Arrivals.Hint(next.getKey(), next.getValue()));
            lease.number = rpc.random().nextLong();
        }
        lease.started |= lease.passed && lease.unconfirmed.isEmpty();
        if (!lease.responder.denyIfEnded()) {
            lease.responder.answer(
                    new Arrivals(lease.number, lease.unconfirmed, !lease.started, roster.server(lease.server)));
        }
    }

    private void dropEnded() {
        byServer.values().forEach(leases -> leases.values().removeIf(lease -> scheduler.nowNs() - lease.endsNs >= 0));
        byServer.values().removeIf(Map::isEmpty);
        if (hasFollowers()) {
            scheduler.after(WatchTimes.LEASE_NS, this::dropEnded);
        }
    }
}
