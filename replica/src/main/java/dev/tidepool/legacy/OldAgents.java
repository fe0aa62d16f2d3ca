package dev.tidepool.legacy;

import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.driver.Driver;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.env.Signer;
import dev.tidepool.legacy.Permissions.Ruling;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.AcceptorService;
import dev.tidepool.member.Answer;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.Writable;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the acceptor to nodes and tools, and to callers with a credential as far as {@link Permissions} allows. */
public final class OldAgents {
    private final Replicas replicas;
    private final Acceptor acceptor;
    private final AcceptorService service;
    private final Endorsements endorsements;
    private final Attestations attestations;
    private final Permissions permissions;
    private final Surroundings surroundings;
    private final Rpc rpc;

    /**
     * What the node knows of the cluster.
     *
     * @param nowSeconds the time of day, or 0 if it is not known
     * @param areShutOut whether the protocol level has passed theirs
     */
    public record Surroundings(Signer signer, LongSupplier nowSeconds, BooleanSupplier areShutOut) {}

    private interface Rule<Q> {
        Ruling apply(Q request, Claims caller);
    }

    /** The acceptor must have been given these endorsements. */
    public OldAgents(
            Replicas replicas,
            Acceptor acceptor,
            Endorsements endorsements,
            Driver driver,
            Rpc rpc,
            Surroundings surroundings) {
        this.replicas = replicas;
        this.acceptor = acceptor;
        this.endorsements = endorsements;
        this.rpc = rpc;
        this.surroundings = surroundings;
        service = new AcceptorService(acceptor, replicas);
        attestations = new Attestations(replicas, acceptor, endorsements, surroundings.signer(), rpc);
        permissions = new Permissions(
                replicas, attestations, surroundings.nowSeconds(), new SlotFinisher(replicas, driver, rpc));
    }

    /** It takes the place of {@link Acceptor#serve}. */
    public void serve(Dispatcher dispatcher) {
        var rounds = new FerriedRounds(replicas, permissions, surroundings.signer(), rpc, dispatcher);
        service.attendTo(dispatcher);
        dispatcher.serveFirstPhases(Consensus.PREPARE.openTo(Role.READER), guarded(this::onPrepare));
        dispatcher.serveSequels(Consensus.ACCEPT.openTo(Role.READER), guarded(this::onAccept));
        dispatcher.serveSequels(Consensus.DECIDE.openTo(Role.READER), guarded(this::onDecision));
        dispatcher.serveBySubject(OldMethods.ATTEST, guarded(attestations::onAttest));
        dispatcher.serveSequels(OldMethods.RELAY, guarded(attestations::onRelay));
        dispatcher.serveBySubject(OldMethods.FINISH, guarded(rounds::onOffer));
        dispatcher.serveSequels(OldMethods.DELIVER, guarded(rounds::onParcel));
        dispatcher.serveSequels(
                OldMethods.CLAIM, guarded((question, caller) -> caller.answer(endorsements.claims.find(question))));
    }

    /** A dishonest caller can name any level in its requests, so the node's own level decides. */
    private <Q, R extends Writable> BiConsumer<Q, Responder<R>> guarded(BiConsumer<Q, Responder<R>> handler) {
        return replicas.unlessFaulty((request, caller) -> {
            if (caller.claims() != null && surroundings.areShutOut().getAsBoolean()) {
                caller.deny(Denial.FORBIDDEN);
            } else {
                handler.accept(request, caller);
            }
        });
    }

    private void onPrepare(Prepare prepare, Responder<AcceptorState> responder) {
        Claims caller = responder.claims();
        if (caller == null) {
            service.onPrepare(prepare, responder);
            return;
        }
        Ruling ruling = ruling(prepare.cell(), prepare, caller, permissions::on);
        if (ruling != Ruling.OBEY) {
            onlyRead(ruling, prepare.asRead(), responder);
        } else {
            reply(prepare.cell(), service.prepare(prepare, responder), false, responder);
        }
    }

    private void onAccept(Accept accept, Responder<AcceptorState> responder) {
        Claims caller = responder.claims();
        if (caller == null) {
            service.onAccept(accept, responder);
            return;
        }
        Ruling ruling = ruling(accept.cell(), accept, caller, permissions::on);
        if (ruling == Ruling.ENDORSE) {
            attestations.endorse(accept.cell(), accept.slot(), accept.vote(), isFailover(responder));
        }
        if (ruling == Ruling.OBEY) {
            reply(accept.cell(), service.accept(accept, responder), true, responder);
        } else if (ruling != Ruling.IGNORE) {
            onlyRead(ruling, new Prepare(accept.cell(), accept.slot() - 1, Ballot.NONE, 0, null, null), responder);
        }
    }

    private void onDecision(Decision decision, Responder<Nothing> responder) {
        Claims caller = responder.claims();
        Ruling ruling = caller == null ? Ruling.OBEY : ruling(decision.cell(), decision, caller, permissions::on);
        if (ruling == Ruling.OBEY) {
            acceptor.learn(decision);
        } else if (ruling == Ruling.HEARSAY) {
            attestations.share(decision.cell(), responder.priority());
        }
    }

    /** A quarantined cell says that it is, when it is read. */
    private <Q> Ruling ruling(long cell, Q request, Claims caller, Rule<Q> rule) {
        Supplier<Ruling> judge = () -> {
            ReplicaRow row = replicas.row(cell);
            // Its level has risen, though this node has yet to hear of that.
            boolean anchored = (row != null && row.isAnchored())
                    || (request instanceof Accept accept
                            && accept.vote().ballot().isAnchors());
            return anchored ? Ruling.FORBIDDEN : rule.apply(request, caller);
        };
        return replicas.quarantine().call(cell, judge, Ruling.READ);
    }

    private void onlyRead(Ruling ruling, Prepare read, Responder<AcceptorState> responder) {
        if (ruling == Ruling.FORBIDDEN) {
            responder.deny(Denial.FORBIDDEN);
            return;
        }
        if (ruling == Ruling.UNPROVEN) {
            responder.deny(Denial.UNPROVEN);
        } else if (ruling == Ruling.BEHIND) {
            responder.veto(Denial.UNPROVEN); // The caller then fetches the words, and relays them.
        }
        reply(read.cell(), acceptor.prepare(read, isFailover(responder)), ruling == Ruling.ENDORSE, responder);
    }

    private void reply(long cell, @Nullable Answer plain, boolean toAccept, Responder<AcceptorState> responder) {
        if (plain != null) {
            boolean signs = toAccept || plain.fields().highestKnown() != null;
            service.reply(
                    cell, withSignedState(signs ? withWord(cell, plain, isFailover(responder)) : plain), responder);
        }
    }

    private Answer withWord(long cell, Answer answer, boolean forFailover) {
        Attestations.Testimony own = answer.fields().seat() == null ? null : attestations.testify(cell, forFailover);
        if (own == null) {
            return answer;
        }
        Answer.When when = own.awaitsSync() ? Answer.When.AFTER_SYNC : answer.when();
        return new Answer(when, answer.fields().with(own.word().sealedBy(surroundings.signer())), answer.state());
    }

    /** The caller may have to show the state to members that are behind, or a move to seats that cannot prove it. */
    private Answer withSignedState(Answer answer) {
        if (!(answer.state() instanceof ReplicaRow whole)) {
            return answer;
        }
        Bytes signature = surroundings.signer().sign(Attestation.contentOf(whole));
        return new Answer(answer.when(), answer.fields().withStateSignature(signature), whole);
    }

    static boolean isFailover(Responder<?> responder) {
        return responder.priority() == Priority.FAILOVER;
    }
}
