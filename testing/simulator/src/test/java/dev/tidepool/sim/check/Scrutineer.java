package dev.tidepool.sim.check;

import dev.tidepool.anchor.Bundles;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.legacy.OldMethods;
import dev.tidepool.legacy.Word;
import dev.tidepool.repair.batch.Step;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.sim.check.Poll.Worth;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import dev.tidepool.watch.NoticedVote;
import dev.tidepool.wire.WireReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts the votes that members send. Those that win a {@link Poll} decide the slot, whether or not anyone hears them.
 */
final class Scrutineer implements Consumer<Wires.Packet> {
    private final World world;
    private final Standings standings;
    private final Function<Wires.Packet, List<Step>> stepsIn;
    private final Consumer<Decision> decided;
    private final Map<Long, Long> cellByExchange = new HashMap<>();
    private final Map<Long, List<Step>> stepsByExchange = new HashMap<>();
    private final Map<Election, Batch> proposed = new HashMap<>();
    private final Map<Election, Poll> polls = new HashMap<>();
    private final Set<Long> subscriptions = new HashSet<>();
    private final Set<Long> attestations = new HashSet<>();

    /** By cell and slot. */
    private final Map<List<Long>, Set<OwnVote>> ownVotes = new HashMap<>();

    /** Of the ballots that were sent in batches. */
    private final Map<Election, Integer> drivers = new HashMap<>();

    private record Election(long cell, long slot, Ballot ballot) {
        static Election of(Accept accept) {
            return new Election(accept.cell(), accept.slot(), accept.vote().ballot());
        }
    }

    private record OwnVote(Election election, int proposer, Worth worth) {}

    /** A notice does not say how far its seat can be trusted, so the judge looks at the member. */
    interface Standings {
        Standing of(int node, long cell);

        /** Null unless the member's present lives are those that the notice stands for. */
        default Poll.@Nullable Lives livesIn(int node, NoticedVote vote) {
            return null;
        }
    }

    Scrutineer(
            World world, Standings standings, Function<Wires.Packet, List<Step>> stepsIn, Consumer<Decision> decided) {
        this.stepsIn = stepsIn;
        this.standings = standings;
        this.world = world;
        this.decided = decided;
    }

    @Override
    public void accept(Wires.Packet packet) {
        if (packet.asks(Consensus.PREPARE)) {
            cellByExchange.put(packet.exchange(), packet.requestBody().int64());
        } else if (packet.asks(Consensus.ACCEPT)) {
            Accept accept = Accept.read(packet.requestBody());
            cellByExchange.put(packet.exchange(), accept.cell());
            note(accept);
        } else if (packet.asks(Bundles.METHOD)) {
            for (Accept accept : Bundles.acceptsIn(packet)) {
                noteOwn(packet.from(), accept, worthOf(packet.from(), accept.cell()));
            }
            Bundles.answersIn(packet).forEach(answer -> count(packet.from(), answer.cell(), answer.state()));
        } else if (packet.asksForSteps()) {
            List<Step> steps = stepsIn.apply(packet);
            stepsByExchange.put(packet.exchange(), steps);
            for (Step step : steps) {
                if (step instanceof Step.AskVote ask) {
                    noteBatched(packet.from(), ask.accept());
                }
            }
        } else if (packet.asks(OldMethods.RELAY) && world.wires.credentialOf(packet.from()) == null) {
            Word word = Word.in(OldMethods.RELAY.request().apply(packet.requestBody()));
            count(packet.from(), word.cell(), word.reply());
        } else if (packet.asks(OldMethods.ATTEST)) {
            attestations.add(packet.exchange());
        } else if (!packet.isRequest() && attestations.contains(packet.exchange())) {
            // One with no signature of its own holds only an endorsement.
            packet.answerBody()
                    .map(OldMethods.ATTEST.reply())
                    .filter(attested -> attested.signature().size() > 0)
                    .ifPresent(attested ->
                            countWord(packet.from(), attested.content().reader()));
        } else if (NoticedVote.subscribes(packet)) {
            subscriptions.add(packet.exchange());
        } else if (!packet.isRequest() && subscriptions.contains(packet.exchange())) {
            NoticedVote.allIn(packet).forEach(vote -> noticed(packet.from(), vote));
        } else if (!packet.isRequest() && cellByExchange.containsKey(packet.exchange())) {
            long cell = cellByExchange.get(packet.exchange());
            packet.answerBody().map(AcceptorState::read).ifPresent(status -> count(packet.from(), cell, status));
        } else if (!packet.isRequest() && stepsByExchange.containsKey(packet.exchange())) {
            List<Step> steps = stepsByExchange.get(packet.exchange());
            packet.answerBody().map(StepBatch.Answers::read).ifPresent(reply -> count(packet.from(), steps, reply));
        }
    }

    /** Repair's driver sends itself no batch. Its vote for a swap shows in its row, and any other is taken as an anchor's is. */
    private void noteBatched(int sender, Accept accept) {
        note(accept);
        boolean isDriver = drivers.putIfAbsent(Election.of(accept), sender) == null; // A later sender may only relay.
        if (isDriver
                && accept.vote().value().commands().stream()
                        .noneMatch(each -> each.action() instanceof Action.Reseat)) {
            noteOwn(sender, accept, worthOf(sender, accept.cell()));
        }
    }

    void held(int node, Accept accept, Standing standing) {
        if (Objects.equals(drivers.get(Election.of(accept)), node)) {
            noteOwn(node, accept, worthOf(standing));
        }
    }

    private void noteOwn(int proposer, Accept accept, Worth worth) {
        note(accept);
        ownVotes.computeIfAbsent(List.of(accept.cell(), accept.slot()), first -> new LinkedHashSet<>())
                .add(new OwnVote(Election.of(accept), proposer, worth));
    }

    /**
     * A proposer's own vote may be in no message, and counts only once it is synced. So it is counted when somebody acts on its
     * value. If that was too early, a power cut gives the slot a second value.
     */
    void countOwnVotes(long cell, long slot, Predicate<Batch> isActedOn) {
        for (OwnVote own : ownVotes.getOrDefault(List.of(cell, slot), Set.of())) {
            if (isActedOn.test(proposed.get(own.election))) {
                world.reach("slot: decided by its anchor");
                count(own.election, new Poll.Cast(own.proposer, own.worth, null));
            }
        }
    }

    void noticed(int voter, NoticedVote vote) {
        count(
                new Election(vote.cell(), vote.slot(), vote.ballot()),
                new Poll.Cast(voter, worthOf(voter, vote.cell()), standings.livesIn(voter, vote)));
    }

    private Worth worthOf(int voter, long cell) {
        return worthOf(standings.of(voter, cell));
    }

    private static Worth worthOf(Standing standing) {
        return standing == Standing.UNWITNESSED
                ? Worth.UNWITNESSED
                : standing.isProven() ? Worth.PROVEN : Worth.SUSPECT;
    }

    private void countWord(int voter, WireReader attested) {
        CellState state = CellState.read(attested);
        Vote known = attested.optional(Vote::read);
        if (known != null) {
            note(new Accept(state.cell(), state.slot() + 1, known, null));
        }
        if (attested.hasMore()) {
            count(voter, state.cell(), Word.read(attested).reply());
        }
    }

    private void note(Accept accept) {
        Batch value = accept.vote().value();
        Batch earlier = proposed.put(Election.of(accept), value);
        Violation.unless(earlier == null || earlier.equals(value), "one ballot has two values: %s", accept);
    }

    private void count(int voter, List<Step> steps, StepBatch.Answers reply) {
        for (int i = 0; i < reply.answers().size(); i++) {
            AcceptorState status = reply.answers().get(i).status();
            if (status != null && steps.get(i) instanceof Step.AskPromise ask) {
                count(voter, ask.prepare().cell(), status);
            } else if (status != null && steps.get(i) instanceof Step.AskVote ask) {
                count(voter, ask.accept().cell(), status);
            }
        }
    }

    private void count(int voter, long cell, AcceptorState status) {
        if (status.vote() == null) {
            return;
        }
        // Members that decide a slot again among themselves send no request. The reply to one leaves the value out.
        if (!status.vote().value().equals(Batch.EMPTY)) {
            note(new Accept(cell, status.slot() + 1, status.vote(), null));
        }
        var election = new Election(cell, status.slot() + 1, status.vote().ballot());
        Worth worth = status.unwitnessed() ? Worth.UNWITNESSED : status.suspect() ? Worth.SUSPECT : Worth.PROVEN;
        count(election, new Poll.Cast(voter, worth, new Poll.Lives(status.seat(), status.boots())));
    }

    private void count(Election election, Poll.Cast cast) {
        if (polls.computeIfAbsent(election, first -> new Poll()).isWonBy(cast)) {
            Batch value = election.ballot().equals(Ballot.TAKEOVER) ? Batch.TAKEOVER : proposed.get(election);
            Violation.unless(value != null, "a quorum voted for a value that nobody was shown: %s", election);
            decided.accept(new Decision(election.cell(), election.slot(), value));
        }
    }
}
