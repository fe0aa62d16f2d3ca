package dev.tidepool.roster;

import dev.tidepool.cell.Location;
import dev.tidepool.env.RetryHints;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Gossip;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.gossip.Peers;
import dev.tidepool.gossip.Topic;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Trust;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's own copy of the roster: stored, gossiped, and kept truthful about the node itself. */
public final class Roster {

    private final NodeInfo self;
    private final Store store;
    private final List<Integer> seeds;
    private final RosterRows rows;
    private final Ledger ledger;
    private final RosterView view;
    private final Gossip gossip;
    private final Freshness freshness;
    private final ServerLookUp servers;
    private final OwnEntries own;
    private final Introduction introduction;
    private final BarCheck barCheck;

    /** Loads the stored copy. The network must know the addresses of the seeds, which may include this node. */
    public Roster(NodeInfo self, List<Integer> seeds, Store store, Trust trust, Rpc rpc, Dispatcher dispatcher) {
        this.self = self;
        this.store = store;
        this.seeds = seeds.stream().filter(id -> id != self.id()).toList();
        rows = new RosterRows(store, rpc.scheduler());
        ledger = rows.ledger;
        view = new RosterView(ledger);
        // The roster's own rows are saved late, so they may be behind the folder's level.
        raiseProtocol(StoredProtocol.read(store));
        StoredProtocol.raise(store, view.protocol());
        // The first listener, since the others may store new forms.
        view.listen(new RosterListener() {
            @Override
            public void protocolRaised() {
                StoredProtocol.raise(store, view.protocol());
            }
        });
        // A roster that an earlier release stored may have a removal with a version that can be beaten.
        view.followRemovals(node -> ledger.merge(List.of(RosterChange.removalEntry(node))));
        var peers = new Members(self.id(), this.seeds, view);
        gossip = new Gossip(rpc, dispatcher, RosterMethods.TOPIC, ledger, peers);
        freshness = new Freshness(self.id(), view);
        freshness.onCurrent(this::markIfCurrent);
        gossip.onLevel(freshness::levelWith);
        gossip.slowDownInLongBursts();
        gossip.hurryWith(freshness::awaits);
        barCheck = new BarCheck(self.id(), view, rows, rpc);
        dispatcher.serve(RosterMethods.SAVE, (page, responder) -> save(page, responder, RosterMethods.Saved::new));
        dispatcher.serve(
                Introduction.METHOD,
                (page, responder) ->
                        save(page, responder, newer -> new Introduction.Held(isKnown(), barCheck.hasChecked())));
        dispatcher.serve(RosterMethods.IS_KNOWN, (nothing, responder) -> {
            if (isKnown()) {
                responder.answer(new RosterMethods.Known(barCheck.hasChecked()));
            }
        });
        int startedAs = trust.incarnation();
        view.listen(new RosterListener() {
            @Override
            public void incarnationChanged(int node) {
                if (node == self.id() && view.incarnation(node) != startedAs && barCheck.hasChecked()) {
                    barCheck.nameWasTaken();
                }
            }
        });
        freshness.onCrossChecked(barCheck::gossipHasCaughtUp);
        introduction = new Introduction(self.id(), view, rpc, this::markKnown);
        Charter.serve(store, dispatcher);
        servers = new ServerLookUp(this, seeds, rpc, dispatcher);
        own = new OwnEntries(self, trust, rpc.scheduler(), view);
    }

    /** Begins to gossip. The address book must follow {@link #view} before the loop next runs. */
    public void start() {
        gossip.start(rows.whole(), () -> {
            // Listed before it ever ran: an operator's change has saved it on four nodes.
            rows.markWhole(view.node(self.id()) != null && view.incarnation(self.id()) == 0);
            announce();
            view.tell(RosterListener::becameReady);
        });
        if (rows.whole()) {
            announce(); // Only now, since gossip passes on nothing before it knows that the copy is whole.
        }
    }

    private void announce() {
        own.rosterIsWhole();
        if (!rows.known()) {
            introduction.start();
        }
    }

    private void markKnown() {
        rows.markKnown();
        markIfCurrent();
    }

    private void markIfCurrent() {
        if (rows.known() && freshness.isCurrent()) {
            rows.markCurrent();
        }
    }

    /** With the names that its rack and zone have now. */
    public NodeInfo self() {
        Site site = view.renamed(self.site());
        return site.equals(self.site()) ? self : self.in(site);
    }

    /** Without this node. */
    public List<Integer> seeds() {
        return seeds;
    }

    public OwnEntries own() {
        return own;
    }

    public RosterView view() {
        return view;
    }

    public ServerLookUp servers() {
        return servers;
    }

    public Freshness freshness() {
        return freshness;
    }

    /** Whether the copy has whatever all nodes have saved, such as a bar. After a reboot or a join only peers can show that. */
    public boolean hasAllSaved() {
        return rows.hasBeenCurrent();
    }

    /** Whether the node is past its {@link Introduction} and not removed, so that no bar passes over it. */
    boolean isKnown() {
        return rows.known() && view.role(self.id()) != NodeRole.REMOVED;
    }

    /** Whether an old or an empty disk may have cost the node something that it had saved. */
    public boolean mayHaveForgotten() {
        return !rows.known() || !rows.forgotNothing();
    }

    /** Whether a notice or a new seat awaits a {@link BarCheck}. */
    boolean isBehind() {
        return rows.behind();
    }

    /** Whether the node has each bar and revocation, but for those whose command counted it as missed. */
    public boolean hasChecked() {
        return rows.known() && barCheck.hasChecked();
    }

    public void followStandingVouch(boolean given) {
        rows.followStandingVouch(given);
    }

    public BarCheck barCheck() {
        return barCheck;
    }

    public Gossip gossip() {
        return gossip;
    }

    /** Whether the copy is a full one, though perhaps stale. */
    public boolean whole() {
        return rows.whole();
    }

    /** Whether the copy is whole, and of a level that this program runs. Nobody may place or repair from any other. */
    public boolean ready() {
        return whole() && view.protocol() >= Protocol.OLDEST;
    }

    /** Why this node cannot enter itself into the roster, such as a clash of ids, or null. */
    public @Nullable String refusal() {
        return own.conflict();
    }

    /** Tells every node where a catalog shard is. A location older than the known one is ignored. */
    public void publishShard(int shard, Location location) {
        ledger.merge(List.of(RosterChange.shardEntry(shard, location)));
    }

    /** Tells every node how far this one trusts its seats, if that is news. */
    public void publishStandings(Standings standings) {
        String name = Standings.setting(self().id());
        Standings before = view.standings(self.id());
        if (!standings.equals(before)) {
            Entry said = view.nextSetting(name, standings.text());
            ledger.merge(List.of(said));
            Entry incarnation = ledger.get(Kind.INCARNATION.key(self.id()));
            // Disks are wiped one at a time, and the refill asks every node anyway.
            if ((standings.refilling() || before.refilling()) && incarnation != null) {
                gossip.tellAll(List.of(incarnation, said));
            }
        }
    }

    /** The caller must know that every node has this level. */
    public void raiseProtocol(int level) {
        if (level > view.protocol()) {
            ledger.merge(List.of(Protocol.entry(level)));
        }
    }

    /** The reply then speaks of a disk that has the entries. */
    public <R extends Writable> void answerOnceSaved(List<Entry> entries, Responder<R> responder, R reply) {
        save(new RosterMethods.Save(false, entries), responder, newer -> reply);
    }

    /** They count at once, and are saved later. */
    public void take(List<Entry> entries) {
        ledger.merge(entries);
    }

    <R extends Writable> void save(RosterMethods.Save page, Responder<R> responder, Function<List<Entry>, R> reply) {
        var newer = new ArrayList<Entry>();
        for (Entry entry : page.entries()) {
            Entry held = ledger.get(entry.key());
            // A removal that has become final since its first try is still the caller's, and cannot be outbid.
            if (held != null
                    && held.beats(entry)
                    && !(held.version() == Entry.MAX_VERSION && held.value().equals(entry.value()))) {
                newer.add(held);
            }
        }
        ledger.merge(page.entries());
        if (page.founds()) {
            gossip.becomeWhole();
        }
        if (rows.save()) {
            store.whenDurable(() -> responder.answer(reply.apply(newer)));
        } else {
            responder.busy(RetryHints.DISK_FAULT_MS);
        }
    }

    private record Members(int self, List<Integer> seeds, RosterView view) implements Peers {
        @Override
        public List<Integer> all() {
            return view.nodeIds();
        }

        @Override
        public List<Entry> introduce(int node) {
            Entry entry = view.ledger.get(Kind.NODE.key(node));
            return entry == null ? List.of() : List.of(entry);
        }

        /** The renamings, in their order, as far as they fit a page. */
        @Override
        public List<Entry> forClients() {
            var entries = new ArrayList<Entry>();
            int bytes = 0;
            for (String name : view.renamings.keySet()) {
                Entry entry = view.ledger.get(Kind.SETTING.key(name));
                if (entry == null || bytes + entry.sizeBytes() > Topic.PAGE_BYTES) {
                    break;
                }
                bytes += entry.sizeBytes();
                entries.add(entry);
            }
            return entries;
        }
    }
}
