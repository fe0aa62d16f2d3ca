package dev.tidepool.gossip;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Brings a ledger level with one node's copy, a page at a time. The other side keeps no state for it. */
public final class Pull {
    /** Short, because there are always other nodes to ask. */
    public static final long COMPARE_TIMEOUT_NS = 600 * Scheduler.MS;

    private final Rpc rpc;
    private final Topic topic;
    private final Ledger ledger;
    private final int groups;
    private final Priority priority;
    /** Nodes that offered a copy and then gave no page. Each try at one costs seconds, so others go first. */
    private final Set<Integer> stalled = new HashSet<>();

    private boolean hurried;

    /** Pulls only the first {@code groups} groups. */
    public Pull(Rpc rpc, Topic topic, Ledger ledger, int groups, Priority priority) {
        this.rpc = rpc;
        this.topic = topic;
        this.ledger = ledger;
        this.groups = groups;
        this.priority = priority;
    }

    /** A newcomer may be turned away, with an introduction to another node. */
    public void from(int node, boolean newcomer, Consumer<Result> done) {
        fromAny(List.of(node), newcomer, done);
    }

    /** As {@link #fromWhoever}. For each of the nodes that has stalled, it pulls from one more of the others at once. */
    public void fromAny(List<Integer> nodes, boolean newcomer, Consumer<Result> done) {
        List<Integer> inOrder = stalledLast(nodes);
        int stalls = (int) nodes.stream().filter(stalled::contains).count();
        int width = Math.max(1, Math.min(1 + stalls, nodes.size() - stalls));
        var results = new ArrayList<Result>();
        for (int first = 0; first < width; first++) {
            var share = new ArrayList<Integer>();
            for (int i = first; i < inOrder.size(); i += width) {
                share.add(inOrder.get(i));
            }
            fromWhoever(share, newcomer, 1, (node, result) -> {
                boolean ended = results.contains(Result.LEVEL);
                results.add(result);
                if (!ended && (result == Result.LEVEL || results.size() == width)) {
                    done.accept(result);
                }
            });
        }
    }

    private List<Integer> stalledLast(List<Integer> nodes) {
        return nodes.stream().sorted(Comparator.comparing(stalled::contains)).toList();
    }

    /**
     * Pulls from the first of the nodes to answer, and tells which that was. A silent one delays the next only by one
     * resend's pause. It asks for so many pages at once.
     */
    public void fromWhoever(List<Integer> nodes, boolean newcomer, int lanes, BiConsumer<Integer, Result> done) {
        hurried = lanes > 1;
        var question = new Topic.Compare(ledger.root(), newcomer);
        List<Integer> inOrder = stalledLast(nodes);
        rpc.askWhoever(inOrder, topic.compare, priority, question, patienceNs(COMPARE_TIMEOUT_NS), (node, summary) -> {
            if (summary == null) {
                done.accept(node, Result.NO_ANSWER);
                return;
            }
            ledger.merge(summary.referral());
            if (summary.offered()) {
                pullInLanes(node, summary.groupDigests(), lanes, result -> done.accept(node, result));
            } else {
                done.accept(node, Result.DECLINED);
            }
        });
    }

    private void pullInLanes(int node, List<Long> theirs, int lanes, Consumer<Result> done) {
        var results = new ArrayList<Result>();
        int all = Math.min(groups, theirs.size());
        for (int lane = 0; lane < lanes; lane++) {
            pullOn(node, theirs, all * lane / lanes * Ledger.BUCKETS_PER_GROUP, all * (lane + 1) / lanes, result -> {
                results.add(result);
                if (results.size() == lanes) {
                    done.accept(results.contains(Result.NO_ANSWER) ? Result.NO_ANSWER : Result.LEVEL);
                }
            });
        }
    }

    private void pullOn(int node, List<Long> theirs, int fromBucket, int end, Consumer<Result> done) {
        int group = fromBucket / Ledger.BUCKETS_PER_GROUP;
        while (group < end && ledger.groupDigest(group) == theirs.get(group)) {
            group++;
        }
        if (group >= end) {
            done.accept(Result.LEVEL);
            return;
        }
        int first = Math.max(fromBucket, group * Ledger.BUCKETS_PER_GROUP);
        var digests = new ArrayList<Long>();
        for (int bucket = first; bucket < (group + 1) * Ledger.BUCKETS_PER_GROUP; bucket++) {
            digests.add(ledger.bucketDigest(bucket));
        }
        // The first silence is most likely a death. After it, the link may be slow.
        long timeoutNs = hurried && stalled.isEmpty() ? Timeouts.BUSY_NS / 3 : Timeouts.BUSY_NS;
        rpc.ask(List.of(node), topic.pull, priority, new Topic.Wanted(first, digests), patienceNs(timeoutNs), page -> {
            if (page == null || page.nextBucket() <= first) {
                stalled.add(node);
                done.accept(Result.NO_ANSWER);
            } else {
                stalled.remove(node);
                ledger.merge(page.entries());
                pullOn(node, theirs, page.nextBucket(), end, done);
            }
        });
    }

    /** Somebody waits for any other pull, and is better served by the next node. */
    private long patienceNs(long ifPromptNs) {
        return priority == Priority.BACKGROUND ? rpc.answerTimes().patienceNs(ifPromptNs) : ifPromptNs;
    }

    /** How a pull ended. */
    public enum Result {
        /** The ledger has all that a whole copy had when the pull began. */
        LEVEL,
        /** The node has no whole copy, or no time for a newcomer. */
        DECLINED,
        NO_ANSWER
    }
}
