package dev.tidepool.refill;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.store.Store;
import dev.tidepool.testing.SimScheduler;
import dev.tidepool.testing.SimStorage;
import dev.tidepool.wire.WireReader;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** One process of a node, which a test calls directly. Two of them may run under one node's name. */
final class Member {
    final int node;
    final Store store;
    final Replicas replicas;
    final Seating seating;
    private final Acceptor acceptor;
    private final SimStorage storage;
    private final SimScheduler clock = new SimScheduler();

    /** On an empty disk. */
    Member(int node, RandomGenerator random) {
        this(node, new SimStorage(1, node, random));
    }

    private Member(int node, SimStorage storage) {
        this.node = node;
        this.storage = storage;
        store = storage.open(clock);
        replicas = new Replicas(node, store);
        acceptor = new Acceptor(store, replicas);
        seating = new Seating(store, replicas);
    }

    /** The next process on its disk. With no witnesses, that is a suspect. */
    Member rebooted() {
        store.whenDurable(() -> {});
        clock.runFor(Scheduler.SECOND);
        storage.losePower();
        return new Member(node, storage);
    }

    Seat offer(CellState state) {
        return Objects.requireNonNull(seating.offer(state, false));
    }

    AcceptorState read(CellState state) {
        return promise(state, Ballot.NONE);
    }

    AcceptorState promise(CellState state, Ballot ballot) {
        var prepare =
                new Prepare(state.cell(), state.slot(), ballot, state.record().epoch(), null, null);
        return acceptor.prepare(prepare, false).decode();
    }

    AcceptorState vote(CellState state, Vote vote) {
        return acceptor.accept(new Accept(state.cell(), state.slot() + 1, vote, null), false)
                .decode();
    }

    /** Has the partners list this node's lost seat, in their only cell. */
    Vacancy survey(CellState state, List<Member> partners) {
        var vacancy = new Vacancy(state.cell(), state.generation(), node, store.incarnation());
        var survey = new Survey(node, store.incarnation(), 0, 0, false);
        for (Member partner : partners) {
            survey.answer(partner.replicas).cells().forEach(listed -> vacancy.listedBy(partner.node, listed));
        }
        return vacancy;
    }

    /** Returns whether the partners' answers gave it the seat. */
    boolean claim(Vacancy vacancy, Member... partners) {
        for (Member partner : partners) {
            var claim = new Claim(List.of(vacancy.claimFor(partner.node)));
            byte[] reply = claim.answer(partner.replicas, partner.acceptor).encode();
            Claim.Answers answers = new WireReader(reply).whole(Claim.Answers::read);
            CellState state = vacancy.answeredBy(partner.node, answers.each().get(0));
            if (state != null) {
                return vacancy.isTrial()
                        ? claim(vacancy.inEarnest(), partners)
                        : seating.refill(state, vacancy.fill(), vacancy.answers());
            }
        }
        return false;
    }

    boolean refill(CellState state, Member... partners) {
        return claim(survey(state, List.of(partners)), partners);
    }
}
