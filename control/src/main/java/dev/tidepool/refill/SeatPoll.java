package dev.tidepool.refill;

import dev.tidepool.consensus.Fill;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.function.LongConsumer;

/** Asks a partner in which cells it would vote just now. That is a {@link Claim} with no fill, which only reads. */
public final class SeatPoll {
    private SeatPoll() {}

    /** {@code votesIn} hears each such cell, until the partner falls silent. {@code done} runs later. */
    public static void ask(Rpc rpc, int partner, List<ReplicaRow> rows, LongConsumer votesIn, Runnable done) {
        List<Claim.InCell> cells = rows.stream()
                .limit(RefillRound.MAX_CELLS)
                .map(row -> new Claim.InCell(row.cell(), row.generation(), Fill.NONE, row.slot()))
                .toList();
        rpc.ask(List.of(partner), Claim.METHOD, Priority.CLIENT, new Claim(cells), Timeouts.USUAL_NS, answers -> {
            int answered =
                    answers == null ? 0 : Math.min(cells.size(), answers.each().size());
            for (int i = 0; answers != null && i < answered; i++) {
                if (answers.each().get(i).seat() != null) {
                    votesIn.accept(cells.get(i).cell());
                }
            }
            if (answered > 0 && answered < rows.size()) {
                ask(rpc, partner, rows.subList(answered, rows.size()), votesIn, done);
            } else {
                done.run();
            }
        });
    }
}
