package dev.tidepool.driver;

import dev.tidepool.cell.Seat;
import dev.tidepool.limiter.ClientLimiter;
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

    /** The members with the longest queues, which the round's first phase can do without. */
    List<Integer> spared(Rpc rpc) {
        return rpc.congestion().spare(members(), Seat.MAJORITY, rpc.random());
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
        proposer.guard(proposer::begin);
    }

    @Override
    public void refuse(long retryAfterNs) {
        proposer.onHint(retryAfterNs);
        proposer.abandon(Outcome.Reason.OVERLOADED);
    }
}
