package dev.tidepool.caller;

import dev.tidepool.anchor.AnchoredCells;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Network;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One caller that knows each volume's first record, and all that it has sent. */
final class TappedCaller implements Network {
    static final int ID = 500;
    static final int MAX_UNSETTLED_CELLS = 3;

    final dev.tidepool.caller.Caller caller;
    final List<Message> sent = new ArrayList<>();
    int lookUps;
    long lastWaitNs;
    private final AnchoredCells cells;
    private final SimHost host;
    private final Map<Long, Route> routes = new HashMap<>();

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Message(int to, byte[] bytes) {}

    TappedCaller(AnchoredCells cells) {
        this(cells, ID);
    }

    TappedCaller(AnchoredCells cells, int id) {
        this.cells = cells;
        host = cells.network.start(id);
        caller = new dev.tidepool.caller.Caller(
                new Rpc(this, host, cells.random.split()), (lost, priority) -> lookUps++, MAX_UNSETTLED_CELLS);
    }

    void submit(long cell, Request request, Consumer<Outcome> done) {
        caller.submit(routes.computeIfAbsent(cell, this::firstRoute), request, done);
    }

    private Route firstRoute(long cell) {
        CellState state = cells.member(1).replicas.state(cell);
        return new Route(state.name(), state.location(), state.record());
    }

    Outcome run(Action action) {
        return run(AnchoredCells.CELL, Request.of(action, 2 * Scheduler.SECOND));
    }

    Outcome run(long cell, Request request) {
        long startNs = cells.clock.nowNs();
        Outcome outcome = cells.await(done -> submit(cell, request, done));
        lastWaitNs = cells.clock.nowNs() - startNs;
        return outcome;
    }

    /** The nodes that were sent this, once for each time. */
    List<Integer> asked(Method<?, ?> method) {
        return sentOf(method).stream().map(Message::to).toList();
    }

    List<Message> sentOf(Method<?, ?> method) {
        return sent.stream()
                .filter(each -> each.bytes[0] == (byte) method.code())
                .toList();
    }

    /** A copy that the network has held up reaches this node. */
    void deliverLate(Message message, int node) {
        host.send(node, message.bytes);
        cells.clock.runFor(Scheduler.SECOND);
    }

    @Override
    public void send(int node, byte[] request) {
        sent.add(new Message(node, request));
        host.send(node, request);
    }

    @Override
    public void onRequest(RequestListener listener) {
        host.onRequest(listener);
    }

    @Override
    public void onReply(ReplyListener listener) {
        host.onReply(listener);
    }
}
