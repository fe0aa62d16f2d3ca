package dev.tidepool.roster;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.BarWord;
import dev.tidepool.env.Signer;
import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.wire.Bytes;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The servers whose bars a node knows from words that a caller has brought, while it cannot compare rosters itself. See
 * journal/bugs/rebooted-members-defer-attaches.md.
 */
public final class RelayedBars {
    private static final int MAX_SERVERS = 4_096;

    private final Roster roster;
    private final RosterView view;
    private final Signer signer;
    private final RandomGenerator random;
    private final Set<String> known = new HashSet<>();
    /** The servers for which words have made up what the node's first check lacks. It speaks of those as if it had checked. */
    private final Set<String> checked = new HashSet<>();

    /** 0 until it is asked for. */
    private long challenge;

    public RelayedBars(Roster roster, Signer signer, RandomGenerator random, Dispatcher dispatcher) {
        this.roster = roster;
        this.view = roster.view();
        this.signer = signer;
        this.random = random;
        dispatcher.serve(BarWord.METHOD, this::answer);
        roster.barCheck().onNameTaken(this::forget);
    }

    public boolean knows(String server) {
        return known.contains(server);
    }

    /** The node may have missed another bar, so no word from before counts. */
    public void forget() {
        known.clear();
        checked.clear();
        challenge = 0;
    }

    private void answer(BarWord.Question question, Responder<BarWord> responder) {
        int self = roster.self().id();
        if (!roster.isKnown() || view.node(self) == null) {
            return;
        }
        if (challenge == 0) {
            challenge = random.nextLong() | 1;
        } else if (question.challenges().contains(challenge)) {
            take(question, responder.claims() == null);
        }
        List<Entry> own = question.servers().stream()
                .flatMap(server -> Stream.of(Kind.SETTING.key(RosterView.barSetting(server)), Kind.SERVER.key(server)))
                .map(view.ledger::get)
                .filter(Objects::nonNull)
                .toList();
        Bytes entries = Kind.encode(out -> out.list(own));
        boolean sure = hasCheckedFor(question.servers());
        responder.answer(
                new BarWord(self, challenge, sure, entries, signer.sign(question.signedBy(self, sure, entries))));
    }

    private void take(BarWord.Question question, boolean trusted) {
        int self = roster.self().id();
        var nodes = new HashSet<Integer>();
        var sources = new BarProof();
        sources.add(self, false);
        for (BarWord word : question.words()) {
            if (view.isMember(word.node())
                    && (trusted
                            || signer.verifies(
                                    question.signedBy(word.node(), word.hasChecked(), word.entries()),
                                    word.signature()))) {
                view.ledger.merge(word.entries().reader().whole(RosterMethods.TOPIC::readEntries));
                nodes.add(word.node());
                sources.add(word.node(), word.hasChecked());
            }
        }
        nodes.remove(self);
        if (!roster.barCheck().hasChecked() && roster.barCheck().isEndedBy(sources)) {
            addBounded(checked, question.servers());
        }
        sources.add(self, hasCheckedFor(question.servers()));
        // With no notice or newcomer, all members saved each bar. So a quorum has it, as it has the last failover.
        boolean quorumKnows =
                !roster.isBehind() && sources.size() >= Seat.MAJORITY + (roster.mayHaveForgotten() ? 1 : 0);
        if ((quorumKnows || sources.holdsAmong(view.nodeIds().size()))
                && (roster.hasAllSaved() || roster.freshness().areEnough(nodes))) {
            addBounded(known, question.servers());
        }
    }

    private boolean hasCheckedFor(List<String> servers) {
        return roster.barCheck().hasChecked() || (!servers.isEmpty() && checked.containsAll(servers));
    }

    private static void addBounded(Set<String> all, List<String> servers) {
        if (all.size() >= MAX_SERVERS) {
            all.clear();
        }
        all.addAll(servers);
    }
}
