package dev.tidepool.member;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Invariant;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.store.Store;
import dev.tidepool.store.Trust;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Grants seats, and syncs the states that fill them. */
public final class Seating {
    private final Store store;
    private final Replicas replicas;
    private final Quarantine quarantine;
    private final Trust trust;
    private final Serials serials;
    private boolean refilling;
    private Consumer<CellState> onDoubtedFill = state -> {};
    private BooleanSupplier draining = () -> false;

    public Seating(Store store, Replicas replicas) {
        this.store = store;
        this.replicas = replicas;
        quarantine = replicas.quarantine();
        trust = replicas.trust();
        serials = new Serials(store);
    }

    /** While the condition holds, the node only renews its seats, whatever roster its callers go by. */
    public void refuseNewCellsWhile(BooleanSupplier condition) {
        draining = condition;
    }

    /** The listener hears when another member takes a refilled seat for lost. One of the two has missed a fill. */
    public void onDoubtedFill(Consumer<CellState> listener) {
        onDoubtedFill = listener;
    }

    /** As the node has just announced. */
    public void noteRefilling(boolean now) {
        refilling = now;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serve(Consensus.OFFER, replicas.unlessFaulty(this::onOffer));
        dispatcher.serve(Consensus.INSTALL, replicas.unlessFaulty(this::onInstall));
    }

    private void onOffer(Offer offer, Responder<Offer.Granted> responder) {
        int serial = serials.next();
        var seats = new ArrayList<Optional<Seat>>();
        for (long cell : offer.newCells()) {
            seats.add(quarantine.call(cell, () -> offerNew(cell, serial), Optional.empty()));
        }
        for (CellState state : offer.existing()) {
            seats.add(offer(state, responder.priority() != Priority.BACKGROUND, serial));
        }
        responder.tellOf(replicas.limits().notice());
        store.whenDurable(() -> responder.answer(new Offer.Granted(seats)));
    }

    /** A seat for the generation after this state's, or null if it is refused. It may be shown only after a sync. */
    public @Nullable Seat offer(CellState state, boolean hasNoSlack) {
        return offer(state, hasNoSlack, serials.next()).orElse(null);
    }

    private Optional<Seat> offerNew(long cell, int serial) {
        Replica replica = held(cell);
        boolean hasRoom =
                !replica.equals(Replica.NOTHING) || (replicas.limits().admitsCell(false) && !draining.getAsBoolean());
        return hasRoom ? grant(cell, replica, 0, serial) : Optional.empty();
    }

    private Optional<Seat> offer(CellState state, boolean hasNoSlack, int serial) {
        return quarantine.call(state.cell(), () -> offerExisting(state, hasNoSlack, serial), Optional.empty());
    }

    private Optional<Seat> offerExisting(CellState state, boolean hasNoSlack, int serial) {
        Replica replica = held(state.cell());
        // A former member may still have the row, but would again keep the volume from growing.
        boolean unfit = replicas.limits().refusesGrowth() || !trust.grantsProvenSeats();
        boolean turnsAway = draining.getAsBoolean() || (unfit && !hasNoSlack);
        boolean welcome = !turnsAway || state.membership().seatOf(replicas.node()) != null;
        return welcome && !prefersItsRefill(state, hasNoSlack) && hasRoomFor(replica, state, hasNoSlack)
                ? grant(state.cell(), replicas.learn(replica, state), state.generation() + 1, serial)
                : Optional.empty();
    }

    /** Whoever would renew such a seat has yet to hear of the refill, or of the incarnation that has made it. */
    private boolean prefersItsRefill(CellState state, boolean hasNoSlack) {
        if (!state.isAnchored()) {
            return false;
        }
        Fill fill = replicas.fills().in(state).of(replicas.node());
        if (fill.seated() && fill.holder() == trust.incarnation()) {
            onDoubtedFill.accept(state);
            return trust.grantsProvenSeats();
        }
        return refilling && !hasNoSlack && replicas.fills().lacksSeatIn(state);
    }

    /** A member's seat is renewed on a full node too, as that adds no row. */
    private boolean hasRoomFor(Replica replica, CellState state, boolean hasNoSlack) {
        return replica.state() == null
                ? replicas.limits().admitsCell(hasNoSlack)
                : replicas.hasRoomFor(replica, state, hasNoSlack ? Limits.Need.FAILOVER : Limits.Need.NONE);
    }

    private Replica held(long cell) {
        return Objects.requireNonNullElse(replicas.read(cell), Replica.NOTHING);
    }

    /** A repeated offer gets the same seat while it is held, and never once it was dropped. */
    private Optional<Seat> grant(long cell, Replica replica, long generation, int serial) {
        CellState state = replica.state();
        if (state != null && state.generation() >= generation) {
            return Optional.empty();
        }
        for (Replica.Grant grant : replica.grants()) {
            if (grant.generation() == generation && isRepeatable(grant)) {
                return Optional.of(new Seat(replicas.node(), grant.incarnation(), grant.serial()));
            }
        }
        return replicas.grant(cell, replica, new Replica.Grant(trust.incarnation(), serial, generation))
                ? Optional.of(new Seat(replicas.node(), trust.incarnation(), serial))
                : Optional.empty();
    }

    /**
     * A later generation is decided by consensus, and wants a fresh seat. A first one is not: rival founders build the
     * same first state only if they get the same seats, even across a reboot.
     */
    private boolean isRepeatable(Replica.Grant grant) {
        Standing standing = trust.standing(grant.incarnation(), grant.serial());
        return grant.generation() == 0 ? standing != Standing.VOID : standing == Standing.CURRENT;
    }

    /**
     * Takes back a seat that was lost with the node's disk, and returns whether there was room. The answers must be from a
     * quorum of this state's other seats, each of which had synced the fill.
     */
    public boolean refill(CellState state, Fill fill, Collection<AcceptorState> answers) {
        return quarantine.call(state.cell(), () -> refillIfRoom(state, fill, answers), false);
    }

    private boolean refillIfRoom(CellState state, Fill fill, Collection<AcceptorState> answers) {
        Invariant.check(answers.size() >= Seat.MAJORITY, "a seat is refilled from too few members");
        Replica replica = held(state.cell());
        CellState own = replica.state();
        CellState newest = own != null && own.slot() > state.slot() ? own : state;
        Seat seat = state.membership().seatOf(replicas.node());
        if (seat == null
                || !replicas.fills().lacksSeatIn(state)
                || newest.generation() != state.generation()
                || !hasRoomFor(replica, newest, false)) {
            return false;
        }
        if (replica.seat(replicas.node()) == null) {
            // An offer may have brought the state already, but the listeners have yet to hear of the seat.
            replica = new Replica(replica.grants(), null)
                    .with(new Replica.Grant(seat.incarnation(), seat.serial(), state.generation()));
        }
        replicas.learn(replica, newest);
        ReplicaRow row = replicas.row(state.cell());
        if (row == null || row.seat() == null || row.slot() != newest.slot()) {
            return false;
        }
        Fills heard = new Fills(state.generation(), List.of(fill));
        if (newest.isAnchored()) {
            takePledges(newest, answers);
        }
        for (AcceptorState answer : answers) {
            // The seat keeps every light promise anyway.
            if (!newest.isAnchored()
                    && (answer.highestKnown() != null || !answer.promised().isLight())) {
                replicas.merge(newest, pledgeIn(answer));
            }
            replicas.boots().learnOfOthers(answer.boots());
            if (!heard.covers(answer.boots().fills())) {
                heard = answer.boots().fills();
                replicas.fills().learn(row, heard);
            }
        }
        // The seat is void until this last write, so no crash leaves it voting without the rest.
        replicas.fills().keep(row, List.of(fill.asSeated()));
        replicas.lives()
                .noteProven(row, row.isAnchored()); // Its count is above any that an earlier process can have used.
        return true;
    }

    /**
     * A process whose seat another has taken may have missed a bar, and then voted for the server's attach. No swap closes
     * that slot in an anchored cell, so the seat takes no such vote: neither a partner's, nor its own disk's.
     */
    private void takePledges(CellState state, Collection<AcceptorState> answers) {
        replicas.forgetVotes(state);
        List<AcceptorState> seated =
                answers.stream().filter(answer -> answer.seat() != null).toList();
        for (AcceptorState answer : Boots.countable(seated, state.slot(), state.generation())) {
            replicas.merge(state, pledgeIn(answer));
        }
    }

    private static Pledge pledgeIn(AcceptorState answer) {
        return new Pledge(answer.slot() + 1, answer.promised(), answer.vote(), answer.hearsay());
    }

    public void onInstall(Install install, Responder<Install.Report> responder) {
        var holdings = new ArrayList<Install.Holding>(install.states().size());
        for (CellState state : install.states()) {
            boolean refused = replicas.bars().refuses(state) && replicas.state(state.cell()) == null;
            replicas.changes().installedBy(responder);
            Install.Holding holding = refused ? Install.Holding.ABSENT : install(state);
            replicas.changes().installedBy(null);
            if (holding != null) {
                holdings.add(holding);
            } else if (install.states().size() > 1 && quarantine.holds(state.cell())) {
                holdings.add(
                        Install.Holding.ABSENT); // A batch has no refusal for one cell, and the others must not wait.
            }
        }
        if (holdings.size() < install.states().size()) {
            replicas.refuseForRoom(responder);
            return;
        }
        store.whenDurable(() -> responder.answer(new Install.Report(holdings)));
    }

    /** What the node holds after its next sync, or null if it refuses the state. */
    public Install.@Nullable Holding install(CellState state) {
        return quarantine.callOrNull(state.cell(), () -> installIfRoom(state));
    }

    private Install.@Nullable Holding installIfRoom(CellState state) {
        Replica replica = replicas.read(state.cell());
        if (replica != null && !replicas.hasRoomFor(replica, state, Limits.Need.NONE)) {
            return null;
        }
        return holding(replica == null ? null : replicas.learn(replica, state), state);
    }

    private Install.Holding holding(@Nullable Replica replica, CellState handed) {
        CellState own = replica == null ? null : replica.state();
        if (replica == null || own == null) {
            return Install.Holding.ABSENT;
        }
        if (own.slot() > handed.slot()) {
            return Install.Holding.AHEAD;
        }
        if (!own.isSameAs(handed)) {
            return Install.Holding.DIVERGED;
        }
        Seat seat = replica.seat(replicas.node());
        boolean votes = seat != null && !replicas.fills().lacksSeatIn(own);
        return votes ? Install.Holding.SEATED : Install.Holding.UNSEATED;
    }
}
