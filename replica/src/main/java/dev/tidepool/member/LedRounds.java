package dev.tidepool.member;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.LedRound;
import dev.tidepool.consensus.LedRound.Choice;
import dev.tidepool.consensus.LedRound.Promise;
import dev.tidepool.consensus.LedRound.Ticket;
import dev.tidepool.consensus.LedRound.Word;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.ReplyLife;
import dev.tidepool.driver.Tally;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Signer;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Responder;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A member's part in a {@link LedRound}, whose carrier may break the protocol. It leads only in a slot that has a vote
 * and has stood still, so the carrier can change no idle cell. See journal/bugs/hoarded-tickets-hold-off-writer.md.
 */
public final class LedRounds {
    private static final long STILL_NS = Scheduler.SECOND / 2;

    /** A promote or an attach may come from far away. */
    private static final long STILL_IF_URGENT_NS = 2 * Scheduler.SECOND;

    private static final int AGAIN_MS = 100;
    private static final int MAX_CELLS = 1_024;

    private final Acceptor acceptor;
    private final Replicas replicas;
    private final Permissions permissions;
    private final Signer signer;
    private final Scheduler scheduler;
    private final RandomGenerator random;

    /** By cell, the oldest first. */
    private final Map<Long, Sighting> sightings = new LinkedHashMap<>();

    private final Map<Long, Issued> tickets = new LinkedHashMap<>();

    private record Sighting(long slot, Ballot promised, long sinceNs) {}

    /** Its promises count for as long as any proposer's, which is a {@link ReplyLife}. */
    private record Issued(Ticket ticket, long atNs, long lifeNs, long nextLifeNs) {}

    public LedRounds(
            Acceptor acceptor,
            Replicas replicas,
            Permissions permissions,
            Signer signer,
            Scheduler scheduler,
            RandomGenerator random) {
        this.acceptor = acceptor;
        this.replicas = replicas;
        this.permissions = permissions;
        this.signer = signer;
        this.scheduler = scheduler;
        this.random = random;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serveBySubject(LedRound.LEAD, replicas.unlessFaulty(this::lead));
        dispatcher.serveBySubject(LedRound.PROMISE, replicas.unlessFaulty(this::promise));
        dispatcher.serveBySubject(LedRound.VOTE, replicas.unlessFaulty(this::vote));
    }

    private void lead(Attestation.Request request, Responder<Ticket> responder) {
        long cell = request.cell();
        Pledge pledge = replicas.quarantine().callOrNull(cell, () -> permissions.pledgeIfVoted(cell));
        CellState state = pledge == null ? null : replicas.state(cell);
        Ticket live = liveTicket(cell);
        if (pledge == null || state == null) {
            responder.unable(AGAIN_MS);
        } else if (live != null
                && live.slot() == pledge.slot()
                && !pledge.promised().outranks(live.ballot())) {
            responder.answer(live);
        } else if (hasStoodStill(cell, pledge)) {
            responder.answer(issue(state, pledge));
        } else {
            responder.unable(AGAIN_MS);
        }
    }

    /** Tickets share a round, so a writer's next one outranks all that a carrier has hoarded. */
    private Ticket issue(CellState state, Pledge pledge) {
        long cell = state.cell();
        Ballot ballot = pledge.promised().justAbove(state.membership().nodes().indexOf(replicas.node()), random);
        var ticket = new Ticket(cell, pledge.slot(), ballot, seal(head(cell, pledge.slot(), ballot)));
        Issued last = lastInSlotOf(ticket);
        long lifeNs = last == null ? ReplyLife.FIRST_NS : last.nextLifeNs();
        keep(tickets, cell, new Issued(ticket, scheduler.nowNs(), lifeNs, lifeNs));
        return ticket;
    }

    private void lengthenNextLife(Ticket late) {
        Issued last = lastInSlotOf(late);
        if (last != null && last.ticket().equals(late) && last.nextLifeNs() == last.lifeNs()) {
            long neededNs = scheduler.nowNs() - last.atNs();
            tickets.put(late.cell(), new Issued(last.ticket(), last.atNs(), last.lifeNs(), ReplyLife.after(neededNs)));
        }
    }

    private @Nullable Issued lastInSlotOf(Ticket ticket) {
        Issued last = tickets.get(ticket.cell());
        return last != null && last.ticket().slot() == ticket.slot() ? last : null;
    }

    private boolean hasStoodStill(long cell, Pledge pledge) {
        Sighting seen = sightings.get(cell);
        if (seen == null || seen.slot() != pledge.slot() || !seen.promised().equals(pledge.promised())) {
            keep(sightings, cell, new Sighting(pledge.slot(), pledge.promised(), scheduler.nowNs()));
            return false;
        }
        return scheduler.nowNs() - seen.sinceNs() >= (pledge.promised().isUrgent() ? STILL_IF_URGENT_NS : STILL_NS);
    }

    private void promise(Ticket ticket, Responder<Promise> responder) {
        CellState state = stateBefore(ticket);
        if (state == null || !isSealed(head(ticket), ticket.seal())) {
            return;
        }
        var prepare = new Prepare(ticket.cell(), state.slot(), ticket.ballot(), Action.ANY_EPOCH, null, null);
        Answer answer = acceptor.prepare(prepare, false);
        AcceptorState all = answer.fields().withoutBoots();
        if (all.seat() == null || !all.promised().equals(ticket.ballot())) {
            return;
        }
        Vote highest = all.highestKnown();
        Batch value = highest == null ? Batch.EMPTY : highest.value();
        var shown = new AcceptorState(
                all.slot(),
                null,
                all.seat(),
                all.suspect(),
                all.promised(),
                withoutValue(all.vote()),
                all.unwitnessed(),
                withoutValue(all.hearsay()),
                false,
                all.boots());
        Bytes hash = hashOf(value);
        var word = new Word(shown, hash, seal(body(ticket, shown, hash)));
        whenShowable(answer, () -> responder.answer(new Promise(word, value)));
    }

    /** The acceptor casts one vote in a ballot, so the carrier cannot give it a second value with other promises. */
    private void vote(Choice choice, Responder<Nothing> responder) {
        Ticket ticket = choice.ticket();
        CellState state = stateBefore(ticket);
        boolean proven = state != null
                && choice.words().size() <= state.membership().seats().size()
                && choice.words().stream()
                        .allMatch(word -> isSealed(body(ticket, word.shown(), word.valueHash()), word.seal()))
                && Tally.of(state, choice.words()).promised(ticket.ballot())
                && Word.highest(choice.words()).valueHash().equals(hashOf(choice.value()));
        if (proven && !ticket.equals(liveTicket(ticket.cell()))) {
            lengthenNextLife(ticket);
        } else if (state != null && proven) {
            var vote = new Vote(ticket.ballot(), choice.value());
            Answer answer = acceptor.accept(new Accept(ticket.cell(), ticket.slot(), vote, null), false);
            // Two carriers may share a ticket, and the second must not go on with a value that lost.
            if (vote.equals(replicas.pledge(state).vote())) {
                whenShowable(answer, () -> responder.answer(Nothing.NOTHING));
            }
        }
    }

    private void whenShowable(Answer answer, Runnable reply) {
        if (answer.when() == Answer.When.NOW) {
            reply.run();
        } else if (answer.when() == Answer.When.AFTER_SYNC) {
            acceptor.afterSync(reply);
        }
    }

    private @Nullable CellState stateBefore(Ticket ticket) {
        CellState state = replicas.state(ticket.cell());
        return state != null && state.slot() + 1 == ticket.slot() ? state : null;
    }

    private @Nullable Ticket liveTicket(long cell) {
        Issued issued = tickets.get(cell);
        return issued != null && scheduler.nowNs() - issued.atNs() < issued.lifeNs() ? issued.ticket() : null;
    }

    private static <V> void keep(Map<Long, V> byCell, long cell, V value) {
        byCell.remove(cell);
        byCell.put(cell, value);
        if (byCell.size() > MAX_CELLS) {
            byCell.remove(byCell.keySet().iterator().next());
        }
    }

    private static @Nullable Vote withoutValue(@Nullable Vote vote) {
        return vote == null ? null : new Vote(vote.ballot(), Batch.EMPTY);
    }

    private static WireWriter head(Ticket ticket) {
        return head(ticket.cell(), ticket.slot(), ticket.ballot());
    }

    private static WireWriter head(long cell, long slot, Ballot ballot) {
        return LedRound.sealed().int64(cell).varint(slot).value(ballot);
    }

    private static WireWriter body(Ticket ticket, AcceptorState shown, Bytes valueHash) {
        return head(ticket).bytes(valueHash).value(shown);
    }

    private Bytes seal(WireWriter content) {
        return signer.sign(content.toArray());
    }

    private boolean isSealed(WireWriter content, Bytes seal) {
        return signer.verifies(content.toArray(), seal);
    }

    private static Bytes hashOf(Batch value) {
        try {
            return Bytes.wrap(MessageDigest.getInstance("SHA-256").digest(value.encode()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
