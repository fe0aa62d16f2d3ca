package dev.tidepool.caller;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Submitter;
import dev.tidepool.driver.Trail;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.limiter.ClientLimiter;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one party's requests through their cells' leaders. Idle, it has no timer. */
public final class Caller implements Submitter {
    /**
     * The cells with writes that were given up, at some hundred bytes a write. Past this, an ordinary write to another
     * cell is refused for overload, and has the oldest of them settled.
     */
    private static final int MAX_UNSETTLED_CELLS = 16_384;

    final Rpc rpc;
    final Submitter.Locator locator;
    final Hearing hearing;
    private final ClientLimiter limiter;
    private final LongMap<Conversation> conversations = new LongMap<>();

    /** The oldest first. They outlast the cached routes, since the order of a caller's writes must. */
    private final Map<Long, Leftovers> unsettled = new LinkedHashMap<>(0);

    private final int maxUnsettledCells;
    private long serial;

    private record Leftovers(Route route, List<Chore> writes) {}

    public Caller(Rpc rpc, Submitter.Locator locator) {
        this(rpc, locator, MAX_UNSETTLED_CELLS);
    }

    Caller(Rpc rpc, Submitter.Locator locator, int maxUnsettledCells) {
        this.maxUnsettledCells = maxUnsettledCells;
        this.rpc = rpc;
        this.locator = locator;
        this.hearing = new Hearing(rpc);
        this.limiter = new ClientLimiter(rpc);
        // A party may have several callers, and a leader must not take one's request for a repeat of another's.
        this.serial = rpc.random().nextLong(Integer.MAX_VALUE);
    }

    @Override
    public void submit(Route route, Request request, @Nullable Trail trail, Consumer<Outcome> done) {
        Chore chore = choreOf(request, trail, done);
        boolean mayAddOne = chore.isWrite() && !chore.isKeyed() && !chore.action.endsEpoch();
        if (mayAddOne && unsettled.size() >= maxUnsettledCells && !unsettled.containsKey(route.cell())) {
            long hintNs = RetryHints.BUSY_MS * Scheduler.MS;
            rpc.scheduler()
                    .soon(() -> done.accept(chore.unanswered(Outcome.Reason.OVERLOADED, hintNs, new Effort(1, 0, 1))));
            settleOldest();
        } else {
            conversationOn(route).add(chore);
        }
    }

    private void settleOldest() {
        Chore nothing = choreOf(new Request(Transaction.REFUSAL, Priority.CLIENT, Timeouts.USUAL_NS), null, any -> {});
        nothing.clear(Chore.ANY_STAMP);
        conversationOn(unsettled.values().iterator().next().route()).add(nothing);
    }

    private Chore choreOf(Request request, @Nullable Trail trail, Consumer<Outcome> done) {
        return new Chore(request, rpc.random().nextLong() | 1, rpc.scheduler().nowNs(), trail, done);
    }

    private Conversation conversationOn(Route route) {
        Conversation conversation = conversations.get(route.cell());
        if (conversation != null) {
            conversation.redirect(route.location());
            return conversation;
        }
        conversation = new Conversation(this, route);
        conversations.put(route.cell(), conversation);
        Leftovers earlier = unsettled.isEmpty() ? null : unsettled.remove(route.cell());
        if (earlier != null) {
            conversation.agenda.chores.addAll(earlier.writes());
        }
        return conversation;
    }

    @Override
    public void redirect(Route route, Location location) {
        Conversation conversation = conversations.get(route.cell());
        if (conversation != null) {
            conversation.redirect(location);
        }
        route.moveTo(location);
    }

    @Override
    public void abandon(long cell) {
        Conversation conversation = conversations.get(cell);
        if (conversation != null) {
            conversation.abandon(Outcome.Reason.GONE, 0);
        }
        unsettled.remove(cell);
    }

    @Override
    public ClientLimiter limiter() {
        return limiter;
    }

    long nextSerial() {
        return ++serial;
    }

    void ended(Conversation conversation) {
        conversations.remove(conversation.route.cell());
        CellState known = conversation.route.stateOrOutline();
        if (!conversation.agenda.chores.isEmpty() && (known == null || !known.deleted())) {
            unsettled.put(conversation.route.cell(), new Leftovers(conversation.route, conversation.agenda.chores));
        }
    }
}
