package dev.tidepool.inspect;

import dev.tidepool.catalog.Shards;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inspect.InspectMethods.Vouch;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks at the cluster from where one party stands: a node, or an operator's command. Each callback runs once. */
public final class Inspector {

    private static final long SURVEY_PATIENCE_NS = 2 * Timeouts.PATIENT_NS + Timeouts.SLOW_NS + 4 * Timeouts.USUAL_NS;

    /** A party that is always short of CPU still gets a survey, with its true age. */
    private static final int MOST_SURVEYS = 3;

    private final Rpc rpc;
    private final RosterView roster;

    private final Explainer explainer;

    /** What became of a vouch. The order is sent. */
    public enum Vouched implements Writable {
        /** It is on the node's disk. */
        DONE,
        /** The node did not answer, and was asked nothing. */
        SILENT,
        /** The node started again meanwhile. The operator has not judged that start, so it was not vouched for. */
        RESTARTED,
        /** Its folder was copied, restored or moved, which the operator's word did not cover. */
        COPIED,
        UNKNOWN,
        /** A witness has shown that its disk is old, which no word outweighs. */
        OLD;

        private static final List<Vouched> ALL = List.of(values());

        static Vouched read(WireReader in) {
            return in.oneOf(ALL);
        }

        @Override
        public void write(WireWriter out) {
            out.varint(ALL.indexOf(this));
        }
    }

    public Inspector(Rpc rpc, RosterView roster, Volumes volumes) {
        this.rpc = rpc;
        this.roster = roster;

        explainer = new Explainer(rpc, roster, volumes);
    }

    /** Asks who is there, and then has those count their cells as if the scopes were stopped as well. */
    public void survey(List<Scope> stopping, Consumer<Sighting> done) {
        survey(new Question(stopping, Set.of()), MOST_SURVEYS, done);
    }

    /** Has the others count their cells as if these nodes were removed. */
    public void costOfRemoving(Set<Integer> lost, Consumer<RemovalCost> done) {
        survey(
                new Question(List.of(), lost),
                MOST_SURVEYS,
                sighting -> done.accept(RemovalCost.of(lost, roster, sighting)));
    }

    /**
     * A survey that its asker slept through mixes two moments, and takes every node that it waited for as silent. And a
     * cell that moves during one may be counted by no member.
     */
    private void survey(Question question, int triesLeft, Consumer<Sighting> done) {
        long beganNs = rpc.scheduler().nowNs();
        var pauses = new PauseDetector(rpc.scheduler());
        surveyOnce(question, sighting -> {
            boolean missedSome = question.needsProof()
                    && (sighting.missedVolumes() > 0 || sighting.impact().hasUncountedHarm());
            if ((pauses.stop() || missedSome) && triesLeft > 1) {
                survey(question, triesLeft - 1, done);
            } else {
                done.accept(sighting.olderBy((rpc.scheduler().nowNs() - beganNs) / Scheduler.MS));
            }
        });
    }

    private void surveyOnce(Question asked, Consumer<Sighting> done) {
        List<Integer> nodes = roster.nodeIds();
        vitalsFor(asked, nodes, vitals -> {
            var question = new Question(Aliases.widen(asked.stopping(), roster.nodes(), vitals.values()), asked.lost());
            Scenario scenario = question.scenario(roster, nodes, vitals);
            var present = new LinkedHashSet<>(nodes);
            scenario.absent().forEach(present::remove);
            present.removeAll(question.lost());
            List<Integer> judges = List.copyOf(present);
            Consumer<Consumer<Sighting>> count = then -> count(judges, scenario, List.copyOf(vitals.values()), then);
            if (question.needsProof()) {
                // Volumes that are created during the count must not pass for missed ones.
                countListed(
                        judges,
                        before ->
                                count.accept(sighting -> addOutOfReach(judges, sighting.listingAtMost(before), done)));
            } else {
                count.accept(done);
            }
        });
    }

    /** A status waits for the nodes that are still counting their single copies. */
    private void vitalsFor(Question question, List<Integer> nodes, Consumer<Map<Integer, Vitals>> done) {
        gather(nodes, InspectMethods.VITALS, Priority.CLIENT, Nothing.NOTHING, Timeouts.USUAL_NS, vitals -> {
            List<Integer> late = vitals.values().stream()
                    .filter(own -> !question.needsProof() && own.facts().number(Fact.ONE_COPY_LAG, -1) >= 0)
                    .map(Vitals::node)
                    .toList();
            var again = InspectMethods.COUNTED_VITALS;
            gather(late, again, Priority.CLIENT, Nothing.NOTHING, Timeouts.SLOW_NS, counted -> {
                vitals.putAll(counted);
                done.accept(vitals);
            });
        });
    }

    private <Q extends Writable, R extends Writable> void gather(
            List<Integer> nodes,
            Method<Q, R> method,
            Priority priority,
            Q query,
            long patienceNs,
            Consumer<Map<Integer, R>> done) {
        FanOut.<R>ask(
                rpc,
                nodes,
                (node, heard) -> rpc.askWhileAtWork(node, method, priority, query, patienceNs, heard),
                done);
    }

    /** What each node that answers says of itself, by its id. */
    public void vitals(Consumer<Map<Integer, Vitals>> done) {
        vitals(rpc, roster.nodeIds(), done);
    }

    public static void vitals(Rpc rpc, List<Integer> nodes, Consumer<Map<Integer, Vitals>> done) {
        FanOut.ask(rpc, nodes, InspectMethods.VITALS, Priority.CLIENT, Nothing.NOTHING, Timeouts.USUAL_NS, done);
    }

    /** Has a node survey the cluster, which shows that node's side of a cut. Null if it does not answer. */
    public void surveyFrom(int node, Consumer<@Nullable Sighting> done) {
        askVitals(node, there -> {
            if (there == null) {
                done.accept(null);
            } else {
                ask(List.of(node), InspectMethods.SURVEY, SURVEY_PATIENCE_NS, done);
            }
        });
    }

    /** The name must be a valid one. */
    public void explain(String volume, Consumer<Explanation> done) {
        explainer.explain(volume, done);
    }

    public void vouch(int node, boolean evenIfCopied, Consumer<Vouched> done) {
        askVitals(node, vitals -> {
            if (vitals == null) {
                done.accept(Vouched.SILENT);
                return;
            }

            rpc.ask(
                    List.of(node),
                    InspectMethods.VOUCH,
                    Priority.CLIENT,
                    new Vouch(vitals.incarnation(), evenIfCopied),
                    Timeouts.PATIENT_NS,
                    outcome -> done.accept(outcome == null ? Vouched.UNKNOWN : outcome));
        });
    }

    private void askVitals(int node, Consumer<@Nullable Vitals> done) {
        ask(List.of(node), InspectMethods.VITALS, Timeouts.USUAL_NS, done);
    }

    private <R extends Writable> void ask(
            List<Integer> nodes, Method<Nothing, R> method, long timeoutNs, Consumer<@Nullable R> done) {
        rpc.ask(nodes, method, Priority.CLIENT, Nothing.NOTHING, timeoutNs, done);
    }

    private void count(List<Integer> present, Scenario scenario, List<Vitals> vitals, Consumer<Sighting> done) {
        gather(present, InspectMethods.SCAN, Priority.BACKGROUND, scenario, Timeouts.PATIENT_NS, impacts -> {
            var total = new Impact();
            impacts.values().forEach(total::add);
            List<Integer> uncounted =
                    present.stream().filter(node -> !impacts.containsKey(node)).toList();
            countListed(
                    List.copyOf(impacts.keySet()),
                    listed -> askOpinion(
                            vitals,
                            opinion -> done.accept(new Sighting(vitals, opinion, total, uncounted, listed, 0, 0))));
        });
    }

    /** How many volumes the catalog lists, or null if these nodes lack some shard. */
    public void countListed(List<Integer> nodes, Consumer<@Nullable Long> done) {
        sumShards(nodes, InspectMethods.SHARD_SIZES, Nothing.NOTHING, Timeouts.PATIENT_NS, done);
    }

    private void addOutOfReach(List<Integer> present, Sighting sighting, Consumer<Sighting> done) {
        var counted = new ArrayList<>(present);
        counted.removeAll(sighting.uncounted());
        Consumer<@Nullable Long> add = volumes -> done.accept(sighting.withOutOfReach(volumes));
        sumShards(counted, InspectMethods.OUT_OF_REACH, new InspectMethods.NodeIds(present), Timeouts.PATIENT_NS, add);
    }

    private <Q extends Writable> void sumShards(
            List<Integer> nodes,
            Method<Q, ShardSizes> method,
            Q query,
            long patienceNs,
            Consumer<@Nullable Long> done) {
        gather(nodes, method, Priority.BACKGROUND, query, patienceNs, sizes -> {
            done.accept(ShardSizes.total(sizes.values(), Shards.count(roster)));
        });
    }

    /** A node that is cut off holds every other, which tells nothing. */
    private void askOpinion(List<Vitals> vitals, Consumer<Opinion> done) {
        List<Integer> peers =
                vitals.stream().filter(own -> !own.cutOff()).map(Vitals::node).toList();
        if (peers.isEmpty()) {
            done.accept(Opinion.NONE);
        } else {
            ask(
                    peers,
                    InspectMethods.OPINION,
                    Timeouts.USUAL_NS,
                    opinion -> done.accept(Objects.requireNonNullElse(opinion, Opinion.NONE)));
        }
    }
}
