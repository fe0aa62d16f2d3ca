package dev.tidepool.roster;

import dev.tidepool.env.Alarm;
import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.store.Trust;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the roster truthful about this node: its labels, address, incarnation and version. Writing those takes the name from
 * whoever had it, whose seats repair then replaces. So a process first makes sure that no other answers to the name.
 */
public final class OwnEntries {
    /** Lets the entry that overwrote this node's reach the nodes that are then asked about it. */
    private static final long ANNOUNCE_PAUSE_NS = Scheduler.SECOND / 2;

    /** A node that was here first takes its name back this often without asking, so that its rival is the one to go. */
    private static final int UNASKED_COMEBACKS = 3;

    /** Time for the report of a twin to reach other nodes before the twin stops. */
    private static final long REPORT_NS = 300 * Scheduler.MS;

    /** Time for a stale copy to catch up, and for the news of a removal to be saved and passed on. */
    private static final long REFUSAL_DELAY_NS = 5 * Scheduler.SECOND;

    private static final long NOTICE_NS = 3_600 * Scheduler.SECOND;

    private final NodeInfo self;
    private final Trust trust;
    private final Scheduler scheduler;
    private final RosterView view;
    private final Ledger ledger;
    private final String twinSetting;
    private NameGuard guard = taken -> taken.accept(false);
    private Consumer<String> onRefusal = cause -> {};
    private Consumer<String> onTwin = address -> {};
    private IntConsumer onSuccession = earlier -> {};
    private @Nullable Holder displaced;
    private @Nullable String conflict;
    private @Nullable String twin;
    private @Nullable String api;
    private @Nullable String relabelling;
    private long twinAtNs;
    private long relabelledAtNs;
    private int comebacks;
    private boolean whole;
    private boolean reachedByName;
    private boolean checking;
    private final Alarm nextAnnouncement = new Alarm(this::announce);

    private record Holder(String address, int incarnation) {}

    OwnEntries(NodeInfo self, Trust trust, Scheduler scheduler, RosterView view) {
        this.self = self;
        this.trust = trust;
        this.scheduler = scheduler;
        this.view = view;
        ledger = view.ledger;
        twinSetting = "twin." + self.id();
        long describedAt = Kind.NODE.key(self.id());
        long incarnationAt = Kind.INCARNATION.key(self.id());
        long versionAt = Kind.SETTING.key(NodeVersion.SETTING_PREFIX + self.id());
        long twinAt = Kind.SETTING.key(twinSetting);
        ledger.onChange(entry -> {
            if (entry.key() == describedAt || entry.key() == incarnationAt || entry.key() == versionAt) {
                nextAnnouncement.after(scheduler, ANNOUNCE_PAUSE_NS);
            } else if (entry.key() == twinAt && holdsName()) {
                twin = view.setting(twinSetting);
                twinAtNs = scheduler.nowNs();
                onTwin.accept(String.valueOf(twin));
            }
        });
    }

    /** {@code onRefusal} hears why this process must not run. Call it before the roster's start. */
    public void guardWith(NameGuard nameGuard, Consumer<String> onRefusal) {
        guard = nameGuard;
        this.onRefusal = onRefusal;
        view.followRemovals(node -> {
            if (node == self.id()) {
                scheduler.after(
                        REFUSAL_DELAY_NS,
                        () -> onRefusal.accept("it was removed from the cluster, for good. Disable its service, and"
                                + " give any successor another name and an empty folder"));
            }
        });
    }

    /** Tells the cluster where this node serves HTTP and gRPC. */
    public void servesApiAt(String address) {
        api = address.equals(self.address()) ? "" : address;
        nextAnnouncement.after(scheduler, ANNOUNCE_PAUSE_NS);
    }

    /** Another node has reached this process by its name. */
    public void reached() {
        reachedByName = true;
    }

    /** The listener hears the address of each process that was refused this node's name. */
    public void onTwin(Consumer<String> listener) {
        onTwin = listener;
    }

    /** The listener hears each incarnation whose place this node's takes, and must only take note. */
    public void onSuccession(IntConsumer listener) {
        onSuccession = listener;
    }

    /** The address of a process that was refused this node's name within the last hour, or null. */
    public @Nullable String recentTwin() {
        return scheduler.nowNs() - twinAtNs < NOTICE_NS ? twin : null;
    }

    /** How this node has changed its listed labels within the last hour, or null. */
    public @Nullable String recentRelabelling() {
        return scheduler.nowNs() - relabelledAtNs < NOTICE_NS ? relabelling : null;
    }

    /** Whether the roster names this process. Otherwise it must neither repair nor speak of other nodes. */
    public boolean holdsName() {
        return whole && !checking && conflict == null;
    }

    /** Why this node cannot enter itself into the roster, such as a clash of ids, or null. */
    @Nullable
    String conflict() {
        return conflict;
    }

    /** Only a full copy shows a clash, and the version to beat after a wiped disk. */
    void rosterIsWhole() {
        whole = true;
        announce();
    }

    /** To be called when the incarnation may have changed. */
    public void announce() {
        if (!whole || checking) {
            return;
        }
        conflict = Conflicts.ofNodes(view, List.of(self));
        NodeInfo listed = view.node(self.id());
        var holder = new Holder(listed == null ? "" : listed.address(), view.incarnation(self.id()));
        if (conflict != null) {
            scheduler.after(REFUSAL_DELAY_NS, this::confirmConflict);
            return;
        }
        boolean uncontested =
                holder.incarnation() == 0 || holder.equals(new Holder(self.address(), trust.incarnation()));
        if (uncontested || (reachedByName && !holder.equals(displaced) && ++comebacks <= UNASKED_COMEBACKS)) {
            write();
        } else {
            checking = true;
            guard.check(taken -> {
                if (taken) {
                    refuseTwin();
                } else {
                    checking = false;
                    reachedByName = true;
                    comebacks = 0;
                    displaced = holder;
                    write();
                    view.tell(RosterListener::tookName);
                }
            });
        }
    }

    private void write() {
        var entries = new ArrayList<Entry>();
        NodeInfo listed = view.node(self.id());
        String labels = self.in(view.renamed(self.site())).labels();
        if (listed != null && !listed.labels().equals(labels)) {
            relabelling = "was listed in " + listed.labels() + ", and is now in " + labels;
            relabelledAtNs = scheduler.nowNs();
        }
        if (!self.equals(view.read(Kind.NODE.key(self.id()), NodeInfo::read))) {
            entries.add(ledger.next(Kind.NODE.key(self.id()), Kind.encode(self)));
        }
        int incarnation = trust.incarnation();
        if (view.incarnation(self.id()) != incarnation) {
            if (view.incarnation(self.id()) != 0) {
                onSuccession.accept(view.incarnation(self.id()));
            }
            entries.add(ledger.next(Kind.INCARNATION.key(self.id()), Kind.encode(out -> out.int32(incarnation))));
        }
        if (!NodeVersion.OWN.equals(view.version(self.id()))) {
            entries.add(view.nextSetting(NodeVersion.SETTING_PREFIX + self.id(), NodeVersion.OWN.toString()));
        }
        String apiSetting = RosterView.API_PREFIX + self.id();
        if (api != null && !api.equals(Objects.requireNonNullElse(view.setting(apiSetting), ""))) {
            entries.add(view.nextSetting(apiSetting, api));
        }
        ledger.merge(entries);
    }

    private void confirmConflict() {
        String standing = Conflicts.ofNodes(view, List.of(self));
        if (standing == null) {
            announce();
            view.tell(RosterListener::tookName);
        } else if (conflict != null) {
            onRefusal.accept(standing);
        }
    }

    private void refuseTwin() {
        ledger.merge(List.of(view.nextSetting(twinSetting, self.address())));
        NodeInfo holder = view.node(self.id());
        scheduler.after(
                REPORT_NS,
                () -> onRefusal.accept("another process runs under this name, and other nodes reach it"
                        + (holder == null ? "" : " at " + holder.address())
                        + ". If this is another cluster, give it a cluster file of its own."
                        + " To replace that node, stop it first"));
    }
}
