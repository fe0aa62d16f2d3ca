package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.TakeoverClaim;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Canvass;
import dev.tidepool.rpc.Rpc;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds out whether another promote caused the takeover that an operation may have caused. It did if a majority voted
 * for its claim in one slot. Only one claim can have that, so two promotes never each take the other for the cause.
 */
final class TakeoverInquiry {

    private TakeoverInquiry() {}

    static void ask(Rpc rpc, Operation operation, CellState state, Consumer<Boolean> wasAnother) {
        var question = new TakeoverClaim.Question(state.cell(), operation.action.lastEpoch());
        long leftNs = operation.startNs
                + operation.request.timeoutNs()
                - rpc.scheduler().nowNs();
        // A dead member must not keep the caller for long from reading the volume instead.
        new Canvass<>(rpc, Consensus.CLAIM, operation.request.priority(), question)
                .start(
                        state.membership().nodes(),
                        Math.min(leftNs, Timeouts.BRIEF_NS),
                        claims -> {
                            int votes = mostForAnother(claims, operation);
                            return votes >= Seat.MAJORITY || claims.size() - votes >= Seat.MAJORITY;
                        },
                        claims -> wasAnother.accept(
                                claims != null && mostForAnother(claims, operation) >= Seat.MAJORITY));
    }

    private static int mostForAnother(List<TakeoverClaim> claims, Operation operation) {
        return claims.stream()
                .filter(claim -> !claim.equals(TakeoverClaim.UNKNOWN) && !operation.claims.contains(claim.ballot()))
                .mapToInt(claim -> Collections.frequency(claims, claim))
                .max()
                .orElse(0);
    }
}
