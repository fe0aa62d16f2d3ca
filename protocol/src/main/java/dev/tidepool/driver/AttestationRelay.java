package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.env.Pauses;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** For one phase under a credential: fetches the members' signed words, and takes them to those that doubt the caller. */
final class AttestationRelay implements Rpc.Listener<Attestation> {

    private final Rpc rpc;
    private final Route route;
    private final Rpc.Exchange<Attestation, Nothing> relays;
    private final Rpc.Exchange<Attestation.Request, Attestation> exchange;
    private final Set<Integer> doubters = new LinkedHashSet<>();

    /** Members that agree say the same. */
    private final Set<Attestation> words = new LinkedHashSet<>();

    private final Set<Integer> asked = new HashSet<>();

    private long nextFetchNs;
    private @Nullable Attestation newest;
    private long newestSlot = -1;

    AttestationRelay(Rpc rpc, Route route, Priority priority, IntConsumer askAgain) {
        this.rpc = rpc;
        this.route = route;
        this.relays = rpc.open(Consensus.RELAY, priority, (node, taken) -> askAgain.accept(node));
        this.exchange = rpc.open(Consensus.ATTEST, priority, this);
        this.nextFetchNs = rpc.scheduler().nowNs();
    }

    void doubtedBy(int node) {
        long nowNs = rpc.scheduler().nowNs();
        if (nowNs - nextFetchNs >= 0) {
            // A member that still doubts after hearing all has no more to learn until the cell has moved on.
            nextFetchNs = nowNs + Pauses.ASK_AGAIN_NS;
            doubters.clear();
            words.clear();
            asked.clear();
            ask(route.location().nodes());
        } else {
            // It may have endorsed the request since its word was fetched. Only a new word is relayed, so this ends.
            exchange.send(List.of(node), new Attestation.Request(route.cell()));
        }
        if (doubters.add(node)) {
            words.forEach(word -> relay(word, node));
        }
    }

    @Override
    public void answered(int node, Attestation word) {
        CellState state = CellState.read(word.content().reader());
        if (state.slot() > newestSlot) {
            newest = word;
            newestSlot = state.slot();
        }
        if (state.slot() == newestSlot && words.add(word)) {
            doubters.forEach(doubter -> relay(word, doubter));
        }
        // A newcomer that has yet to learn of its move attests the state before it, whose members can attest the move.
        ask(state.membership().nodes());
    }

    boolean hasStateAfter(long slot) {
        return newestSlot > slot;
    }

    /** A large state is easily lost, so one that was fetched is kept, and goes in place of a carried one. */
    void repeatTo(int node, long itsSlot) {
        if (newest != null && hasStateAfter(itsSlot)) {
            relay(newest, node);
            return;
        }
        doubtedBy(node);
        showSignedState(node);
    }

    void showSignedState(int node) {
        Attestation kept = route.signedState();
        if (kept != null) {
            relay(kept, node);
        }
    }

    private void ask(List<Integer> nodes) {
        List<Integer> others =
                nodes.stream().filter(node -> !asked.contains(node)).toList();
        if (!others.isEmpty()) {
            asked.addAll(others);
            exchange.send(others, new Attestation.Request(route.cell()));
        }
    }

    private void relay(Attestation word, int doubter) {
        relays.send(List.of(doubter), word);
    }

    void close() {
        exchange.close();
        relays.close();
    }
}
