package dev.tidepool.bench.peer;

import dev.tidepool.bench.contender.Contender;
import dev.tidepool.bench.host.Processes;
import dev.tidepool.bench.plan.Arrival;
import dev.tidepool.bench.plan.Case;
import dev.tidepool.bench.plan.Plan;
import dev.tidepool.bench.plan.Staircase;
import dev.tidepool.bench.report.Scorecard;
import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.HistoryRow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One run of a peer: start it, create the volumes, warm it up, play the cases, and judge all that it answered. */
public abstract class PeerContender implements Contender {
    private static final int BATCHES_IN_FLIGHT = 16;
    private static final int BATCH_TIMEOUT_SECONDS = 90;
    private static final int WARM_UP_PER_SECOND = 20_000;
    private static final int WARM_UP_SECONDS = 5;
    private static final int MISSED_STEPS_TO_STOP = 2;
    private static final Duration PATIENCE = Duration.ofSeconds(40);
    private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(90);
    private static final int SETTLE_POLL_MS = 100;
    private static final int SETTLED_POLLS = 5;

    private final int coresEach;

    PeerContender(int coresEach) {
        this.coresEach = coresEach;
    }

    abstract Peer start(Members members) throws IOException;

    @Override
    public boolean plays(Case measured) {
        return measured.isStormForAll() || measured == Case.FROZEN || measured == Case.RATE;
    }

    @Override
    public void run(Plan plan, Path scratch, Scorecard card) throws IOException, InterruptedException {
        // The frozen leader comes last, so that what it leaves behind slows no healthy case.
        List<Case> cases = plan.cases().stream()
                .filter(this::plays)
                .sorted(Comparator.comparing(Case.FROZEN::equals))
                .toList();
        Volumes volumes = plan.workload(cases.get(0)).volumes();
        try (var members = new Members(scratch, coresEach);
                Peer peer = start(members)) {
            var session = new Session(members, peer, volumes, card);
            session.create();
            session.warmUp();
            for (Case measured : cases) {
                if (measured == Case.RATE) {
                    session.climb(plan.staircase());
                } else {
                    card.storm(measured, session.measure(plan.promotes(measured), measured == Case.FROZEN));
                }
            }
            session.ledger.judge(card);
        }
    }

    private static final class Session {
        private final Members members;
        private final Peer peer;
        private final Volumes volumes;
        private final Scorecard card;
        private final Ledger ledger;

        Session(Members members, Peer peer, Volumes volumes, Scorecard card) {
            this.members = members;
            this.peer = peer;
            this.volumes = volumes;
            this.card = card;
            this.ledger = new Ledger(new Driver(peer, volumes, PATIENCE), volumes);
        }

        void create() throws IOException, InterruptedException {
            settle();
            Link link = peer.route(peer.leader()).orElseThrow();
            long startUs = Driver.nowUs();
            var inFlight = new ArrayDeque<CompletableFuture<?>>();
            for (int from = 0; from < volumes.size(); from += Peer.BATCH) {
                if (inFlight.size() == BATCHES_IN_FLIGHT) {
                    inFlight.remove().join();
                }
                inFlight.add(link.create(volumes, from, Math.min(from + Peer.BATCH, volumes.size()))
                        .orTimeout(BATCH_TIMEOUT_SECONDS, TimeUnit.SECONDS));
            }
            inFlight.forEach(CompletableFuture::join);
            card.created((Driver.nowUs() - startUs) / 1e6);
        }

        /** 200,000 promotes in all, for the compilers of the members and of the driver. */
        void warmUp() throws IOException, InterruptedException {
            for (int round = 0; round < 2; round++) {
                settle();
                ledger.play(ledger.promotes(Staircase.arrivals(volumes, WARM_UP_PER_SECOND + round, WARM_UP_SECONDS)));
            }
        }

        void climb(Staircase staircase) throws IOException, InterruptedException {
            int missed = 0;
            for (int rate : staircase.ratesPerSecond()) {
                List<Arrival> arrivals = staircase.step(volumes, rate);
                if (arrivals.size() > volumes.size()) {
                    card.problem("too few volumes for " + rate + " writes a second");
                    break;
                }
                missed = card.step(rate, measure(arrivals, false)) ? 0 : missed + 1;
                if (missed == MISSED_STEPS_TO_STOP) {
                    break;
                }
            }
            card.endOfSteps();
        }

        List<HistoryRow> measure(List<Arrival> arrivals, boolean freezeLeader)
                throws IOException, InterruptedException {
            List<Call> calls = ledger.promotes(arrivals);
            System.gc(); // The driver's garbage goes before the clock starts.
            settle();
            ProcessHandle leader = members.process(peer.leader());
            if (freezeLeader) {
                Processes.freeze(leader);
            }
            List<HistoryRow> rows = ledger.play(calls);
            if (freezeLeader) {
                Processes.thaw(leader);
            }
            settle();
            if (!ledger.audit(calls)) {
                card.problem("not every volume could be read back");
            }
            return rows;
        }

        private void settle() throws IOException, InterruptedException {
            long giveUpNs = System.nanoTime() + SETTLE_TIMEOUT.toNanos();
            for (int calm = 0; calm < SETTLED_POLLS; calm = peer.isSettled() ? calm + 1 : 0) {
                members.requireAlive();
                if (System.nanoTime() - giveUpNs > 0) {
                    throw new IOException(
                            "the members did not catch up with each other in " + SETTLE_TIMEOUT.toSeconds() + " s");
                }
                Thread.sleep(SETTLE_POLL_MS);
            }
        }
    }
}
