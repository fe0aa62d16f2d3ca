package dev.tidepool.node;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Keepers;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterView;
import dev.tidepool.roster.Sources;
import dev.tidepool.roster.TokenFacts;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts a token to the members of a volume's cell, before a gateway acts on it. The gateway may have missed a
 * revocation, but a majority that knows of one shares a member with any other. See journal/bugs/removed-server-token.md.
 */
public final class TokenCheck implements Rpc.Listener<TokenFacts> {

    private final Node node;
    private final Scheduler scheduler;
    private final RosterView roster;
    private final Token token;
    private final @Nullable String volume;
    private final Priority priority;
    private final long deadlineNs;
    private final Consumer<Outcome.@Nullable NotApplied> done;
    private final Rpc.Exchange<TokenFacts.Query, TokenFacts> exchange;
    private final Map<Integer, TokenFacts> heard = new HashMap<>();

    /** The route's, until a read has shown where the cell is. Members that it has left do not count. */
    private @Nullable Location unproven;

    private List<Integer> members = List.of();
    private Scheduler.Timer timer = () -> {};
    private long pauseNs = RetryPauses.FIRST_NS;
    private long hintNs;
    private boolean hasNoCell;
    private boolean seeking;
    private boolean located;
    private boolean ended;

    /** What a token says, once its signature has been checked. */
    public record Token(String holder, long generation) {}

    /** With no volume, most of the {@link Keepers} are asked. {@code done} hears null if the token is good, and runs once, later. */
    public TokenCheck(
            Node node,
            Token token,
            @Nullable String volume,
            Priority priority,
            long timeoutNs,
            Consumer<Outcome.@Nullable NotApplied> done) {
        this.node = node;
        this.scheduler = node.rpc().scheduler();
        this.roster = node.roster().view();
        this.token = token;
        this.volume = volume;
        this.priority = priority;
        this.deadlineNs = scheduler.nowNs() + timeoutNs;
        this.done = done;
        this.hasNoCell = volume == null;
        this.exchange = node.rpc().open(TokenFacts.METHOD, priority, this);
    }

    static void serve(Dispatcher dispatcher, Roster roster, Replicas replicas) {
        dispatcher.serve(TokenFacts.METHOD, (query, responder) -> {
            if (roster.whole()) {
                Location seated =
                        replicas.quarantine().callOrNull(query.cell(), () -> seatedAt(query.cell(), replicas));
                boolean forgotten = responder.callerLevel() >= Protocol.V5 && roster.mayHaveForgotten();
                responder.answer(TokenFacts.of(query.server(), roster.view(), seated, forgotten));
            }
        });
    }

    /** Four such answers show that the cell has not moved, as a move needs the vote of one of them. */
    private static @Nullable Location seatedAt(long cell, Replicas replicas) {
        Replica replica = replicas.read(cell);
        CellState state = replica == null ? null : replica.state();
        if (replica == null || state == null || replica.seat(replicas.node()) == null) {
            return null;
        }
        CellState next = replicas.asVoted(state);
        return next.deleted() || next.generation() != state.generation() ? null : state.location();
    }

    public void start() {
        Route route = volume == null || located ? null : node.route(volume);
        if (hasNoCell) {
            members = Keepers.of(roster.nodes());
        } else if (route != null) {
            unproven = route.location();
            members = unproven.nodes();
        }
        ask();
        if (members.isEmpty()
                || pauseNs == Pacing.LONGEST_NS
                || members.stream().filter(heard::containsKey).count() >= Seat.MAJORITY) {
            seekCell();
        }
        long leftNs = leftNs();
        timer = leftNs > pauseNs ? scheduler.after(pauseNs, this::start) : scheduler.after(leftNs, this::giveUp);
        pauseNs = Math.min(2 * pauseNs, Pacing.LONGEST_NS);
    }

    private void ask() {
        exchange.send(
                members.stream().filter(member -> !counts(member)).toList(),
                new TokenFacts.Query(token.holder(), unproven == null ? 0 : unproven.cell()));
    }

    private boolean counts(int member) {
        TokenFacts facts = heard.get(member);
        return facts != null && (unproven == null || unproven.equals(facts.seatedAt()));
    }

    /** A read finds a cell, or follows its move. The check does not wait for it once there is a route. */
    private void seekCell() {
        if (volume == null || seeking) {
            return;
        }
        seeking = true;
        node.submit(volume, new Request(Transaction.READ, priority, leftNs()), outcome -> {
            if (ended) {
                return;
            }
            seeking = false;
            if (outcome instanceof Outcome.Answered answered) {
                hasNoCell = false;
                turnTo(answered.state().membership().nodes());
            } else if (outcome.reason() == Outcome.Reason.GONE) {
                hasNoCell = true;
                turnTo(Keepers.of(roster.nodes()));
            } else if (outcome instanceof Outcome.NotApplied failed && members.isEmpty()) {
                end(failed);
            }
        });
    }

    private void turnTo(List<Integer> nodes) {
        members = nodes;
        located = true;
        unproven = null;
        ask();
        judge();
    }

    @Override
    public void answered(int member, TokenFacts facts) {
        facts.addTo(roster);
        heard.put(member, facts);
        judge();
    }

    @Override
    public void busy(int member, long retryAfterNs) {
        hintNs = Math.max(1, retryAfterNs);
        pauseNs = Pacing.LONGEST_NS;
    }

    private void judge() {
        if (node.access().objectionToToken(token.holder(), token.generation()) == Denial.REVOKED) {
            end(new Outcome.NotApplied(Outcome.Reason.CREDENTIAL_REVOKED, 0, Effort.NONE));
        } else if (enoughAnswered()) {
            end(null);
        }
    }

    private boolean enoughAnswered() {
        List<Integer> counted = members.stream().filter(this::counts).toList();
        var sources = new Sources();
        counted.forEach(member ->
                sources.add(member, !Objects.requireNonNull(heard.get(member)).mayHaveForgotten()));
        return counted.size() > members.size() / 2 && sources.haveEveryBar();
    }

    private void giveUp() {
        end(new Outcome.NotApplied(
                hintNs > 0 ? Outcome.Reason.OVERLOADED : Outcome.Reason.NO_MAJORITY, hintNs, Effort.NONE));
    }

    private void end(Outcome.@Nullable NotApplied objection) {
        ended = true;
        timer.cancel();
        exchange.close();
        done.accept(objection);
    }

    private long leftNs() {
        return Math.max(0, deadlineNs - scheduler.nowNs());
    }
}
