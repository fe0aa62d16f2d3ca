package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.RetryHints;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Judges this node's share of the cells in a survey's scenario. */
final class Scanner {
    /** Different scenarios at once. Whoever brings another is told to come back. */
    private static final int MAX_SCANS = 2;

    private final Replicas replicas;
    private final RosterView roster;
    private final Supplier<Recheck> rechecks;
    private final RowCensus census;
    private final SharedWork<Scenario, Impact> scans = new SharedWork<>(MAX_SCANS, this::scan);
    private @Nullable Finished last;

    private record Finished(Scenario scenario, long changes, Impact impact) {}

    Scanner(Replicas replicas, RosterView roster, Supplier<Recheck> rechecks, RowCensus census) {
        this.replicas = replicas;
        this.roster = roster;
        this.rechecks = rechecks;
        this.census = census;
    }

    /** A status page asks the same again and again, which costs no pass while no seat and no node has changed. */
    void assess(Scenario scenario, Consumer<Impact> done, IntConsumer busy) {
        if (last != null
                && last.changes() == census.changes()
                && last.scenario().equals(scenario)) {
            done.accept(last.impact());
        } else if (!scans.ask(scenario, done)) {
            busy.accept(RetryHints.BUSY_MS);
        }
    }

    private void scan(Scenario scenario, Consumer<Impact> done) {
        long changes = census.changes();
        var world = new World(scenario, roster, replicas.fills());
        var share = new CellCount(world, rechecks.get());
        IntPredicate up = node -> world.answers(node) && roster.role(node) != NodeRole.REMOVED;
        Runnable end = () -> {
            if (share.restsOnSeatsAlone()) {
                last = new Finished(scenario, changes, share.impact);
            }
            done.accept(share.impact);
        };
        census.pass(
                row -> row.seat() != null,
                census.pace(Pauses.SLICE_NS),
                census.flawCounter(up, share.impact.flawed).andThen(row -> share.visit(row.state())),
                () -> share.settle(end));
    }

    /** A granted promote may stay a vote for hours. Seats are left as decided, so that one member counts the cell. */
    static CellState asVotedFor(Replicas replicas, CellState decided) {
        CellState voted = replicas.asVoted(decided);
        return voted.generation() == decided.generation() ? voted : decided;
    }
}
