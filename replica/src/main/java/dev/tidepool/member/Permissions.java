package dev.tidepool.member;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.ServerLimits;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.env.Signer;
import dev.tidepool.rpc.Dispatcher;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a member does for a caller that has a credential, and may break the protocol on purpose. Anyone may read a
 * volume. Only a <em>holder</em> may change it, within {@link ServerLimits}: a server that the member's record names, or
 * would name after a vote that the member knows of. What a holder usually asks is judged from the row in place.
 */
public final class Permissions {
    private final Replicas replicas;
    private final Attestations attestations;
    private final LongSupplier nowSeconds;
    private final LongConsumer finishSlot;

    /** How to treat one request. */
    enum Ruling {
        /** As from the cluster key. */
        OBEY,
        /** It asks for no more than a read. */
        READ,
        /** It asks for more than the member can tell is allowed, and is answered as a read. */
        UNPROVEN,
        FORBIDDEN
    }

    /**
     * @param nowSeconds the time of day, or 0 if it is not known
     * @param finishSlot hears each cell whose open slot holds up a caller that may not finish it
     */
    public Permissions(Replicas replicas, Signer signer, LongSupplier nowSeconds, LongConsumer finishSlot) {
        this.replicas = replicas;
        this.attestations = new Attestations(replicas, signer);
        this.nowSeconds = nowSeconds;
        this.finishSlot = finishSlot;
    }

    void serve(Dispatcher dispatcher) {
        attestations.serve(dispatcher);
    }

    Ruling on(Prepare prepare, Claims caller) {
        long cell = prepare.cell();
        ReplicaRow row = replicas.row(cell, null, false);
        if (row == null || row.isSystem()) {
            return withoutVolume(row, prepare.carried());
        }
        CellState news = newsTo(row, prepare.carried());
        boolean wantsPromise = !prepare.ballot().isNone() && row.epoch() <= prepare.lastEpoch() && row.seat() != null;
        if (!wantsPromise && news == null) {
            return Ruling.READ;
        }
        boolean allowed = holds(caller, cell, row)
                && prepare.ballot().round() <= ceiling()
                && (prepare.claimant() == null || caller.isServer(prepare.claimant()))
                && (news == null || mayCarry(cell, row, news));
        return allowed ? Ruling.OBEY : unproven(cell, row);
    }

    Ruling on(Accept accept, Claims caller) {
        long cell = accept.cell();
        ReplicaRow row = replicas.row(cell, null, false);
        if (row == null || row.isSystem()) {
            return withoutVolume(row, accept.carried());
        }
        CellState news = newsTo(row, accept.carried());
        Vote vote = accept.vote();
        if (news == null && (accept.slot() != row.slot() + 1 || row.seat() == null)) {
            return Ruling.READ;
        }
        boolean allowed = holds(caller, cell, row)
                && vote.ballot().round() <= ceiling()
                && (news == null || mayCarry(cell, row, news))
                && mayPropose(vote.value(), cell, row, news);
        // Anyone may repeat what was sent before, which is how a reader finishes a dead writer's slot.
        return allowed || (news == null && knownVotes(cell, row).contains(vote)) ? Ruling.OBEY : unproven(cell, row);
    }

    /** Nothing waits for a decision, so one that is not taken needs no answer. */
    Ruling on(Decision decision, Claims caller) {
        long cell = decision.cell();
        ReplicaRow row = replicas.row(cell, null, false);
        boolean allowed = row != null
                && decision.slot() == row.slot() + 1
                && !row.isSystem()
                && holds(caller, cell, row)
                && mayPropose(decision.value(), cell, row, null);
        return allowed ? Ruling.OBEY : Ruling.UNPROVEN;
    }

    /** Whether this node knows that a volume's open slot has a vote. Only then may a credential have it start a round. */
    public boolean knowsOfAVoteIn(long cell) {
        return replicas.quarantine()
                .call(
                        cell,
                        () -> {
                            ReplicaRow row = replicas.row(cell);
                            return row != null
                                    && !row.isSystem()
                                    && !knownVotes(cell, row).isEmpty();
                        },
                        false);
    }

    private static Ruling withoutVolume(@Nullable ReplicaRow row, @Nullable CellState carried) {
        return row != null ? Ruling.FORBIDDEN : carried == null ? Ruling.READ : Ruling.UNPROVEN;
    }

    private static @Nullable CellState newsTo(ReplicaRow row, @Nullable CellState carried) {
        return carried != null && carried.slot() > row.slot() ? carried : null;
    }

    private Ruling unproven(long cell, ReplicaRow row) {
        if (!knownVotes(cell, row).isEmpty()) {
            finishSlot.accept(cell);
        }
        return Ruling.UNPROVEN;
    }

    /** A former member's record is never brought up to date, so it makes nobody a holder. */
    private boolean holds(Claims caller, long cell, ReplicaRow row) {
        if (row.seat() == null || caller.role() != Role.SERVER) {
            return false;
        }
        return caller.isServer(row.secondary())
                || caller.isServer(row.primary())
                || outcomes(cell, row)
                        .map(CellState::record)
                        .anyMatch(next -> caller.isServer(next.secondary()) || caller.isServer(next.primary()));
    }

    /** A change of seats or a deletion, which the holder may be finishing for another, must be known to the member. */
    private boolean mayPropose(Batch value, long cell, ReplicaRow row, @Nullable CellState news) {
        if (ServerLimits.allows(value, ceiling())
                && (!ServerLimits.readsKeys(value)
                        || ServerLimits.fits(value.applyTo(news != null ? news : row.state())))) {
            return true;
        }
        return news == null
                && knownVotes(cell, row).stream().anyMatch(vote -> vote.value().equals(value));
    }

    private boolean mayCarry(long cell, ReplicaRow row, CellState carried) {
        return Stream.concat(Stream.of(row.state()), outcomes(cell, row))
                .anyMatch(from -> ServerLimits.couldLead(from, carried, ceiling()));
    }

    /** What the next state would be by each of the known votes. */
    private Stream<CellState> outcomes(long cell, ReplicaRow row) {
        return knownVotes(cell, row).stream().map(vote -> vote.value().applyTo(row.state()));
    }

    private List<Vote> knownVotes(long cell, ReplicaRow row) {
        Pledge own = replicas.pledge(cell, row.slot() + 1);
        return Stream.concat(Stream.of(own.vote(), own.hearsay()), attestations.votesIn(cell, own.slot()).stream())
                .filter(Objects::nonNull)
                .toList();
    }

    private long ceiling() {
        return ServerLimits.ceiling(nowSeconds.getAsLong());
    }
}
