package dev.tidepool.roster;

import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Pull;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that no bar can pass over a node that entered itself into the roster. Four known nodes save its entry, and it
 * then pulls from each. Whichever three disks are lost, one of them names it to a bar, or has given it that bar. See
 * journal/bugs/unheard-node-defeats-bar.md.
 */
final class Introduction {
    /** Answered once the entries are synced. */
    static final Method<RosterMethods.Save, Held> METHOD = new Method<>(
            MethodCode.ROSTER_INTRODUCE, RosterMethods.SAVE.request(), in -> new Held(in.bool(), in.bool()));

    private static final int ASKED_AT_ONCE = 2 * Upload.COPIES;

    private final int self;
    private final RosterView view;
    private final Rpc rpc;
    private final Pull pull;
    private final Runnable done;
    private final Set<Integer> holders = new HashSet<>();
    private final BarProof knownHolders = new BarProof();
    private final RetryPauses pauses = new RetryPauses(RetryPauses.FIRST_NS, RetryPauses.LONGEST_NS);
    private boolean ended;

    /** @param known whether the node that saved the entry is past its own introduction */
    record Held(boolean known, boolean hasChecked) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.bool(known).bool(hasChecked);
        }
    }

    Introduction(int self, RosterView view, Rpc rpc, Runnable done) {
        this.self = self;
        this.view = view;
        this.rpc = rpc;
        this.pull = new Pull(rpc, RosterMethods.TOPIC, view.ledger, Kind.GROUPS, Priority.BACKGROUND);
        this.done = done;
    }

    void start() {
        if (ended) {
            return;
        }
        var others = new ArrayList<>(view.nodeIds());
        others.removeIf(node -> node == self || !knownHolders.gainsBy(node, true));
        var asked = new ArrayList<Integer>();
        while (view.node(self) != null && asked.size() < ASKED_AT_ONCE && !others.isEmpty()) {
            asked.add(others.remove(rpc.random().nextInt(others.size())));
        }
        BoundedWork.over(asked, ASKED_AT_ONCE, this::ask, () -> rpc.scheduler().after(pauses.nextNs(), this::start));
    }

    private void ask(int node, Runnable next) {
        Entry own = Objects.requireNonNull(view.ledger.get(Kind.NODE.key(self)));
        var save = new RosterMethods.Save(false, List.of(own));
        rpc.ask(
                List.of(node),
                METHOD,
                Priority.BACKGROUND,
                save,
                Timeouts.SHORT_NS,
                held -> pullFrom(node, held, next));
    }

    private void pullFrom(int node, @Nullable Held held, Runnable next) {
        if (held == null || ended) {
            next.run();
            return;
        }
        pull.from(node, false, result -> {
            if (result == Pull.Result.LEVEL) {
                holders.add(node);
                if (held.known()) {
                    knownHolders.add(node, held.hasChecked());
                }
                endIfKnown();
            }
            next.run();
        });
    }

    /** After most disks are lost, fewer than four nodes may be known. It is then enough that all have the entry. */
    private void endIfKnown() {
        boolean allHold = view.nodeIds().stream().allMatch(node -> node == self || holders.contains(node));
        if (!ended && (knownHolders.holdsAmong(view.nodeIds().size()) || allHold)) {
            ended = true;
            done.run();
        }
    }
}
