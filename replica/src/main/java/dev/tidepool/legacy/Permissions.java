package dev.tidepool.legacy;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.ServerLimits;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a member does for a caller that has a credential, and may break the protocol on purpose. Anyone may read a
 * volume. Only a <em>holder</em> may change it, within {@link ValueLimits}: a server that the member's record names, or
 * would name after a vote that the member knows of. What a holder usually asks is judged from the row in place.
 */
final class Permissions {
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
        /** It asks for a vote that is allowed once a quorum has endorsed it. */
        ENDORSE,
        /** The same as unproven, and no fault of a holder: the member has yet to learn a slot. */
        BEHIND,
        /** It is a decision that the members' words may yet prove. */
        HEARSAY,
        /** It gets no reply. To a second value in a ballot, any reply would pass for a vote. */
        IGNORE,
        FORBIDDEN
    }

    /**
     * @param nowSeconds the time of day, or 0 if it is not known
     * @param finishSlot hears each cell whose open slot holds up a caller, or is decided by a word that cannot be taken
     */
    Permissions(Replicas replicas, Attestations attestations, LongSupplier nowSeconds, LongConsumer finishSlot) {
        this.replicas = replicas;
        this.attestations = attestations;
        this.nowSeconds = nowSeconds;
        this.finishSlot = finishSlot;
    }

    Ruling on(Prepare prepare, Claims caller) {
        long cell = prepare.cell();
        ReplicaRow row = replicas.row(cell);
        if (row == null || row.isSystem()) {
            return withoutVolume(row, prepare.carried());
        }
        if (isNewsTo(row, prepare.carried())) {
            return behind(cell, row, caller);
        }
        boolean wantsPromise = !prepare.ballot().isNone() && row.epoch() <= prepare.lastEpoch() && row.seat() != null;
        // A promise in a slot that is decided would only keep this member from repeating its votes.
        if (!wantsPromise || prepare.knownSlot() > row.slot()) {
            return Ruling.READ;
        }
        boolean allowed = holds(caller, cell, row)
                && prepare.ballot().round() <= ceiling()
                && (prepare.claimant() == null || caller.isServer(prepare.claimant()));
        return allowed ? Ruling.OBEY : unproven(cell, row);
    }

    Ruling on(Accept accept, Claims caller) {
        long cell = accept.cell();
        ReplicaRow row = replicas.row(cell);
        if (row == null || row.isSystem()) {
            return withoutVolume(row, accept.carried());
        }
        if (isNewsTo(row, accept.carried())) {
            return behind(cell, row, caller);
        }
        if (accept.slot() != row.slot() + 1 || row.seat() == null) {
            return Ruling.READ;
        }
        Vote vote = accept.vote();
        Pledge own = replicas.pledge(cell, accept.slot());
        Vote cast = own.vote();
        if (cast != null && cast.ballot().equals(vote.ballot()) && !cast.equals(vote)) {
            return Ruling.IGNORE;
        }
        // Anyone may repeat what was sent before, which is how a reader finishes a dead writer's slot.
        if (knownVotes(cell, row).contains(vote) || attestations.allow(row, vote, accept.proof())) {
            return Ruling.OBEY;
        }
        boolean allowed =
                holds(caller, cell, row) && vote.ballot().round() <= ceiling() && mayPropose(vote.value(), cell, row);
        if (!allowed) {
            return unproven(cell, row);
        }
        if (vote.equals(Vote.TAKEOVER)) {
            return Ruling.OBEY;
        }
        return own.promised().outranks(vote.ballot()) ? Ruling.READ : Ruling.ENDORSE;
    }

    private Ruling behind(long cell, ReplicaRow row, Claims caller) {
        if (!holds(caller, cell, row)) {
            return unproven(cell, row);
        }
        finishSlot.accept(cell);
        attestations.noteAwaited(cell, row.slot() + 1);
        return Ruling.BEHIND;
    }

    /** Nothing waits for a decision, so one that is not taken needs no answer. */
    Ruling on(Decision decision, Claims caller) {
        long cell = decision.cell();
        ReplicaRow row = replicas.row(cell);
        if (row == null || row.isSystem() || decision.slot() <= row.slot()) {
            return Ruling.IGNORE;
        }
        boolean isNext = decision.slot() == row.slot() + 1;
        if (isNext && attestations.decide(row, decision.value(), decision.proof())) {
            return Ruling.OBEY;
        }
        if (!holds(caller, cell, row)) {
            return Ruling.IGNORE;
        }
        boolean allowed = isNext && mayPropose(decision.value(), cell, row);
        finishSlot.accept(cell); // If no words prove it first, this node's own read finds what was decided.
        if (allowed) {
            attestations.noteAnnounced(decision);
        }
        return allowed ? Ruling.HEARSAY : Ruling.IGNORE;
    }

    /** Whether this node knows that a volume's open slot has a vote. Only then may a credential have it start a round. */
    boolean knowsOfAVoteIn(long cell) {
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

    private static boolean isNewsTo(ReplicaRow row, @Nullable CellState carried) {
        return carried != null && carried.slot() > row.slot();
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
    private boolean mayPropose(Batch value, long cell, ReplicaRow row) {
        if (ValueLimits.allows(value, ceiling())
                && (!ValueLimits.readsKeys(value) || ValueLimits.fits(value.applyTo(row.state())))) {
            return true;
        }
        return knownVotes(cell, row).stream().anyMatch(vote -> vote.value().equals(value));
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
