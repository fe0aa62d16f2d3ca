package dev.tidepool.driver;

import dev.tidepool.cell.Seat;
import dev.tidepool.limiter.ClientLimiter;
import dev.tidepool.rpc.Congestion;
import dev.tidepool.rpc.Rpc;
import java.util.List;

/** Stands in front of a proposer, and lets one ordinary round begin when the party's limiter has a place for it. */
final class RoundAdmission implements ClientLimiter.Round {
    private final Proposer proposer;
    private final Route route;
    private final Backlog backlog;
    final ClientLimiter.Place place;

    RoundAdmission(ClientLimiter limiter, Proposer proposer, Route route, Backlog backlog) {
        this.proposer = proposer;
        this.route = route;
        this.backlog = backlog;
        this.place = limiter.enter(this);
    }

    /**
     * Starts the first phase without the members that have the longest queues. In a large cluster a caller has heard from
     * few of them, so it may be counting on a dead one, and must soon turn to the spared.
     */
    void start(QuorumCall<?> call, Rpc rpc) {
        List<Integer> spared = rpc.congestion().spare(members(), Seat.MAJORITY, rpc.random());
        if (spared.isEmpty() || rpc.congestion().haveQueues(members(), Seat.MAJORITY)) {
            call.start(spared);
        } else {
            call.startWatching(spared, 0, Congestion.AVOIDABLE_NS);
        }
    }

    @Override
    public List<Integer> members() {
        return route.location().nodes();
    }

    @Override
    public boolean holdsUp(List<Integer> others) {
        return proposer.awaitedPromisesAmong(others) >= Seat.MAJORITY;
    }

    @Override
    public int operations() {
        return backlog.size();
    }

    @Override
    public long leftNs() {
        return backlog.leftNs();
    }

    @Override
    public void go() {
        proposer.guard(proposer::prepare);
    }

    @Override
    public void refuse(long retryAfterNs) {
        proposer.onHint(retryAfterNs);
        proposer.abandon(Outcome.Reason.OVERLOADED);
    }
}
