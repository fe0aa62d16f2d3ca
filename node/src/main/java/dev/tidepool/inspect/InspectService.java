package dev.tidepool.inspect;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.Health;
import dev.tidepool.inspect.InspectMethods.Vouch;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.recovery.SeatSearch;
import dev.tidepool.repair.Repair;
import dev.tidepool.repair.reconfigure.CellDriver;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Roster;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.volumes.Proposing;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.volumes.WaitReporter;
import dev.tidepool.volumes.Waits;
import dev.tidepool.wire.Writable;
import dev.tidepool.witness.DiskCheck;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A node's side of inspection. */
public final class InspectService {
    /** However many watch, a node surveys the cluster no more often than this. */
    private static final long SURVEY_KEPT_NS = 2 * Scheduler.SECOND;

    private static final long FIRST_COUNT_WITHIN_NS = 60 * Scheduler.SECOND;

    /** More than the scrub reads in half a second, and less than a pass does on a starved core. */
    private static final int MANY_ROWS = 2_000;

    private final Store store;
    private final Replicas replicas;
    private final Dispatcher dispatcher;
    private final Roster roster;
    private final Health health;
    private final Repair repair;
    private final DiskCheck diskCheck;
    private final Scheduler scheduler;
    private final RowCensus census;
    private final CatalogWatch watch;
    private final WaitLog waits;
    private final Inspector inspector;
    private final SharedWork<Nothing, Sighting> surveys = new SharedWork<>(1, this::surveyAnew);
    private final Map<Fact, Supplier<@Nullable Object>> reporters = new EnumMap<>(Fact.class);
    private @Nullable Sighting kept;
    private long keptAtNs;
    private Runnable onVouch = () -> {};

    public InspectService(
            Store store,
            Replicas replicas,
            Rpc rpc,
            Dispatcher dispatcher,
            Roster roster,
            Health health,
            CatalogClient catalog,
            Repair repair,
            Volumes volumes,
            DiskCheck diskCheck) {
        this.diskCheck = diskCheck;
        this.store = store;
        this.replicas = replicas;
        this.dispatcher = dispatcher;
        this.roster = roster;
        this.health = health;
        this.repair = repair;
        scheduler = rpc.scheduler();
        var driver = new CellDriver(Proposing.driverOf(volumes), replicas, roster.view(), rpc);
        Supplier<Recheck> rechecks =
                () -> new Recheck(replicas, rpc, roster.view(), catalog, driver, new SeatSearch(rpc, roster.view()));
        census = new RowCensus(replicas, store, roster.view(), health, repair, scheduler, rechecks);
        watch = new CatalogWatch(replicas, rpc, Proposing.driverOf(volumes), roster.view(), health, repair);
        waits = new WaitLog(scheduler);
        inspector = new Inspector(rpc, roster.view(), volumes);
        // Left to the first survey, this pass over a large table would outlast the asker's patience.
        repair.whenSettled(FIRST_COUNT_WITHIN_NS, () -> census.refresh(0, oldSeats -> {}));

        report(Fact.DISK, this::diskFinding);
        report(Fact.INCARNATION, replicas.trust()::incarnation);
        reportUnlessZero(Fact.SYNC_WAIT, () -> store.syncLagNs() / Scheduler.SECOND);
        reportUnlessZero(Fact.LINK_LOSS, health::lossPercent);
        report(Fact.JUDGES_QUARANTINED, () -> replicas.quarantine().holdsOnlyKnownCells() ? 1 : null);
        // The clock of a hold stands still on a node that is cut off.
        reportUnlessZero(Fact.HOLD_LEFT, () -> health.cutOff() ? 0 : health.holdLeftNs() / Scheduler.SECOND);
        reportUnlessZero(Fact.ONE_COPY, census.singleCopies::count);
        reportUnlessZero(Fact.ONE_COPY_SECONDS, census.singleCopies::oldestSeconds);
        report(Fact.ONE_COPY_LAG, census::lagSeconds);
        report(Fact.TWIN, roster.own()::recentTwin);
        report(Fact.RELABELLED, roster.own()::recentRelabelling);
        report(Fact.ASKED, () -> clientRounds(RequestCount::received));
        report(Fact.ANSWERED, () -> clientRounds(RequestCount::answered));
        dispatcher.serveSurveys(InspectMethods.VITALS, (nothing, asker) -> vitals(showingWork(asker, asker::answer)));
        dispatcher.serveSurveys(
                InspectMethods.COUNTED_VITALS, (nothing, asker) -> vitals(Timeouts.USUAL_NS, asker::answer));
        dispatcher.serveSurveys(InspectMethods.OPINION, (nothing, responder) -> responder.answer(opinion()));
        ShardCounter shards = census.shards;
        reportUnlessZero(Fact.FULLEST_SHARD, shards::fullestPercent);
        dispatcher.serve(
                InspectMethods.SHARD_SIZES, (nothing, asker) -> shards.count(showingWork(asker, asker::answer)));
        dispatcher.serve(InspectMethods.OUT_OF_REACH, shards::serveOutOfReach);
        dispatcher.serve(InspectMethods.SCAN, this::count);
        dispatcher.serve(FormerSeats.METHOD, new FormerSeats(replicas, repair, scheduler)::answer);
        dispatcher.serve(InspectMethods.HOLDING, (id, responder) -> responder.answer(holding(id.cell())));
        dispatcher.serveSurveys(
                InspectMethods.SURVEY, (nothing, responder) -> survey(seen -> answer(responder, seen, seen.impact())));
        PathProbe.serve(dispatcher);
        dispatcher.serve(
                InspectMethods.VOUCH, (word, responder) -> census.kept.oldSeats(held -> vouch(word, held, responder)));
        dispatcher.serve(WaitReporter.WAITS, (report, responder) -> {
            waits.heard(report);
            responder.answer(Nothing.NOTHING);
        });
    }

    public Inspector inspector() {
        return inspector;
    }

    public void onVouch(Runnable listener) {
        onVouch = listener;
    }

    /** The failover waits that this node has seen, or been told of, since it started. */
    public Waits waits() {
        return waits.sinceStart();
    }

    /** This node's share of the cells that have no seat in sight, and so are in no node's census. */
    public Impact unseatedCells() {
        return watch.found();
    }

    /** A command has taken seats away, or may have. */
    public void doubtAllSeats() {
        watch.doubtAll();
    }

    public void doubtAllSeatsWhile(BooleanSupplier recoveryRuns) {
        watch.doubtAllWhile(recoveryRuns);
    }

    /** This node's share of the cells that are badly placed, as last counted for the vitals. */
    public Map<Flaw, Long> flawedCells() {
        return census.flawedCells();
    }

    /** As {@link Repair#checkCounts}, for those of status. */
    public void checkCounts() {
        census.kept.check();
    }

    public Opinion opinion() {
        return Opinion.of(health, roster.view().nodeIds());
    }

    public void vitals(Consumer<Vitals> done) {
        vitals(Timeouts.PROMPT_NS, done);
    }

    /** For a scraper or a probe, which comes again and again. It gets the counts that its last visit set off, at once. */
    public void recentVitals(Consumer<Vitals> done) {
        vitals(census.noteVisit() ? 0 : Timeouts.PROMPT_NS, done);
    }

    private void vitals(long waitNs, Consumer<Vitals> done) {
        census.refresh(
                waitNs,
                oldSeats -> done.accept(new Vitals(
                        replicas.node(),
                        store.incarnation(),
                        store.fault(),
                        health.cutOff(),
                        oldSeats,
                        repair.census(),
                        waits.recent(),
                        facts())));
    }

    /** Adds a fact to this node's vitals, as the value's text. Null leaves it out, which a survey of thousands needs. */
    public void report(Fact fact, Supplier<@Nullable Object> value) {
        reporters.put(fact, value);
    }

    public void reportUnlessZero(Fact fact, LongSupplier number) {
        report(fact, () -> {
            long value = number.getAsLong();
            return value == 0 ? null : value;
        });
    }

    private DiskCheck.@Nullable Finding diskFinding() {
        DiskCheck.Finding finding = diskCheck.isUnderWay() ? DiskCheck.Finding.ASKING : diskCheck.finding();
        return finding == DiskCheck.Finding.TRUSTED ? null : finding;
    }

    private long clientRounds(ToLongFunction<RequestCount> which) {
        List<String> methods = List.of(Consensus.PREPARE.name(), Consensus.ACCEPT.name());
        return dispatcher.counts().stream()
                .filter(count -> methods.contains(count.method()) && count.priority() != Priority.BACKGROUND)
                .mapToLong(which)
                .sum();
    }

    private Facts facts() {
        Facts facts = Facts.NONE.with(Fact.VERSION, NodeVersion.OWN);
        for (var reporter : reporters.entrySet()) {
            Object value = reporter.getValue().get();
            facts = value == null ? facts : facts.with(reporter.getKey(), value);
        }
        return facts;
    }

    /** The cluster as this node sees it. All who ask at about the same time share one survey. */
    public void survey(Consumer<Sighting> done) {
        // By the clock and not by the timer below, which after a pause may run later than this.
        long keptNs = scheduler.nowNs() - keptAtNs;
        if (kept != null && keptNs < SURVEY_KEPT_NS) {
            done.accept(kept.olderBy(keptNs / Scheduler.MS));
        } else {
            surveys.ask(Nothing.NOTHING, done);
        }
    }

    private void surveyAnew(Nothing unused, Consumer<Sighting> done) {
        inspector.survey(List.of(), sighting -> {
            kept = sighting;
            keptAtNs = scheduler.nowNs();
            scheduler.after(SURVEY_KEPT_NS, () -> kept = null);
            done.accept(sighting);
        });
    }

    private void count(Scenario scenario, Responder<Impact> responder) {
        Consumer<Impact> addUnseated = seated -> {
            Impact all = watch.found();
            all.add(seated);
            answer(responder, all, all);
        };
        Consumer<Impact> end = showingWork(responder, addUnseated);
        watch.whenCurrent(() -> census.assess(scenario, end, responder::busy));
    }

    /** A large node that has just started reads its rows for longer than an asker waits for a silent one. So it says so. */
    private <T> Consumer<T> showingWork(Responder<?> asker, Consumer<T> answer) {
        long before = rowsRead();
        Scheduler.Timer sign = scheduler.after(Timeouts.BRIEF_NS, () -> {
            if (rowsRead() - before >= MANY_ROWS) {
                asker.busy(0);
            }
        });
        return answer.andThen(result -> sign.cancel());
    }

    private long rowsRead() {
        return replicas.rowsVisited() + watch.volumesAudited() + census.shards.volumesCounted();
    }

    private static void answer(Responder<?> responder, Writable reply, Impact impact) {
        responder.answerEncoded(out -> impact.writeFlaws(out.value(reply)));
    }

    private Holding holding(long cell) {
        Replica replica = Objects.requireNonNullElse(replicas.get(cell), Replica.NOTHING);
        if (replicas.quarantine().holds(cell)) {
            return Holding.QUARANTINED;
        }
        ReplicaRow row = replicas.row(cell);
        List<Standing> standings = replica.grants().stream()
                .map(grant -> row != null && grant.is(row.seat())
                        ? replicas.standing(row)
                        : replicas.trust().standing(grant.incarnation(), grant.serial()))
                .toList();
        return new Holding(replica, standings, store.fault(), !replicas.limits().canCatchUp());
    }

    /** Every reboot draws a new incarnation, so a late or replayed request cannot vouch for a boot that came after it. */
    private void vouch(Vouch word, List<OldSeats> held, Responder<Inspector.Vouched> responder) {
        if (word.incarnation() != store.incarnation()) {
            responder.answer(Inspector.Vouched.RESTARTED);
        } else if (diskCheck.finding() == DiskCheck.Finding.OLD) {
            responder.answer(Inspector.Vouched.OLD);
        } else if (!word.evenIfCopied()
                && held.stream().anyMatch(old -> diskCheck.isUnconfirmedCopy(old.incarnation()))) {
            responder.answer(Inspector.Vouched.COPIED);
        } else if (store.fault() == null) {
            diskCheck.vouch(word.evenIfCopied());
            store.whenDurable(() -> {
                onVouch.run();
                responder.answer(Inspector.Vouched.DONE);
            });
        }
    }

    /** Of a promote that this node ran for a thin client. */
    public void recordWait(long waitNs, boolean answered) {
        waits.record(waitNs, answered);
    }
}
