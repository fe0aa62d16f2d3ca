package dev.tidepool.node;

import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.RosterView;
import dev.tidepool.roster.ServerStanding;
import dev.tidepool.roster.TokenFacts;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a server's token to the members of a volume's cell, before a gateway acts on it. The gateway may have missed a
 * revocation, but a majority that knows of one shares a member with any other. See journal/bugs/removed-server-token.md.
 */
public final class TokenCheck implements Rpc.Listener<TokenFacts> {
    private static final long FIRST_PAUSE_NS = 20 * Scheduler.MS;
    private static final long MAX_PAUSE_NS = 320 * Scheduler.MS;

    private final Node node;
    private final Scheduler scheduler;
    private final RosterView roster;
    private final Token token;
    private final @Nullable String volume;
    private final Priority priority;
    private final long deadlineNs;
    private final Consumer<Outcome.@Nullable NotApplied> done;
    private final Rpc.Exchange<ServerStanding.Query, TokenFacts> exchange;
    private final Set<Integer> heard = new HashSet<>();
    private List<Integer> members = List.of();
    private Scheduler.Timer timer = () -> {};
    private long pauseNs = FIRST_PAUSE_NS;
    private long hintNs;
    private boolean hasNoCell;
    private boolean seeking;
    private boolean ended;

    /** What a server's token says, once its signature has been checked. */
    public record Token(String server, long generation) {}

    /** With no volume, any four nodes will do. {@code done} hears null if the token is good, and runs once, later. */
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

    public void start() {
        Route route = volume == null ? null : node.route(volume);
        if (route != null) {
            members = route.location().nodes();
        } else if (hasNoCell) {
            members = someNodes();
        }
        ask();
        if (members.isEmpty() || pauseNs == MAX_PAUSE_NS) {
            seekCell();
        }
        long leftNs = leftNs();
        timer = leftNs > pauseNs ? scheduler.after(pauseNs, this::start) : scheduler.after(leftNs, this::giveUp);
        pauseNs = Math.min(2 * pauseNs, MAX_PAUSE_NS);
    }

    private void ask() {
        exchange.send(
                members.stream().filter(member -> !heard.contains(member)).toList(),
                new ServerStanding.Query(token.server()));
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
                turnTo(answered.state().membership().nodes());
            } else if (outcome.reason() == Outcome.Reason.GONE) {
                hasNoCell = true;
                turnTo(someNodes());
            } else if (outcome instanceof Outcome.NotApplied failed && members.isEmpty()) {
                end(failed);
            }
        });
    }

    private void turnTo(List<Integer> nodes) {
        members = nodes;
        ask();
        judge();
    }

    /** Each round asks others, so that a cut or a dead rack only costs time. */
    private List<Integer> someNodes() {
        List<Integer> all = roster.nodeIds();
        int first = all.isEmpty() ? 0 : node.rpc().random().nextInt(all.size());
        return IntStream.range(0, Math.min(all.size(), 2 * Seat.PER_CELL))
                .mapToObj(i -> all.get((first + i) % all.size()))
                .toList();
    }

    @Override
    public void answered(int member, TokenFacts facts) {
        facts.addTo(roster);
        heard.add(member);
        judge();
    }

    /** A node of 0.5.0 cannot say, and failovers must go on during an upgrade. */
    @Override
    public void notUnderstood(int member) {
        heard.add(member);
        judge();
    }

    @Override
    public void busy(int member, long retryAfterNs) {
        hintNs = Math.max(1, retryAfterNs);
        pauseNs = MAX_PAUSE_NS;
    }

    private void judge() {
        if (node.access().objectionToToken(token.server(), token.generation()) == Denial.REVOKED) {
            end(new Outcome.NotApplied(Outcome.Reason.CREDENTIAL_REVOKED, 0, Effort.NONE));
        } else if ((hasNoCell
                        ? heard.size()
                        : members.stream().filter(heard::contains).count())
                >= Seat.MAJORITY) {
            end(null);
        }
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
