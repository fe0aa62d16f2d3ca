package dev.tidepool.client.rehearsal;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Effect;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.driver.Request;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.lead.Reply;
import dev.tidepool.lead.Report;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Answers a caller in the forms that leaders would. All seven share one state of each cell, and remember only the cells
 * that were last installed. Compiled code is thrown away when it first reaches a branch that has never run, so some
 * cells' first tries meet what a wave brings.
 */
final class StubLeaders {
    private static final int KINDS_OF_CELL = 16;
    private static final int DECLINED = 1;
    private static final int MEMBER_SILENT = 2;

    /** The caller sits these out, and its whole batch with it, so one cell in this many has each. */
    private static final int RARELY = 256;

    private static final int PENDING = 3;
    private static final int BUSY = 4;

    private final Map<Long, CellState> states = new HashMap<>();
    private final Set<Long> troubled = new HashSet<>();
    private int pings;

    /** Serves callers as one of the seven members. Call it on their loop. */
    void serve(int node, Dispatcher dispatcher) {
        Optional<Seat> seat = Optional.of(new Seat(node, 1, 1));
        dispatcher.serve(
                Consensus.OFFER,
                (offer, caller) -> caller.answer(
                        new Offer.Granted(Collections.nCopies(offer.newCells().size(), seat))));
        dispatcher.serve(Consensus.INSTALL, (install, caller) -> caller.answer(install(install)));
        dispatcher.serve(Lead.QUESTION, this::lead);
        dispatcher.serve(Lead.TRY, this::lead);
        dispatcher.serveAtOnce(
                Lead.PING,
                (ping, caller) -> caller.answer(
                        new Ping.Pong(true, ping.cell() == Ping.ANY_CELL && ++pings % 2 == 0, true, List.of())));
    }

    private Install.Report install(Install install) {
        states.clear();
        install.states().forEach(state -> states.put(state.cell(), state));
        return new Install.Report(Collections.nCopies(install.states().size(), Install.Holding.SEATED));
    }

    private void lead(Ask ask, Responder<Report> caller) {
        boolean first = troubled.add(ask.cell());
        if (!states.containsKey(ask.cell()) || (first && ask.cell() % KINDS_OF_CELL == DECLINED)) {
            caller.answer(Report.DECLINED);
        } else if (first && ask.cell() % RARELY == BUSY) {
            caller.busy(1);
        } else if (first && ask.cell() % RARELY == PENDING) {
            caller.answer(new Report(
                    Collections.nCopies(ask.items().size(), Reply.PENDING), null, false, List.of(), List.of()));
        } else {
            var replies = new ArrayList<Reply>();
            ask.items().forEach(item -> replies.add(replyTo(item.request(), item.kind(), ask.cell())));
            CellState state = Objects.requireNonNull(states.get(ask.cell()));
            boolean lacksOne = ask.cell() % KINDS_OF_CELL == MEMBER_SILENT;
            List<Integer> silent = lacksOne ? state.membership().nodes().subList(0, 1) : List.of();
            caller.answer(new Report(replies, state.outline(), false, silent, List.of()));
        }
    }

    private Reply replyTo(Request request, Item.Kind kind, long cell) {
        CellState state = Objects.requireNonNull(states.get(cell));
        Effect effect = request.action().applyTo(state);
        if (kind == Item.Kind.QUESTION) {
            return effect.unchangedFrom(state) ? Reply.answered(effect.result(), true, false) : Reply.GO_AHEAD;
        }
        long id = Objects.requireNonNull(request.key()).id();
        Result earlier = state.receipts().find(id);
        var command = new Command(id, state.receipts().nextStamp(), request.action());
        states.put(cell, new Batch(List.of(command)).applyTo(state));
        return Reply.answered(earlier != null ? earlier : effect.result(), true, earlier == null);
    }
}
