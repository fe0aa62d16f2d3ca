package dev.tidepool.repair.reconfigure;

import dev.tidepool.antientropy.FillNews;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Replicas;
import dev.tidepool.placement.AnchorPlace;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.RequestWindow;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one cell's rounds through the node's driver, which shares no messages but copes with any rival. */
public final class CellDriver {
    private static final int MOST_ROUNDS = 4;
    /** A round that takes longer makes way for the next, since its cell may have no quorum. */
    private static final long PLACE_NS = 250 * Scheduler.MS;

    private final Driver driver;
    private final Replicas replicas;
    private final RosterView roster;
    private final Rpc rpc;
    private final Gate reads;

    /** Apart, so that no swap waits behind the reads of cells that do not answer. */
    private final Gate swaps;

    /** Apart again, so that cells with slack neither delay these nor have them turned away. */
    private final Gate swapsWithoutSlack;

    public CellDriver(Driver driver, Replicas replicas, RosterView roster, Rpc rpc) {
        this.rpc = rpc;
        reads = new Gate();
        swaps = new Gate();
        swapsWithoutSlack = new Gate();
        this.roster = roster;
        this.driver = driver;
        this.replicas = replicas;
    }

    /** The seats that follow this state's, in the order that suits its copies. Only an anchored cell minds. */
    Membership inOrder(CellState state, Membership next) {
        if (!state.isAnchored() || state.isSystem()) {
            return next;
        }
        List<Site> copies = Stream.of(state.record().primary(), state.record().secondary())
                .map(server -> server == null ? null : roster.server(server))
                .filter(Objects::nonNull)
                .toList();
        return AnchorPlace.amend(next, copies, roster::node);
    }

    /** Where the roster has the shard that this is a state of, since the roster is the catalog's catalog. */
    public @Nullable Location listed(CellState shard) {
        return roster.shard(Shards.numberOf(shard));
    }

    /** As the other {@code read}. A shard is sought where the roster has it, which a driver does not do itself. */
    public void read(CellState known, Consumer<@Nullable CellState> done) {
        Location listed = known.isSystem() ? listed(known) : null;
        read(listed == null ? new Route(known) : new Route(known, listed), done);
    }

    /** Gives the cell's newest state, having finished any slot left open; or null. */
    public void read(Route route, Consumer<@Nullable CellState> done) {
        run(reads, route, Transaction.READ, done);
    }

    /** Gives the state after the cell was anchored, or null. */
    public void anchor(CellState known, Consumer<@Nullable CellState> done) {
        run(reads, new Route(known), new Action.Anchor(), done);
    }

    void reseat(CellState state, Membership next, boolean hasNoSlack, Consumer<@Nullable CellState> done) {
        run(hasNoSlack ? swapsWithoutSlack : swaps, new Route(state), new Action.Reseat(next), done);
    }

    private void run(Gate gate, Route route, Action action, Consumer<@Nullable CellState> done) {
        gate.calm.add(false, PLACE_NS, leave -> {
            if (route.location().nodes().stream().noneMatch(rpc.congestion()::isSwamped)) {
                submit(route, action, leave, done);
                return;
            }
            leave.run();
            // Whoever is turned away tries again at once, and so hears of it late.
            long lateNs = rpc.scheduler().nowNs() + Timeouts.USUAL_NS;
            gate.swamped.add(false, Timeouts.LONGEST_NS, passOn -> {
                if (rpc.scheduler().nowNs() - lateNs < 0) {
                    submit(route, action, passOn, done);
                } else {
                    passOn.run();
                    done.accept(null);
                }
            });
        });
    }

    /** Each round costs every member messages of its own, so a group of cells that came at once would swamp a slow one. */
    private final class Gate {
        final RequestWindow calm = new RequestWindow(rpc.scheduler(), MOST_ROUNDS);
        final RequestWindow swamped = new RequestWindow(rpc.scheduler(), 1);
    }

    private void submit(Route route, Action action, Runnable ended, Consumer<@Nullable CellState> done) {
        driver.submit(route, new Request(action, Priority.BACKGROUND, Timeouts.USUAL_NS), outcome -> {
            ended.run();
            CellState state = outcome instanceof Outcome.Answered answered ? answered.state() : null;
            learn(state);
            done.accept(state);
        });
    }

    /** The state after the slot that decided this value, or null if working it out quarantined the cell. */
    @Nullable
    CellState apply(Batch value, CellState before) {
        return replicas.quarantine().callOrNull(before.cell(), () -> value.applyTo(before));
    }

    /** This node's own state of the cell if that is later, or else the given one. */
    CellState newestHeld(CellState known) {
        CellState own = replicas.state(known.cell());
        return own != null && own.canFollow(known) ? own : known;
    }

    @Nullable
    Integer nameHashOf(CellState state) {
        return replicas.nameHashOf(state.cell());
    }

    /** What this node has promised for the slot after the state. */
    Ballot promised(CellState state) {
        return replicas.quarantine()
                .call(state.cell(), () -> replicas.pledge(state).promised(), Ballot.NONE);
    }

    /**
     * A copy of this node's disk may have claimed its seats unheard. They then count for nothing until it rejoins. And an
     * anchored cell may need no swap, but for a fill that this node has missed.
     */
    void learnOfLives(CellState state, Boots boots) {
        if (state.isAnchored() && !boots.fills().isEmpty()) {
            new FillNews(List.of(new FillNews.OfCell(state.cell(), boots.fills()))).tell(replicas);
        }
        for (Boots.Claim claim : boots.claims()) {
            if (claim.node() == replicas.node()
                    && replicas.trust().standing(claim.incarnation()).votes()) {
                replicas.boots().learn(new Boots(List.of(claim)));
            }
        }
    }

    void learn(@Nullable CellState decided) {
        if (decided != null) {
            replicas.catchUp(decided.cell(), decided);
        }
    }
}
