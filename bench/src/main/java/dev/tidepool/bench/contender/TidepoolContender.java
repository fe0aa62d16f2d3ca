package dev.tidepool.bench.contender;

import dev.tidepool.bench.host.Processes;
import dev.tidepool.bench.plan.Arrival;
import dev.tidepool.bench.plan.Case;
import dev.tidepool.bench.plan.Plan;
import dev.tidepool.bench.plan.Staircase;
import dev.tidepool.bench.report.Mending;
import dev.tidepool.bench.report.Scorecard;
import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.Event;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.History;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Workload;
import dev.tidepool.workload.verify.Verifier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code tidepool replay} of some checkout: a new cluster for each case, and the whole workload with its faults. */
public final class TidepoolContender implements Contender {
    /** Lets a step's backlog drain before the next begins. */
    private static final int REST_SECONDS = 2;

    /** Gentle at first, since a replay cannot wait for a cold cluster's backlog to clear, as a peer's run does. */
    private static final List<Integer> WARM_UP_PER_SECOND = List.of(2000, 5000, 9000);

    private static final int WARM_UP_SECONDS_EACH = 5;

    private static final int POLL_MS = 20;

    private final Path launcher;
    private final boolean ownCheckout;
    private final @Nullable Path upgradeFrom;

    /**
     * @param ownCheckout whether the benchmark's client library speaks to it, as the footprint needs
     * @param upgradeFrom the checkout whose nodes run until the volumes are created
     */
    public TidepoolContender(Path launcher, boolean ownCheckout, @Nullable Path upgradeFrom)
            throws IOException, InterruptedException {
        this.launcher = launcher;
        this.ownCheckout = ownCheckout;
        this.upgradeFrom = upgradeFrom;
        Processes.run(launcher, "--version"); // Builds it, if need be.
    }

    @Override
    public boolean plays(Case measured) {
        return measured != Case.FROZEN && (ownCheckout || measured != Case.FOOTPRINT);
    }

    @Override
    public void run(Plan plan, Path scratch, Scorecard card) throws IOException, InterruptedException {
        for (Case measured : plan.cases().stream().filter(this::plays).toList()) {
            switch (measured) {
                case FOOTPRINT ->
                    new Footprint(launcher, scratch.resolve("footprint"), card).measure(plan.footprintReplicas());
                case START -> new Footprint(launcher, scratch.resolve("start"), card).measureStart();
                case AT_ONCE -> saturate(plan, scratch, card);
                case RATE -> climb(plan, scratch, card);
                case SIX_DEATHS -> mend(plan, scratch, card);
                default -> card.storm(measured, replay(plan.folder(measured), plan.workload(measured), scratch, card));
            }
        }
    }

    /** With all promotes due at once every core is busy, so this is where their cost in CPU is taken. */
    private void saturate(Plan plan, Path scratch, Scorecard card) throws IOException, InterruptedException {
        var cpu = new CpuLog();
        List<HistoryRow> rows = replay(plan.folder(Case.AT_ONCE), plan.workload(Case.AT_ONCE), scratch, card, cpu);
        card.storm(Case.AT_ONCE, rows);
        List<HistoryRow> promotes =
                rows.stream().filter(row -> row.op() == Op.PROMOTE).toList();
        long dueUs = promotes.get(0).dueUs();
        long endUs = promotes.stream().mapToLong(HistoryRow::endUs).max().orElseThrow();
        CpuLog.Usage used = cpu.busiest(endUs - dueUs);
        // A request and its answer are two datagrams.
        card.headline("cpu", "node_us/request", 2.0 * used.nodesUs() / used.datagrams());
        card.headline("cpu", "nodes_us/promote", (double) used.nodesUs() / promotes.size());
        card.headline("cpu", "client_us/promote", (double) used.clientsUs() / promotes.size());
        card.headline("cpu", "datagrams/promote", (double) used.datagrams() / promotes.size());
    }

    private void mend(Plan plan, Path scratch, Scorecard card) throws IOException, InterruptedException {
        Workload workload = plan.workload(Case.SIX_DEATHS);
        card.storm(Case.SIX_DEATHS, replay(plan.folder(Case.SIX_DEATHS), workload, scratch, card));
        List<Event> deaths =
                workload.events().stream().filter(Fault.class::isInstance).toList();
        Mending.read(scratch.resolve("history.health.csv"))
                .report(deaths.get(deaths.size() / 2).atUs(), card);
    }

    /** The whole staircase is one replay, since creating the volumes takes longer than a step. */
    private void climb(Plan plan, Path scratch, Scorecard card) throws IOException, InterruptedException {
        Workload base = plan.workload(Case.RATE);
        Staircase staircase = plan.staircase();
        List<Event> events = new ArrayList<>();
        int fromSecond = 0;
        for (int rate : WARM_UP_PER_SECOND) {
            addPuts(events, base.volumes(), Staircase.arrivals(base.volumes(), rate, WARM_UP_SECONDS_EACH), fromSecond);
            fromSecond += WARM_UP_SECONDS_EACH;
        }
        fromSecond += REST_SECONDS;
        var firstEvents = new ArrayList<>(List.of(events.size()));
        for (int rate : staircase.ratesPerSecond()) {
            addPuts(events, base.volumes(), staircase.step(base.volumes(), rate), fromSecond);
            firstEvents.add(events.size());
            fromSecond += staircase.holdSeconds() + REST_SECONDS;
        }
        var workload = new Workload(base.fleet(), base.volumes(), events);
        Path folder = scratch.resolve("staircase");
        workload.write(folder);

        var rows = new ArrayList<>(replay(folder, workload, scratch, card));
        rows.sort(Comparator.comparingLong(HistoryRow::dueUs));
        for (int step = 0; step < staircase.ratesPerSecond().size(); step++) {
            card.step(
                    staircase.ratesPerSecond().get(step),
                    rows.subList(firstEvents.get(step), firstEvents.get(step + 1)));
        }
        card.endOfSteps();
    }

    private static void addPuts(List<Event> events, Volumes volumes, List<Arrival> arrivals, int fromSecond) {
        for (Arrival arrival : arrivals) {
            double atMs = (fromSecond * 1_000_000L + arrival.dueUs()) / 1000.0;
            events.add(new Operation(
                    atMs, Op.PUT, volumes.name(arrival.volume()), arrival.server(), 1, "k", "", "x" + events.size()));
        }
    }

    private List<HistoryRow> replay(Path folder, Workload workload, Path scratch, Scorecard card)
            throws IOException, InterruptedException {
        return replay(folder, workload, scratch, card, null);
    }

    private List<HistoryRow> replay(Path folder, Workload workload, Path scratch, Scorecard card, @Nullable CpuLog cpu)
            throws IOException, InterruptedException {
        Path history = scratch.resolve("history.csv");
        Path notes = scratch.resolve("replay.log");
        var command = new ArrayList<Object>(
                List.of(launcher, "replay", folder, "--history", history, "--scratch", scratch, "--json"));
        if (upgradeFrom != null) {
            command.addAll(List.of("--upgrade-from", upgradeFrom));
        }
        Process replay = Processes.child(command).redirectError(notes.toFile()).start();
        if (cpu != null) {
            while (replay.isAlive() && !Files.readString(notes).contains("playing ")) {
                Thread.sleep(POLL_MS);
            }
            cpu.follow(replay.toHandle());
        }
        String report = new String(replay.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int exitCode = replay.waitFor();
        System.err.print(Files.readString(notes));
        if (exitCode != 0) {
            throw new IOException("exit code " + exitCode + " from the replay of " + folder.getFileName());
        }
        card.created(
                JsonMapper.shared().readTree(report).required("create_seconds").asDouble());
        List<HistoryRow> rows = History.read(history);
        card.judged(rows.size(), Verifier.ONE_CLOCK.verify(workload, rows));
        return rows;
    }
}
