package dev.tidepool.anchor;

import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.env.Claims;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Answer;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers the questions of lean rounds through the {@link Acceptor}. The leader's own node answers by the same code. */
final class Voter {
    private final Acceptor acceptor;
    private final Dispatcher dispatcher;
    private final Peers peers;
    private final WireWriter scratch = new WireWriter();
    private List<Unsynced> unsynced = new ArrayList<>();

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Unsynced(byte[] ack, Priority priority) {}

    Voter(Acceptor acceptor, Dispatcher dispatcher, Peers peers) {
        this.acceptor = acceptor;
        this.dispatcher = dispatcher;
        this.peers = peers;
    }

    /** Null if the member did nothing, and has nothing to show. */
    @Nullable
    Answer answer(Item.Ask ask) {
        for (int i = 0; i < ask.askers().size(); i++) {
            Claims claims = ask.askers().get(i).claims();
            if (claims != null && dispatcher.objectionTo(claims) != null) {
                return null;
            }
        }
        Answer answer;
        if (ask.vote() == null) {
            var read = new Prepare(ask.cell(), Long.MAX_VALUE, Ballot.NONE, 0, null, ask.carried());
            answer = acceptor.prepare(read, ask.forFailover());
        } else if (ask.forFailover() || !acceptor.isTooFarBehindForVotes()) {
            var accept = new Accept(ask.cell(), ask.slot(), ask.vote(), ask.carried()).withAskers(ask.askers());
            answer = acceptor.accept(accept, ask.forFailover());
        } else {
            return null;
        }
        return answer.when() == Answer.When.NOW || answer.when() == Answer.When.AFTER_SYNC ? answer : null;
    }

    /** The bundle's last question must be followed by {@link #endBundle}. */
    void serve(Item.Ask ask, Peer leader) {
        Answer answer = answer(ask);
        AcceptorState shown = answer == null ? null : answer.fields().withoutValues();
        byte[] ack = scratch.encode(new Item.Ack(ask.cell(), ask.round(), shown));
        Priority priority = ask.forFailover() ? Priority.FAILOVER : Priority.CLIENT;
        if (answer != null && answer.when() == Answer.When.AFTER_SYNC) {
            unsynced.add(new Unsynced(ack, priority));
        } else {
            peers.send(leader, ack, priority);
        }
    }

    void endBundle(Peer leader) {
        if (unsynced.isEmpty()) {
            return;
        }
        List<Unsynced> acks = unsynced;
        unsynced = new ArrayList<>();
        acceptor.afterSync(() -> {
            for (int i = 0; i < acks.size(); i++) {
                peers.send(leader, acks.get(i).ack, acks.get(i).priority);
            }
        });
    }
}
