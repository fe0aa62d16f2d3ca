package dev.tidepool.feed;

import dev.tidepool.env.Deadline;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.RequestWindow;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One pass over all nodes, which asks each for its notes until it has no more, the taker has enough, or the time is up. */
final class NotePull {

    /** Their answers fit a socket's buffer together. */
    private static final int NODES_AT_ONCE = 32;

    private final Rpc rpc;
    private final Set<Integer> silent;
    private final Taker taker;
    private final RequestWindow window;
    private final Deadline<Boolean> end;
    private final Set<Integer> awaited = new HashSet<>();
    private boolean ended;
    private int pages;

    /** Returns whether it has room for more. */
    interface Taker {
        boolean take(int node, NoteQuery.Page page);
    }

    /**
     * @param silent it does not wait for these nodes, and keeps the set up to date, even after its end
     * @param done hears the nodes that may have more notes, the silent ones among them
     */
    NotePull(Rpc rpc, Set<Integer> silent, long timeoutNs, Taker taker, Consumer<Set<Integer>> done) {
        this.rpc = rpc;
        this.silent = silent;
        this.taker = taker;
        window = new RequestWindow(rpc.scheduler(), NODES_AT_ONCE);
        end = new Deadline<>(rpc.scheduler(), timeoutNs, false, whole -> {
            ended = true;
            done.accept(awaited);
        });
    }

    /** It begins at any node, so that a taker that is always full starves none. */
    void start(List<NodeInfo> nodes, IntFunction<NoteQuery> firstQuery) {
        int offset = rpc.random().nextInt(Math.max(1, nodes.size()));
        for (int i = 0; i < nodes.size(); i++) {
            int node = nodes.get((offset + i) % nodes.size()).id();
            awaited.add(node);
            if (silent.contains(node)) {
                probe(node, firstQuery.apply(node));
            } else {
                ask(node, firstQuery.apply(node));
            }
        }
        rpc.scheduler().after(Pauses.ASK_AGAIN_NS, this::endIfOnlySilentAreLeft);
    }

    /** From now on it waits for no node once all others have been quiet for a moment. */
    void hurry() {
        int before = pages;
        rpc.scheduler().after(Timeouts.PROMPT_NS, () -> {
            if (pages == before) {
                end.accept(false);
            } else if (!ended) {
                hurry();
            }
        });
    }

    private void probe(int node, NoteQuery query) {
        var none = new NoteQuery(query.from(), 0, "", 0, 0);
        rpc.askSparingly(node, NoteQuery.METHOD, Priority.CLIENT, none, Timeouts.SHORT_NS, Timeouts.SHORT_NS, page -> {
            if (page != null) {
                silent.remove(node);
                ask(node, query);
            }
        });
    }

    private void ask(int node, NoteQuery query) {
        window.add(false, Pauses.POLL_NS, leave -> {
            if (!ended) {
                rpc.askSparingly(
                        node, NoteQuery.METHOD, Priority.CLIENT, query, Timeouts.PROMPT_NS, Timeouts.USUAL_NS, page -> {
                            leave.run();
                            heard(node, query, page);
                        });
            }
        });
    }

    private void heard(int node, NoteQuery query, NoteQuery.@Nullable Page page) {
        pages++;
        if (page == null) {
            silent.add(node);
        } else if (ended) {
            return;
        } else if (!taker.take(node, page)) {
            end.accept(false);
        } else if (!page.more() || query.most() == 0) {
            awaited.remove(node);
        } else if (page.next().equals(query.from())) {
            rpc.scheduler().after(Pauses.POLL_NS, () -> ask(node, query));
        } else {
            ask(node, query.startingAt(page.next()));
        }
        endIfOnlySilentAreLeft();
    }

    private void endIfOnlySilentAreLeft() {
        if (awaited.size() <= silent.size() && silent.containsAll(awaited)) {
            end.accept(true);
        }
    }
}
