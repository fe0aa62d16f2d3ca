package dev.tidepool.server.monitor;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.Fact;
import dev.tidepool.inspect.Facts;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Vitals;
import dev.tidepool.limits.Resource;
import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.repair.Census;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.server.gateway.http.RequestMetrics;
import dev.tidepool.server.log.LogQueue;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.Traffic;
import dev.tidepool.witness.DiskCheck.Finding;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The metrics of one node. docs/monitoring.md lists them, and deploy/alerts.yml relies on their names. */
final class Metrics {
    private final Exposition out = new Exposition();
    private final Reading reading;
    private final Vitals vitals;
    private final Facts facts;

    private Metrics(Reading reading) {
        this.reading = reading;
        vitals = reading.vitals();
        facts = vitals.facts();
    }

    static byte[] text(Reading reading, Traffic traffic, RequestMetrics api) {
        var metrics = new Metrics(reading);
        metrics.node();
        metrics.versions();
        metrics.requests();
        metrics.credentials();
        metrics.disk();
        metrics.limits();
        metrics.cells();
        metrics.packets(traffic);
        metrics.out.api(api, operation -> !operation.startsWith("watch"));
        return metrics.out.text();
    }

    private void node() {
        NodeInfo self = reading.self();
        out.gauge(
                "node_labels",
                "Always 1. The labels say which node this is.",
                Map.of(
                        Labels.of(
                                "node",
                                self.name(),
                                "zone",
                                self.site().zone(),
                                "rack",
                                self.site().rack(),
                                "machine",
                                self.machine()),
                        1));
        out.flag("ready", "Whether /servingz says yes.", reading.notServing() == null);
        out.flag("cut_off", "Whether this node cannot reach most of the others.", vitals.cutOff());
        out.flag(
                "rollback_reported",
                "Whether a client has lately told this node that the cluster has forgotten a record.",
                facts.text(Fact.ROLLBACKS) != null);
        out.flag(
                "twin_refused",
                "Whether another process was refused this node's name within the last hour.",
                facts.text(Fact.TWIN) != null);
        out.flag(
                "large_datagrams_dropped",
                "Whether some node answers this one's small datagrams, and not its full ones.",
                facts.text(Fact.NARROW_PATH) != null);
        out.gauge(
                "link_loss_ratio",
                "How many of its round trips this node's own link has lately lost.",
                facts.number(Fact.LINK_LOSS, 0) / 100.0);
        int down = reading.opinion().down().size();
        int held = reading.opinion().held().size();
        out.gauge(
                "nodes",
                "The cluster's nodes, as this one judges them.",
                Map.of(
                        Labels.of("state", "up"),
                        reading.nodes() - down - held,
                        Labels.of("state", "down"),
                        down,
                        Labels.of("state", "held"),
                        held));
        out.counter("log_lines_dropped", "Lines that were dropped as their reader was stalled.", LogQueue.dropped());
        Runtime jvm = Runtime.getRuntime();
        out.gauge("heap_used_bytes", "The heap in use, garbage included.", jvm.totalMemory() - jvm.freeMemory());
        out.gauge("heap_limit_bytes", "The most that the heap may grow to.", jvm.maxMemory());
    }

    private void versions() {
        Roll roll = reading.roll();
        out.gauge(
                "node_version",
                "Always 1. The labels say what this node runs.",
                Map.of(versionLabels(reading.self(), NodeVersion.OWN), 1));
        out.gauge("protocol_level", "The protocol level that is on in the cluster.", roll.protocol());
        out.flag(
                "upgrade_pending",
                "Whether this node's release has a higher level than is on.",
                roll.protocol() < Protocol.LATEST);
        var oldCallers = new HashMap<Labels, Integer>();
        facts.lines(Fact.OLD_CALLERS).forEach(name -> oldCallers.put(Labels.of("caller", name), 1));
        out.gauge(
                "old_caller",
                "Always 1. Names up to five callers of an earlier release that this node has lately heard.",
                oldCallers);
    }

    private static Labels versionLabels(NodeInfo node, NodeVersion version) {
        return Labels.of(
                "node", node.name(), "version", version.release(), "protocol", String.valueOf(version.protocol()));
    }

    private void requests() {
        var requests = new HashMap<Labels, Long>();
        for (RequestCount count : reading.requests()) {
            Labels labels = Labels.of("method", count.method(), "priority", label(count.priority()));
            requests.put(labels.add("outcome", "served"), count.served());
            requests.put(labels.add("outcome", "refused"), count.refused());
            requests.put(labels.add("outcome", "not_understood"), count.notUnderstood());
        }
        out.counter("requests", "Requests from clients and other nodes. A refusal carries a retry hint.", requests);
        out.histogram(
                "failover_wait_seconds",
                "How long promotes waited, as their callers measured. Each is on one node only.",
                reading.waits().answered());
        out.counter(
                "failovers_unanswered",
                "Promotes that ended without an answer.",
                reading.waits().unanswered());
    }

    private void credentials() {
        Map<Labels, Long> denials = byLabel("reason", Stream.of(Denial.values()), reading.denials());
        Map<Labels, Long> lockouts =
                byLabel("reason", Stream.of(Denial.values()).filter(Denial::isOfCredential), reading.lockouts());
        out.counter("access_denied", "Requests that were refused for their credential, key or token.", denials);
        out.counter(
                "lockouts",
                "Those of storage servers and hosts that can do nothing until they get a new one.",
                lockouts);
        out.gauge(
                "credential_soonest_expiry_seconds",
                "When the first of the credentials lately used here expires, since 1970; 0 if none was used.",
                Objects.requireNonNullElse(reading.soonestExpiry(), 0L));
        out.gauge(
                "last_backup_seconds",
                "When the cluster's last whole backup began, since 1970; 0 if none was taken.",
                reading.lastBackupSeconds());
    }

    private void disk() {
        out.histogram("sync_seconds", "How long each sync of the log took.", reading.syncTimes());
        out.gauge(
                "sync_lag_seconds",
                "How long the oldest reply has been waiting for a sync.",
                reading.syncLagNs() / (double) Scheduler.SECOND);
        out.flag("disk_fault", "Whether the disk takes no writes.", vitals.diskFault() != null);
        Map<Labels, Long> findings = byLabel("finding", Stream.of(Finding.values()), Map.of(vitals.disk(), 1L));
        out.gauge("disk_finding", "1 for what is known of the age of this node's disk.", findings);
        out.gauge("set_aside_bytes", "The size of the void data that starts have kept.", reading.setAsideBytes());
        out.gauge(
                "quarantined_replicas",
                "Replicas that refuse all work, since the code threw on them.",
                facts.number(Fact.QUARANTINED, 0));
        out.counter(
                "contained_faults_total",
                "Exceptions that cost one replica, one cell's requests or one message, and not the node.",
                facts.number(Fact.FAULTS, 0));
        out.gauge("log_bytes", "The size of the log's files.", reading.logBytes());
    }

    private void limits() {
        var used = new HashMap<Labels, Double>();
        for (int i = 0; i < Resource.ALL.size(); i++) {
            used.put(
                    Labels.of("resource", label(Resource.ALL.get(i))),
                    reading.usedPercents().get(i) / 100.0);
        }
        out.gauge("limit_used_ratio", "How much this node uses of what it allows itself. Growth stops at 0.8.", used);
        out.gauge(
                "catalog_fullest_shard_ratio",
                "How much of its room this node's fullest catalog shard uses. At 1 it takes no new name.",
                facts.number(Fact.FULLEST_SHARD, 0) / 100.0);
        out.flag("full", "Whether this node refuses growth.", reading.full());
    }

    private void cells() {
        Census census = vitals.census();
        out.gauge("replicas", "The cells that this node is a member of.", census.seats());
        out.gauge(
                "suspect_replicas",
                "Those on a disk that is not proven, until they have rejoined or are renewed.",
                vitals.suspectSeats());
        var cells = new HashMap<Labels, Long>();
        for (int healthy = 0; healthy <= Seat.PER_CELL; healthy++) {
            long unseated = healthy == 0 ? reading.unseated().get(Count.STUCK_ALREADY) : 0;
            cells.put(Labels.of("healthy_members", String.valueOf(healthy)), census.cellsWith(healthy) + unseated);
        }
        out.gauge("cells", "This node's share of all cells. The sum over nodes counts each once.", cells);
        Map<Labels, Long> flawed = byLabel("flaw", Stream.of(Flaw.values()), reading.flawed());
        out.gauge("cells_misplaced", "Those that one place would stop, or that are far from their copies.", flawed);
        out.gauge(
                "cells_lost",
                "Those with fewer than 4 seats left, which only a recovery brings back.",
                reading.cellsLost() + reading.unseated().get(Count.NEEDS_RECOVERY));
        out.gauge(
                "cells_awaiting_vouch",
                "Those with 4 or more members running, but no quorum because some have rebooted.",
                reading.cellsAwaitingVouch());
        out.gauge(
                "volumes_one_copy",
                "This node's share of the volumes that have no secondary.",
                reading.vitals().facts().number(Fact.ONE_COPY, 0));
        out.gauge(
                "volumes_one_copy_oldest_seconds",
                "For how long it has known the oldest of those to have none.",
                reading.vitals().facts().number(Fact.ONE_COPY_SECONDS, 0));
        out.flag(
                "repair_stopped",
                "Whether an operator has stopped repair.",
                reading.roll().repairStopped());
        out.gauge(
                "repair_queued",
                "The cells that this node has yet to mend, or to check for a better place.",
                census.waiting());
        out.gauge(
                "repair_under_way",
                "The cells that this node is working on.",
                reading.pace().underWay());
        out.gauge(
                "repair_slowdown",
                "How many times slower this node's own load makes its repair.",
                reading.pace().slowdown());
        out.flag(
                "failover_storm",
                "Whether it has lately met a wave of failovers, so that its background work pauses.",
                reading.pace().inStorm());
        out.gauge(
                "repair_slow_nodes",
                "The nodes that its repair leaves alone, as they answer late or not at all.",
                reading.pace().slowNodes());
        out.counter("repair_swaps", "The swaps that this node has driven.", census.swapped());
        out.counter(
                "divergences", "Times that two members held different states for one slot: a bug.", census.divergent());
    }

    private void packets(Traffic traffic) {
        var dropped = new HashMap<Labels, Long>();
        for (Traffic.Count count : Traffic.Count.values()) {
            if (count != Traffic.Count.SENT && count != Traffic.Count.RECEIVED) {
                dropped.put(Labels.of("reason", label(count)), traffic.get(count));
            }
        }
        out.counter("packets_sent", "Datagrams sent.", traffic.get(Traffic.Count.SENT));
        out.counter("packets_received", "Datagrams read from the socket.", traffic.get(Traffic.Count.RECEIVED));
        out.counter("packets_dropped", "Datagrams that this node threw away or could not send.", dropped);
    }

    /** Each kind gets a value, so that its series does not come and go. */
    private static <E extends Enum<E>> Map<Labels, Long> byLabel(String name, Stream<E> kinds, Map<E, Long> counts) {
        return kinds.collect(
                Collectors.toMap(kind -> Labels.of(name, label(kind)), kind -> counts.getOrDefault(kind, 0L)));
    }

    private static String label(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
