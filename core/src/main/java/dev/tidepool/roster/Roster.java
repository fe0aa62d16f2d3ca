package dev.tidepool.roster;

import dev.tidepool.cell.Location;
import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Gossip;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.gossip.Peers;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's own copy of the roster: stored, gossiped, and kept truthful about the node itself. */
public final class Roster {
    /** Two processes under one name overwrite each other for ever, so each does it no more often than this. */
    private static final long ANNOUNCE_PAUSE_NS = Scheduler.SECOND / 2;

    /** Time for a stale copy to catch up, and for the news of a removal to be saved and passed on. */
    private static final long REFUSAL_DELAY_NS = 5 * Scheduler.SECOND;

    private static final int DISK_FAULT_HINT_MS = 1_000;

    private final NodeInfo self;
    private final Store store;
    private final Scheduler scheduler;
    private final RosterRows rows;
    private final Ledger ledger;
    private final RosterView view;
    private final Gossip gossip;
    private final ServerLookUp servers;
    private boolean announcementDue;
    private @Nullable String refusal;
    private Consumer<String> onRefusal = cause -> {};

    /** Loads the stored copy. The network must know the addresses of the seeds, which may include this node. */
    public Roster(NodeInfo self, List<Integer> seeds, Store store, Rpc rpc, Dispatcher dispatcher) {
        this.self = self;
        this.store = store;
        this.scheduler = rpc.scheduler();
        rows = new RosterRows(store, scheduler);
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
        var peers = new Members(
                self.id(), seeds.stream().filter(id -> id != self.id()).toList(), view);
        gossip = new Gossip(rpc, dispatcher, RosterMethods.TOPIC, ledger, peers);
        dispatcher.serve(RosterMethods.SAVE, this::save);
        Charter.serve(store, dispatcher);
        servers = new ServerLookUp(this, seeds, rpc, dispatcher);
        long describedAt = Kind.NODE.key(self.id());
        long incarnationAt = Kind.INCARNATION.key(self.id());
        long versionAt = Kind.SETTING.key(NodeVersion.SETTING_PREFIX + self.id());
        ledger.onChange(entry -> {
            if (entry.key() == describedAt || entry.key() == incarnationAt || entry.key() == versionAt) {
                announceLater();
            }
        });
    }

    /** Begins to gossip. The address book must follow {@link #view} before the loop next runs. */
    public void start() {
        gossip.start(rows.whole(), () -> {
            rows.markWhole();
            announce();
            view.tell(RosterListener::becameReady);
        });
        announce(); // Only now, since gossip passes on nothing before it knows that the copy is whole.
    }

    public NodeInfo self() {
        return self;
    }

    public RosterView view() {
        return view;
    }

    public ServerLookUp servers() {
        return servers;
    }

    public Gossip gossip() {
        return gossip;
    }

    /** Whether the copy is a full one, though perhaps stale. Nobody may place or repair from a partial one. */
    public boolean ready() {
        return rows.whole();
    }

    /** Why this node cannot enter itself into the roster, such as a clash of ids, or null. */
    public @Nullable String refusal() {
        return refusal;
    }

    /** Tells, a moment later, of this node's removal or of a {@link #refusal} that stands. Call it before the start. */
    public void onRefusal(Consumer<String> listener) {
        onRefusal = listener;
        view.followRemovals(node -> {
            if (node == self.id()) {
                scheduler.after(
                        REFUSAL_DELAY_NS,
                        () -> listener.accept("it was removed from the cluster, for good. Disable its service, and"
                                + " give any successor another name and an empty folder"));
            }
        });
    }

    /** Tells every node where a catalog shard is. A location older than the known one is ignored. */
    public void publishShard(int shard, Location location) {
        ledger.merge(List.of(RosterChange.shardEntry(shard, location)));
    }

    /** The caller must know that every node has this level. */
    public void raiseProtocol(int level) {
        if (level > view.protocol()) {
            ledger.merge(List.of(Protocol.entry(level)));
        }
    }

    /** Speaks for a node whose program cannot announce its version. One that can will overwrite this. */
    public void publishUnannounced(int node) {
        ledger.merge(List.of(versionEntry(node, NodeVersion.UNANNOUNCED)));
    }

    private Entry versionEntry(int node, NodeVersion version) {
        String name = NodeVersion.SETTING_PREFIX + node;
        return ledger.next(Kind.SETTING.key(name), Kind.encode(new Kind.Setting(name, version.toString())));
    }

    /** Waits for a full copy: only that shows a clash, and the version to beat after a wiped disk. */
    private void announce() {
        if (!ready()) {
            return;
        }
        var entries = new ArrayList<Entry>();
        if (!self.equals(view.node(self.id()))) {
            refusal = Conflicts.find(view, List.of(self), Map.of());
            if (refusal != null) {
                scheduler.after(REFUSAL_DELAY_NS, this::confirmRefusal);
                return;
            }
            entries.add(ledger.next(Kind.NODE.key(self.id()), Kind.encode(self)));
        }
        refusal = null;
        if (view.incarnation(self.id()) != store.incarnation()) {
            entries.add(
                    ledger.next(Kind.INCARNATION.key(self.id()), Kind.encode(out -> out.int32(store.incarnation()))));
        }
        if (!NodeVersion.OWN.equals(view.version(self.id()))) {
            entries.add(versionEntry(self.id(), NodeVersion.OWN));
        }
        ledger.merge(entries);
    }

    private void confirmRefusal() {
        String conflict = Conflicts.find(view, List.of(self), Map.of());
        if (conflict == null) {
            announce();
        } else if (refusal != null) {
            onRefusal.accept(conflict);
        }
    }

    private void announceLater() {
        if (!announcementDue) {
            announcementDue = true;
            scheduler.after(ANNOUNCE_PAUSE_NS, () -> {
                announcementDue = false;
                announce();
            });
        }
    }

    private void save(RosterMethods.Save page, Responder<RosterMethods.Saved> responder) {
        var newer = new ArrayList<Entry>();
        for (Entry entry : page.entries()) {
            Entry held = ledger.get(entry.key());
            if (held != null && held.beats(entry)) {
                newer.add(held);
            }
        }
        ledger.merge(page.entries());
        if (page.founds()) {
            gossip.becomeWhole();
        }
        if (rows.save()) {
            store.whenDurable(() -> responder.answer(new RosterMethods.Saved(newer)));
        } else {
            responder.busy(DISK_FAULT_HINT_MS);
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
    }
}
