package dev.tidepool.gossip;

import dev.tidepool.env.Alarm;
import dev.tidepool.env.Claims;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Topic.Compare;
import dev.tidepool.gossip.Topic.News;
import dev.tidepool.gossip.Topic.Page;
import dev.tidepool.gossip.Topic.Summary;
import dev.tidepool.gossip.Topic.Wanted;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.WaveGauge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Keeps a node's ledger level with those of its peers. Whatever is merged into the ledger is passed on. */
public final class Gossip {
    /** Enough while a zone is dead unnoticed. The next peer by id is told too, so that chance skips nobody. */
    private static final int RANDOM_TARGETS = 5;

    /** The news of a zone's boot trickles in for half a minute, and every node would hear all of it six times. */
    private static final int RANDOM_TARGETS_IF_UNHURRIED = 2;

    /** Of a burst, which has then lasted about a second. */
    private static final int HURRIED_PUSHES = 8;

    private static final int MAX_DRAWS = 18;

    /** Lets a burst of changes share datagrams. Some seven hops cover 3,000 nodes. */
    private static final long BATCH_NS = 20 * Scheduler.MS;

    /** The news of a rack trickles in for a second, so each further push of a burst waits twice as long, up to this. */
    private static final long LONGEST_BATCH_NS = 160 * Scheduler.MS;

    /** And up to this for each node. A small cluster's racks are a few entries, so waiting would save it little. */
    private static final long BATCH_NS_PER_NODE = Scheduler.MS / 4;

    private static final long COMPARE_EVERY_NS = 5 * Scheduler.SECOND;
    private static final long FIRST_JOIN_PAUSE_NS = Scheduler.SECOND / 2;

    /** Roots differ while news is on its way, which is no reason to pull. */
    private static final long QUIET_NS = 300 * Scheduler.MS;

    /** But news that never lets up must not hide an entry that went astray. */
    private static final long LONG_BURST_NS = Scheduler.SECOND;

    /** And this for each node. Such a pull fetches whole buckets, which grow with the cluster. */
    private static final long LONG_BURST_NS_PER_NODE = 2 * Scheduler.MS;

    /** Further newcomers are sent elsewhere, so that a seed does not ship everything to everyone. */
    private static final int MAX_NEWCOMERS_PER_SECOND = 6;

    /** Even a small roster has dozens of pages. A wiped node can refill only once it has them all. */
    private static final int FIRST_PULL_LANES = 15;

    private final Rpc rpc;
    private final Scheduler scheduler;
    private final WaveGauge waves;
    private final Topic topic;
    private final Ledger ledger;
    private final Peers peers;
    private final Pull pull;

    /** Thousands of nodes may wait on three seeds for the founding, whose invitations will reach them anyway. */
    private final RetryPauses joinPauses = new RetryPauses(FIRST_JOIN_PAUSE_NS, COMPARE_EVERY_NS);

    private final List<Entry> unsent = new ArrayList<>();
    private IntPredicate silent = node -> false;
    private IntPredicate awaited = node -> false;
    private IntConsumer onLevel = node -> {};
    private Runnable onWhole = () -> {};
    private Scheduler.Timer afterBurst = () -> {};
    private long batchNs = BATCH_NS;
    private long unsentBytes;
    private long changedAtNs;
    private long burstFromNs;
    private long newcomersSinceNs;
    private int newcomers;
    private int pushesInBurst;
    private int leastTargets = RANDOM_TARGETS;

    /** Whether this copy has once held all that a whole one did. Until then it is neither offered nor passed on. */
    private boolean whole;

    private volatile boolean caughtUp;
    private final Alarm nextPush = new Alarm(this::pushBatch);
    private boolean pulling;
    private List<Entry> knownToAll = List.of();
    private @Nullable Integer pullNext;

    public Gossip(Rpc rpc, Dispatcher dispatcher, Topic topic, Ledger ledger, Peers peers) {
        this.rpc = rpc;
        this.scheduler = rpc.scheduler();
        this.waves = dispatcher.waves();
        this.topic = topic;
        this.ledger = ledger;
        this.peers = peers;
        this.pull = new Pull(rpc, topic, ledger, topic.groups, Priority.BACKGROUND);
        changedAtNs = burstFromNs = newcomersSinceNs = scheduler.nowNs();
        dispatcher.serveGossip(topic.news, (news, unused) -> heard(news));
        dispatcher.serveGossip(topic.compare, (question, responder) -> {
            if (responder.claims() != null && question.newcomer()) {
                responder.deny(Denial.FORBIDDEN); // It would use up the turns of nodes that join.
            } else {
                responder.answer(summarize(question, responder.clientHost() != null));
            }
        });
        dispatcher.serveGossip(topic.pull, (wanted, responder) -> {
            Claims claims = responder.claims();
            if (claims != null && claims.role() != Role.BACKUP && !topic.isOpen(wanted)) {
                responder.deny(Denial.FORBIDDEN);
            } else {
                responder.answer(page(wanted));
            }
        });
        ledger.containWith(rpc.faults());
        ledger.onChange(this::queue);
    }

    /** {@code onWhole} runs when a copy that was not whole at the start becomes so. */
    public void start(boolean whole, Runnable onWhole) {
        this.whole = whole;
        this.onWhole = onWhole;
        if (!peers.seeds().isEmpty()) {
            // Every stored address may be out of date, here and elsewhere.
            int seed = anyOf(peers.seeds());
            if (whole) {
                pullFrom(seed);
                rpc.tell(List.of(seed), topic.news, Priority.BACKGROUND, invitation());
            } else {
                // A copy takes many round trips, and a wiped node cannot tell of its loss before it has one.
                var inTurn = new ArrayList<>(peers.seeds());
                Collections.rotate(inTurn, -inTurn.indexOf(seed));
                pullFromQuickest(inTurn, FIRST_PULL_LANES);
            }
        }
        compareLater();
        if (whole) {
            canvass();
        }
    }

    private void canvass() {
        new Canvass(scheduler, peers, pull, awaited, this::levelWith).start();
    }

    private void levelWith(int node) {
        becomeWhole();
        onLevel.accept(node);
    }

    /** Whether this copy has been level with a peer's since the start. Any thread may ask. */
    public boolean caughtUp() {
        return caughtUp;
    }

    /** The listener hears of a peer each time that this copy is found to hold all that the peer's does. */
    public void onLevel(IntConsumer listener) {
        onLevel = onLevel.andThen(listener);
    }

    public void becomeWhole() {
        caughtUp = true;
        if (!whole) {
            whole = true;
            // Invites the peers to pull, so that a new cluster fills by doubling and not from its seeds.
            unsentBytes = Topic.PAGE_BYTES + 1;
            pushSoon();
            canvass();
            onWhole.run();
        }
    }

    /** Names the nodes that news would be wasted on. */
    public void avoid(IntPredicate silent) {
        this.silent = silent;
    }

    /** Names the peers whose copies are to be sought out, and pulled without waiting for the news to let up. */
    public void hurryWith(IntPredicate awaited) {
        this.awaited = awaited;
    }

    /** For news that no mending waits for. */
    public void slowDownInLongBursts() {
        leastTargets = RANDOM_TARGETS_IF_UNHURRIED;
    }

    public long root() {
        return ledger.root();
    }

    /** Takes note of a peer's root that came with another message. */
    public void sawRoot(int node, long root) {
        if (whole && root == ledger.root()) {
            levelWith(node);
        }
        long longBurstNs = Math.max(LONG_BURST_NS, peers.all().size() * LONG_BURST_NS_PER_NODE);
        boolean urgent = !caughtUp || awaited.test(node);
        if (root != ledger.root() && (urgent || isQuiet() || scheduler.nowNs() - burstFromNs >= longBurstNs)) {
            burstFromNs = scheduler.nowNs();
            pullFrom(node);
            // The difference may be this node's own new address, without which the peer could never pull in turn.
            List<Entry> own = peers.introduce(peers.self());
            if (whole && !own.isEmpty()) {
                rpc.tell(List.of(node), topic.news, Priority.BACKGROUND, new News(peers.self(), false, own));
            }
        }
    }

    private boolean isQuiet() {
        return scheduler.nowNs() - changedAtNs >= QUIET_NS;
    }

    private void queue(Entry entry) {
        if (isQuiet()) {
            burstFromNs = scheduler.nowNs();
            batchNs = BATCH_NS;
            pushesInBurst = 0;
        }
        changedAtNs = scheduler.nowNs();
        if (whole && !knownToAll.contains(entry)) {
            unsentBytes += entry.sizeBytes();
            if (unsentBytes <= Topic.PAGE_BYTES) {
                unsent.add(entry);
            }
            pushSoon();
        }
    }

    /**
     * Costs a sixth of what passing the entries on would, but shares no datagram with other nodes' news. A node that misses
     * them pulls after its next heartbeat.
     */
    public void tellAll(List<Entry> entries) {
        var others = new ArrayList<>(peers.all());
        others.remove(Integer.valueOf(peers.self()));
        rpc.tell(others, topic.news, Priority.BACKGROUND, new News(News.TO_ALL, false, entries));
    }

    private void pushSoon() {
        // News of deaths cannot wait for a storm, since cells may have no slack. It can take fewer datagrams.
        nextPush.after(scheduler, waves.stormLeftNs() > 0 ? LONGEST_BATCH_NS : batchNs);
    }

    private void pushBatch() {
        long mostNs = Math.min(LONGEST_BATCH_NS, peers.all().size() * BATCH_NS_PER_NODE);
        batchNs = Math.max(BATCH_NS, Math.min(2 * batchNs, mostNs));
        push();
    }

    private void push() {
        boolean overflowed = unsentBytes > Topic.PAGE_BYTES;
        if (unsentBytes == 0 || (overflowed && pulling)) {
            return; // Peers that pulled now would have to pull again, so they are invited when this pull ends.
        }
        var news = overflowed ? invitation() : new News(peers.self(), false, List.copyOf(unsent));
        unsent.clear();
        pushesInBurst++;
        unsentBytes = 0;
        rpc.tell(targets(), topic.news, Priority.BACKGROUND, news);
        // News comes in bursts, and some of a burst goes astray when many peers have just died.
        afterBurst.cancel();
        afterBurst = scheduler.after(QUIET_NS, () -> targets().stream().limit(1).forEach(this::pullFrom));
    }

    private News invitation() {
        return new News(peers.self(), true, peers.introduce(peers.self()));
    }

    private List<Integer> targets() {
        List<Integer> all = peers.all();
        var targets = new ArrayList<Integer>();
        int position = Collections.binarySearch(all, peers.self());
        int next = position >= 0 ? position + 1 : -position - 1;
        int random = pushesInBurst > HURRIED_PUSHES ? leastTargets : RANDOM_TARGETS;
        for (int draw = 0; draw < MAX_DRAWS && !all.isEmpty() && targets.size() <= random; draw++) {
            int node = targets.isEmpty() ? all.get((next + draw) % all.size()) : anyOf(all);
            // When a cut heals, nearly all may pass for silent, and the news that they are not must still travel.
            boolean worthTelling = !silent.test(node) || draw >= MAX_DRAWS - 1 - RANDOM_TARGETS;
            if (node != peers.self() && worthTelling && !targets.contains(node)) {
                targets.add(node);
            }
        }
        return targets;
    }

    private void heard(News news) {
        knownToAll = news.sender() == News.TO_ALL ? news.entries() : List.of();
        ledger.merge(news.entries());
        knownToAll = List.of();
        if (news.more()) {
            pullFrom(news.sender());
        }
    }

    private void compareLater() {
        long meanNs = whole ? COMPARE_EVERY_NS : joinPauses.nextNs();
        scheduler.after(meanNs / 2 + rpc.random().nextLong(meanNs), () -> {
            // Silent nodes are drawn too: that is how the two sides of a healed cut find each other.
            List<Integer> seeds = whole ? List.of() : peers.seeds();
            int choices = peers.all().size() + seeds.size();
            if (choices > 0 && !pulling) {
                pullFrom(anyOf(rpc.random().nextInt(choices) < seeds.size() ? seeds : peers.all()));
            }
            compareLater();
        });
    }

    /** One pull runs at a time, and only the latest further wish is kept. */
    public void pullFrom(int node) {
        if (node == peers.self()) {
            return;
        }
        if (pulling) {
            pullNext = node;
            return;
        }
        pullFromQuickest(List.of(node), 1);
    }

    private void pullFromQuickest(List<Integer> nodes, int lanes) {
        pulling = true;
        pull.fromWhoever(nodes, !whole, lanes, (node, result) -> {
            pulling = false;
            if (result == Pull.Result.LEVEL) {
                levelWith(node);
            } else if (result == Pull.Result.DECLINED && whole) {
                // That node has no copy. If its seeds have none either, it knows nobody to ask until it is told.
                rpc.tell(List.of(node), topic.news, Priority.BACKGROUND, invitation());
            }
            if (!whole && result == Pull.Result.NO_ANSWER && nodes.size() > 1) {
                // The seed may have died, or this node's own loop was too late for the answer.
                Integer failed = nodes.contains(node) ? node : nodes.get(0);
                pullFromQuickest(
                        nodes.stream().filter(other -> !other.equals(failed)).toList(), lanes);
                return;
            }
            if (unsentBytes > Topic.PAGE_BYTES) {
                push();
            }
            Integer next = pullNext;
            pullNext = null;
            if (next != null) {
                pullFrom(next);
            }
        });
    }

    private Summary summarize(Compare question, boolean ofClient) {
        if (!whole) {
            return new Summary(false, List.of(), List.of());
        }
        if (question.newcomer() && !admitNewcomer()) {
            return new Summary(
                    false, List.of(), peers.all().isEmpty() ? List.of() : peers.introduce(anyOf(peers.all())));
        }
        var digests = new ArrayList<Long>();
        for (int group = 0; group < topic.groups && question.root() != ledger.root(); group++) {
            digests.add(ledger.groupDigest(group));
        }
        return new Summary(true, digests, ofClient ? peers.forClients() : List.of());
    }

    private boolean admitNewcomer() {
        if (scheduler.nowNs() - newcomersSinceNs >= Scheduler.SECOND) {
            newcomersSinceNs = scheduler.nowNs();
            newcomers = 0;
        }
        return ++newcomers <= MAX_NEWCOMERS_PER_SECOND;
    }

    private Page page(Wanted wanted) {
        var entries = new ArrayList<Entry>();
        int end = Math.min(
                topic.buckets(), wanted.firstBucket() + wanted.digests().size());
        int bucket = wanted.firstBucket();
        for (int bytes = 0; bucket < end && bytes < Topic.PAGE_BYTES; bucket++) {
            if (ledger.bucketDigest(bucket) != wanted.digests().get(bucket - wanted.firstBucket())) {
                entries.addAll(ledger.entries(bucket));
                bytes += ledger.packed(bucket).length;
            }
        }
        return new Page(bucket, entries);
    }

    private int anyOf(List<Integer> nodes) {
        return nodes.get(rpc.random().nextInt(nodes.size()));
    }
}
