package dev.tidepool.server;

import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Diagnosis;
import dev.tidepool.health.NodeState;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Census;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.store.Store;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.event.Level;

/**
 * Tells the operator, in the log, what has changed. It runs on the node's loop, and has no timer while all is quiet.
 * News is gathered for a moment, so that the loss of a zone is a few lines and not a thousand writes amid its failovers.
 */
public final class EventLog {
    private static final long GATHER_NS = Scheduler.SECOND / 2;

    /** Repair queues its work a moment after the news that causes it. */
    private static final int QUIET_LOOKS = 4;

    private final Node node;
    private final Store store;
    private final Logger log;
    private final Scheduler scheduler;
    private final Set<Integer> changed = new LinkedHashSet<>();

    /** Only nodes that are not up, so that a healthy cluster of any size costs nothing here. */
    private final Map<Integer, News> told = new HashMap<>();

    private int looksLeft;
    private boolean cutOff;
    private @Nullable String diskFault;
    private long swapsTold;
    private @Nullable Long repairingSinceNs;

    private enum News {
        UP("Up again"),
        DOWN("Down, and given up"),
        BAD_DISK("Disk failed or crawling"),
        OUTDATED("Too old a release for this cluster, and given up"),
        HELD("Silent, and held: repair waits");

        private final String text;

        News(String text) {
            this.text = text;
        }
    }

    private EventLog(Node node, Store store, Logger log) {
        this.node = node;
        this.store = store;
        this.log = log;
        scheduler = node.rpc().scheduler();
    }

    public static void follow(Node node, Store store, Logger log) {
        node.health().onChange(new EventLog(node, store, log)::heard);
        node.roster().view().listen(new RosterListener() {
            @Override
            public void protocolRaised() {
                log.info(
                        "Protocol level {} is on: no earlier release can open this data folder any more",
                        node.roster().view().protocol());
            }
        });
        node.repair().onDivergence(finding -> log.error("Replicas disagree: {}", finding));
        node.diskCheck()
                .onStep((step, troubling) ->
                        log.atLevel(troubling ? Level.WARN : Level.INFO).log("This node {}", step));
        node.refill()
                .onRefilled(seats -> log.info("This node has refilled {} seats that it lost with its disk", seats));
        node.roster().own().onTwin(address -> log.warn("A second process at {} was refused this node's name", address));
        node.inspection()
                .onVouch(() -> log.warn("An operator vouched for this disk: seats from before any reboot count again"));
    }

    private void heard(int id) {
        changed.add(id);
        if (looksLeft == 0) {
            swapsTold = node.repair().census().swapped(); // Moves since the last news were no repair.
            scheduler.after(GATHER_NS, this::look);
        }
        looksLeft = QUIET_LOOKS;
    }

    private void look() {
        tellOfSelf();
        if (!cutOff) {
            tellOfOthers();
        }
        if (tellOfRepair()) {
            looksLeft = QUIET_LOOKS;
        }
        if (--looksLeft > 0) {
            scheduler.after(GATHER_NS, this::look);
        }
    }

    private void tellOfSelf() {
        if (cutOff != node.health().cutOff()) {
            cutOff = !cutOff;
            log.warn(
                    cutOff
                            ? "Cut off from most nodes: this node still votes, but repairs nothing"
                            : "No longer cut off");
        }
        String fault = store.fault();
        if (fault != null && diskFault == null) {
            log.error("Disk fault, so this node refuses all work on cells: {}", fault);
        } else if (fault == null && diskFault != null) {
            log.info("The disk takes writes again");
        }
        diskFault = fault;
    }

    private void tellOfOthers() {
        var names = new EnumMap<News, List<String>>(News.class);
        for (int id : changed) {
            News now = newsOf(id);
            News before = now == News.UP ? told.remove(id) : told.put(id, now);
            NodeInfo peer = node.roster().view().node(id);
            if (peer != null && now != Objects.requireNonNullElse(before, News.UP)) {
                names.computeIfAbsent(now, first -> new ArrayList<>())
                        .add(peer.name() + " (" + peer.site().fullName() + ")");
            }
        }
        changed.clear();
        names.forEach((news, nodes) -> log.info("{}: {}", news.text, Words.some(nodes)));
    }

    private News newsOf(int id) {
        if (node.roster().view().outdated(id)) {
            return News.OUTDATED;
        }
        Diagnosis diagnosis = node.health().diagnosis(id);
        if (!diagnosis.silent()) {
            return diagnosis == Diagnosis.FIT ? News.UP : News.BAD_DISK;
        }
        return node.health().state(id) == NodeState.DOWN ? News.DOWN : News.HELD;
    }

    /** Returns whether repair is under way. */
    private boolean tellOfRepair() {
        Census census = node.repair().census();
        long inNeed = node.repair().cellsInNeed();
        long swaps = census.swapped() - swapsTold;
        if (repairingSinceNs == null && inNeed > 0) {
            repairingSinceNs = scheduler.nowNs();
            log.info("Repair has begun: this node is in {} to mend", Words.count(inNeed, "cell"));
        } else if (repairingSinceNs == null && swaps > 0) {
            // A small repair can begin and end between two looks.
            repairingSinceNs = scheduler.nowNs() - GATHER_NS;
        } else if (repairingSinceNs != null && inNeed == 0 && !census.counting()) {
            double seconds = (scheduler.nowNs() - repairingSinceNs) / (double) Scheduler.SECOND;
            log.info(
                    "Repair has ended: this node drove {} in {} s",
                    Words.count(swaps, "swap"),
                    String.format(Locale.ROOT, "%.1f", seconds));
            repairingSinceNs = null;
            swapsTold = census.swapped();
        }
        return repairingSinceNs != null;
    }
}
