package dev.tidepool.node;

import dev.tidepool.access.Access;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Keepers;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterView;
import dev.tidepool.roster.TokenFacts;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts a token to the members of a volume's cell, before a gateway acts on it. The gateway may have missed a
 * revocation, but a quorum that knows of one shares a member with any other. See journal/bugs/removed-server-token.md.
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
    private final TokenAnswers answers;

    /** The route's, until a read has shown where the cell is. Null if there is no cell. */
    private @Nullable Location location;

    private @Nullable CellState read;

    private List<Integer> members = List.of();
    private Scheduler.Timer timer = () -> {};
    private long pauseNs = RetryPauses.FIRST_NS;
    private long hintNs;

    /** Whether only the time is in question. */
    private boolean isCleared;

    private boolean hasNoCell;
    private boolean seeking;
    private boolean located;
    private boolean ended;

    /** What a token says, once its signature has been checked. */
    public record Token(String holder, long generation, long expirySeconds) {}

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
        this.answers = new TokenAnswers(roster);
        this.token = token;
        this.volume = volume;
        this.priority = priority;
        this.deadlineNs = scheduler.nowNs() + timeoutNs;
        this.done = done;
        this.hasNoCell = volume == null;
        this.exchange = node.rpc().open(TokenFacts.METHOD, priority, this);
    }

    static void serve(Dispatcher dispatcher, Access access, Roster roster, Replicas replicas, Acceptor acceptor) {
        dispatcher.serve(TokenFacts.METHOD, (query, responder) -> {
            if (roster.whole()) {
                TokenFacts facts = factsOf(query, access, roster, replicas, acceptor);
                responder.answer(facts);
            }
        });
    }

    /** A member's open vote counts as decided, since it may be all that a quorum shows of a move or a notice. */
    private static TokenFacts factsOf(
            TokenFacts.Query query, Access access, Roster roster, Replicas replicas, Acceptor acceptor) {
        long cell = query.cell();
        var read = new Prepare(cell, Long.MAX_VALUE, Ballot.NONE, 0, null, null);
        AcceptorState voter = acceptor.prepare(read, true).fields().withoutVotes();
        CellState state = voter.seat() == null ? null : replicas.state(cell);
        CellState next = state == null ? null : replicas.quarantine().callOrNull(cell, () -> replicas.asVoted(state));
        Location seatedAt = null;
        boolean behind = roster.barCheck().isBehindIn(cell);
        if (state != null && next != null) {
            seatedAt = next.deleted() || next.generation() != state.generation() ? null : state.location();
            behind |= replicas.bars().isWarned(replicas.node(), state, next);
        }
        return TokenFacts.of(
                query.server(),
                roster.view(),
                seatedAt,
                roster.hasChecked(),
                behind,
                voter,
                access.nowSeconds(),
                roster.view().run(replicas.node()));
    }

    /** For a token whose revocation every node must save. A node that has checked since its start need ask nobody. */
    public static boolean isClearedByOwnRoster(Node node, Token token) {
        return node.roster().hasChecked() && node.access().objectionToToken(token.holder(), token.generation()) == null;
    }

    /** For a token that {@link #isClearedByOwnRoster}, or a monitoring page. Four answers from two machines then do. */
    public TokenCheck onlyForExpiry() {
        isCleared = true;
        return this;
    }

    public void start() {
        Route route = volume == null || located ? null : node.route(volume);
        if (hasNoCell) {
            members = keepers();
        } else if (route != null) {
            location = route.location();
            members = location.nodes();
        }
        ask();
        if (members.isEmpty() || pauseNs == Pacing.LONGEST_NS || answers.areMostOf(members)) {
            seekCell();
        }
        long leftNs = leftNs();
        timer = leftNs > pauseNs ? scheduler.after(pauseNs, this::start) : scheduler.after(leftNs, this::giveUp);
        pauseNs = Math.min(2 * pauseNs, Pacing.LONGEST_NS);
    }

    private List<Integer> keepers() {
        List<Integer> all = Keepers.of(roster.nodes());
        return isCleared && pauseNs == RetryPauses.FIRST_NS ? all.subList(0, Math.min(all.size(), Seat.PER_CELL)) : all;
    }

    /** If most have answered in vain, their answers may be out of date. */
    private void ask() {
        exchange.send(
                answers.areMostOf(members) ? members : answers.missingOf(members),
                new TokenFacts.Query(RosterView.nameIn(token.holder()), location == null ? 0 : location.cell()));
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
                turnTo(answered.state());
            } else if (outcome.reason() == Outcome.Reason.GONE) {
                turnTo(null);
            } else if (outcome instanceof Outcome.NotApplied failed && members.isEmpty()) {
                end(failed);
            }
        });
    }

    private void turnTo(@Nullable CellState state) {
        read = state;
        located = true;
        hasNoCell = state == null;
        location = state == null ? null : state.location();
        members = location == null ? keepers() : location.nodes();
        ask();
        judge();
    }

    @Override
    public void answered(int member, TokenFacts facts) {
        facts.addTo(roster);
        answers.add(member, facts);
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
        } else if (isCleared ? enoughToldTheTime() : enoughAnswered()) {
            end(
                    answers.havePassed(token.expirySeconds())
                            ? new Outcome.NotApplied(Outcome.Reason.CREDENTIAL_EXPIRED, 0, Effort.NONE)
                            : null);
        }
    }

    /** One machine cannot confirm its own time, but in a cluster that is mostly that machine it must. */
    private boolean enoughToldTheTime() {
        return answers.size() >= Seat.MAJORITY
                && (answers.areOfSeveralMachines()
                        || answers.areMostOf(hasNoCell ? Keepers.of(roster.nodes()) : members));
    }

    private boolean enoughAnswered() {
        return answers.areMostOf(members)
                && (location == null
                        ? answers.speakForAllOf(members.size())
                        : answers.speakForCell(location, read, roster.nodeIds().size()));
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
