package dev.tidepool.witness;

import dev.tidepool.antientropy.Reanchoring;
import dev.tidepool.antientropy.Rejoin;
import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.member.KnownBoots;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.Standings;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.topology.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** Asks a node's witnesses about its disk at each start, and acts on what they say, however late they say it. */
public final class DiskCheck {

    private static final long LAST_CALL_NS = 100 * Scheduler.MS;

    /** Machines that lose power together return within about this long of each other. */
    private static final long BOOT_SPREAD_NS = 60 * Scheduler.SECOND;

    private final int self;
    private final long startedNs;

    /** A disk with no seat has forgotten no vote. It waits for no witness, or a wiped node that reboots could not refill. */
    private final boolean hadRows;

    private final Store store;
    private final Rpc rpc;
    private final Roster roster;
    private final Health health;
    private final DiskTrust trust;
    private final WitnessService witnessed;
    private final Ticker ticker;
    private final KnownBoots boots;
    private final Rejoin partners;
    private final Reanchoring anchors;
    private final Evidence evidence;
    private final StandingsPublisher standings;
    private Consumer<Finding> onFinding = finding -> {};
    private BiConsumer<String, Boolean> onStep = (step, troubling) -> {};
    private IntConsumer onOtherDisk = witness -> {};
    private Finding finding = Finding.ASKING;
    private boolean rejoined;
    private boolean waitedEnough;
    private boolean recorded;
    private boolean voting;
    private boolean proving;
    private Map<Integer, Boot> claimed = Map.of();
    private boolean catchUpBegun;
    private boolean lastCatchUpBegun;
    private int catchUpsUnderWay;
    private boolean stopped;

    /** Where the check of this start stands. The sentences are for logs and status. */
    public enum Finding {
        ASKING("it is asking its witnesses about its disk"),
        TRUSTED("nothing speaks against the seats that its disk now holds, so they count"),
        UNWITNESSED("it started with no mark, as after a reboot, so until they have rejoined its seats count only in a"
                + " quorum of 5"),
        SUSPECT("too few witnesses have spoken for it so far, or its disk has moved, so until they have rejoined its"
                + " seats count only in a quorum of 5 to 7"),
        COPY("its folder is a copy that no witnesses confirm, so the seats in it do not vote"),
        OLD(
                "a witness or its own folder shows that its log has lost synced writes, so the disk is old and the seats on it are void");

        private final String explanation;

        Finding(String explanation) {
            this.explanation = explanation;
        }

        /** For a disk whose least trusted seats, void ones aside, have this standing. */
        public static Finding of(Standing standing) {
            return switch (standing) {
                case WITHHELD -> COPY;
                case SUSPECT -> SUSPECT;
                case UNWITNESSED -> UNWITNESSED;
                case CURRENT, INTACT, VOID -> TRUSTED;
            };
        }

        public String explanation() {
            return explanation;
        }
    }

    public DiskCheck(
            Store store,
            Replicas replicas,
            DiskTrust trust,
            Roster roster,
            Health health,
            Rpc rpc,
            Dispatcher dispatcher) {
        this.store = store;
        this.rpc = rpc;
        this.roster = roster;
        this.health = health;
        this.trust = trust;
        self = replicas.node();
        startedNs = rpc.scheduler().nowNs();
        hadRows = store.size(Table.REPLICAS) > 0;
        witnessed = new WitnessService(store, trust.rebooted(), rpc, dispatcher);
        ticker = new Ticker(store, rpc, roster, health, trust, witnessed);
        partners = new Rejoin(store, replicas, health, rpc, trust);
        anchors = new Reanchoring(store, replicas, health, rpc);
        replicas.clearEarlyWhere(this::hasCaughtUp);
        SyncRequest.serve(dispatcher, store, replicas, partners::heard);
        dispatcher.reportWaitInLinks(partners::waitInLinksNs);
        rpc.allowForWaitInLinks(partners::waitInLinksNs);
        boots = replicas.boots();
        boots.onOutbid(trust::outbid);
        evidence = new Evidence(trust.lineage);
        StandingVouch.follow(roster, trust::followStandingVouch);
        standings = new StandingsPublisher(trust, roster, rpc.scheduler());
        trust.onChange(standings::changed);
        replicas.limits().onOutOfHeap(standings::outOfHeap);
        dispatcher.serve(WitnessService.SUPERSEDED, (tick, unused) -> {
            evidence.add(tick);
            review();
        });
        replicas.listen((before, after) -> trust.noteSeatIn(after, self));
        replicas.fills()
                .listen((row, before, after) -> trust.noteHolder(after.of(self).holder()));
        if (trust.lineage.copied || store.hasLostSyncs()) {
            witnessed.markRestored();
        }
    }

    /** The network must know the addresses of the witnesses before the loop next runs. */
    public void start() {
        List.copyOf(evidence.awaited()).forEach(witness -> rpc.scheduler().soon(() -> ask(witness)));
        // No seat votes before every witness has answered, or has had this long and five requests to.
        rpc.scheduler().after(Timeouts.SILENT_NS, () -> {
            waitedEnough = true;
            review();
        });
        rpc.scheduler().after(BOOT_SPREAD_NS, this::review);
        health.onChange(node -> {
            if (evidence.awaited().contains(node)) {
                rpc.scheduler().soon(this::review);
                askOnce(node, LAST_CALL_NS, () -> {});
            }
        });
        roster.view().listen(new RosterListener() {
            /** The level or the standing vouch may have changed. */
            @Override
            public void settingChanged(String name) {
                if (Standings.nodeOf(name) == null) {
                    tookName();
                }
            }

            @Override
            public void roleChanged(int node) {
                tookName();
            }

            @Override
            public void tookName() {
                rpc.scheduler().soon(DiskCheck.this::review);
            }
        });
        rejoined = trust.hasRejoined();
        trust.onChange(() -> {
            if (trust.hasRejoined() && !rejoined) {
                onStep.accept("has rejoined its cells, so its seats count in full", false);
            }
            rejoined = trust.hasRejoined();
            rpc.scheduler().soon(this::review);
        });
        if (trust.lineage.behind && !evidence.awaited().isEmpty() && !rejoins()) {
            catchUp(() -> {});
        }
        store.whenDurable(() -> {
            recorded = true;
            review();
        });
    }

    /** Ends all voting. Once {@code done} has run, the log holds every promise, so a start with the mark loses no shortcut. */
    public void stop(Runnable done) {
        stopped = true;
        partners.stop();
        anchors.stop();
        trust.withhold(true);
        ticker.stop(done);
    }

    public Finding finding() {
        return finding;
    }

    /** Tells the other nodes, along with its standings. */
    public void announceRefilling(boolean now) {
        standings.refilling(now);
    }

    /** Whether the finding is likely to improve by itself, so that an operator should wait. */
    public boolean isUnderWay() {
        if (finding == Finding.ASKING || !trust.awaitsProof()) {
            return finding == Finding.ASKING || (finding == Finding.SUSPECT && catchUpsUnderWay > 0);
        }
        long starting = evidence.awaited().stream()
                .filter(witness ->
                        isAlive(witness) && (isEarly() || !evidence.unheard().contains(witness)))
                .count();
        return finding != Finding.TRUSTED && (proving || evidence.couldBeConfirmedBy(starting));
    }

    /** Whether its seats are withheld because they came in a copy of the folder that no witnesses confirmed. */
    public boolean isUnconfirmedCopy(int incarnation) {
        return trust.isUnconfirmedCopy(incarnation);
    }

    /** Takes an operator's word for the disk. Without {@code evenIfCopied}, an unconfirmed copy's grants stay withheld. */
    public void vouch(boolean evenIfCopied) {
        trust.vouch(evenIfCopied);
    }

    public void onFinding(Consumer<Finding> listener) {
        onFinding = onFinding.andThen(listener);
    }

    /** The listener hears when the standing of any seat may have changed. */
    public void onStandings(Runnable listener) {
        trust.onChange(listener);
    }

    /** The listener is told how far the node has got, in words for a log, and whether that is a cause for concern. */
    public void onStep(BiConsumer<String, Boolean> listener) {
        onStep = listener;
    }

    /** The listener hears of each cell in which catching up found a slot open that this node had not voted in. */
    public void onOpenSlot(LongConsumer listener) {
        partners.onOpenSlot(listener);
    }

    /** The listener hears of each witness that last heard this node run on another disk. */
    void onOtherDisk(IntConsumer listener) {
        onOtherDisk = listener;
    }

    private void ask(int witness) {
        askOnce(witness, Timeouts.SILENT_NS, () -> {
            if (evidence.awaited().contains(witness) && finding != Finding.OLD) {
                rpc.scheduler()
                        .after(
                                isAlive(witness) || trust.awaitsProof() ? Pauses.ASK_AGAIN_NS : Pauses.CHORE_RETRY_NS,
                                () -> ask(witness));
            }
        });
    }

    private void askOnce(int witness, long patienceNs, Runnable then) {
        var subject = new WitnessService.Subject(self);
        long timeoutNs = rpc.answerTimes().patienceNs(patienceNs);
        rpc.ask(List.of(witness), WitnessService.ASK, Priority.HEARTBEAT, subject, timeoutNs, statement -> {
            if (statement != null) {
                evidence.add(witness, statement);
                if (finding != Finding.OLD && evidence.showsOtherDisk(statement)) {
                    onOtherDisk.accept(witness);
                }
                review();
            }
            then.run();
        });
    }

    private void review() {
        if (stopped || !recorded) {
            return;
        }
        if (evidence.takeContradiction()) {
            witnessed.markRestored();
            partners.stop();
            anchors.stop();
            trust.condemn();
            goOnAsOld();
        } else if (store.hasLostSyncs() && finding != Finding.OLD) {
            goOnAsOld();
        }
        if (finding == Finding.OLD) {
            return;
        }
        boolean mayBeRestoredUnseen = lacksWordFromAnotherZone();
        if (mayBeRestoredUnseen && hadRows) {
            if (waitedEnough && trust.noteLongWait()) {
                onStep.accept("does not vote until it hears from another zone, or is vouched for", true);
            }
            return;
        }
        // With a mark the witnesses only guard against a copy that ran elsewhere, which any three would know of.
        if (waitedEnough || evidence.heardAll() || (!trust.awaitsProof() && evidence.confirmed())) {
            beginVoting(!mayBeRestoredUnseen);
            anchors.follow(trust.carriedOver());
            advance();
            // A seat that counts in full needs ticks, and those move the end that the witnesses are asked about.
            if (!trust.awaitsProof() || (!proving && !(hadRows && awaitsReturningWitnesses()))) {
                trust.beginIncarnationUnlessProven();
                rejoinIfDue();
            }
            if (!trust.awaitsProof() && trust.lineage.behind && !lastCatchUpBegun) {
                lastCatchUpBegun = true;
                catchUp(() -> unlessEnded(trust::noteCaughtUp));
            }
            Standing standing = trust.ofOldSeats();
            if (standing.isProven() || !expectsBetterSoon()) {
                conclude(Finding.of(standing));
            }
        }
    }

    private void goOnAsOld() {
        beginVoting(true);
        conclude(Finding.OLD);
    }

    /** Seven suspects are a quorum, so the seats of a zone that may have been restored as a whole must not vote at all. */
    private boolean lacksWordFromAnotherZone() {
        if (witnessed.isCredible() || trust.ofOldSeats() != Standing.SUSPECT || StandingVouch.isGiven(roster.view())) {
            return false;
        }
        if (!evidence.asksAny(this::speaksForAnotherZone)) {
            // Its witnesses there have left. If this log is old, the true one has gone on with their successors.
            for (int successor : WitnessChoice.of(roster, node -> false)) {
                if (speaksForAnotherZone(successor)) {
                    evidence.awaitAlso(successor);
                    rpc.scheduler().soon(() -> ask(successor));
                }
            }
        }
        return evidence.lacksWordFromOutside(this::speaksForAnotherZone);
    }

    /** A drained or removed node may have been stopped for good. */
    private boolean speaksForAnotherZone(int witness) {
        NodeInfo node = roster.view().node(witness);
        return node != null
                && roster.view().role(witness) == NodeRole.ACTIVE
                && !node.site().zone().equals(roster.self().site().zone());
    }

    /** A suspect seat is safe whatever its disk lacks, so neither votes nor renewal wait for the catching up. */
    private void beginVoting(boolean speaksForOthers) {
        if (speaksForOthers) {
            witnessed.becomeCredible();
        }
        if (trust.needsTicks()) {
            ticker.start();
        }
        if (!voting) {
            voting = true;
            trust.withhold(false);
            onStep.accept("has begun to vote", false);
        }
    }

    /** Takes a suspect seat towards unwitnessed: by the witnesses' word. The partners' votes do the rest. */
    private void advance() {
        if (trust.awaitsProof()) {
            if (!proving && (evidence.confirmed() || (evidence.sharedOutage() && !trust.lineage.copied))) {
                proving = true;
                // A cut may have just healed, and the witnesses that are nearest answer first.
                evidence.unheard().forEach(witness -> askOnce(witness, LAST_CALL_NS, () -> {}));
                rpc.scheduler().after(evidence.heardAll() ? 0 : LAST_CALL_NS, () -> unlessEnded(trust::prove));
            }
        }
    }

    /** What a seat may have lost is with its own cell's members, so it need not wait for the node's other partners. */
    private boolean hasCaughtUp(ReplicaRow row) {
        return lastCatchUpBegun && partners.hasCaughtUp(row) && trust.isConfirmed(partners.incarnationOf(row));
    }

    /** Under the standing vouch a boot would gain nothing. */
    private boolean rejoins() {
        return roster.view().protocol() >= Protocol.OLDEST
                && (!StandingVouch.isGiven(roster.view()) || roster.freshness().isCrossChecked());
    }

    /** The boot of a twin that is about to be refused would silence the real node. */
    private boolean isListed() {
        return roster.self().equals(roster.view().node(self));
    }

    private void rejoinIfDue() {
        Map<Integer, Boot> claims = rejoins() && isListed() ? trust.claimSeats() : claimed;
        if (!claims.equals(claimed)) {
            claimed = claims;
            claims.forEach(boots::hold);
            catchUpBegun = false;
            catchUp(() -> {});
        }
    }

    private boolean expectsBetterSoon() {
        if (catchUpsUnderWay > 0 || !trust.awaitsProof()) {
            return catchUpsUnderWay > 0;
        }
        // Witnesses that started with this node need a moment to become credible.
        return proving || (!waitedEnough && couldBeConfirmed());
    }

    /** A hold has an end, but a witness that runs may be beyond a cut for good. */
    private boolean awaitsReturningWitnesses() {
        return evidence.couldBeConfirmedBy(evidence.awaited().stream()
                .filter(witness -> isEarly() ? isAlive(witness) : health.state(witness) == NodeState.HELD)
                .count());
    }

    private boolean isEarly() {
        return rpc.scheduler().nowNs() - startedNs < BOOT_SPREAD_NS;
    }

    private boolean couldBeConfirmed() {
        return evidence.couldBeConfirmedBy(
                evidence.awaited().stream().filter(this::isAlive).count());
    }

    private void catchUp(Runnable then) {
        catchUpsUnderWay++;
        Runnable done = () -> {
            catchUpsUnderWay--;
            then.run();
            review();
        };
        if (catchUpBegun) {
            partners.finish(done);
        } else {
            catchUpBegun = true;
            partners.start(trust.lineage.behind, done);
        }
    }

    private void unlessEnded(Runnable step) {
        if (finding != Finding.OLD && !stopped) {
            step.run();
        }
    }

    private boolean isAlive(int witness) {
        return health.state(witness) != NodeState.DOWN;
    }

    private void conclude(Finding found) {
        if (found != finding) {
            finding = found;
            onFinding.accept(found);
            // These two speak of the time until the seats have rejoined.
            if (!trust.hasRejoined() || (found != Finding.UNWITNESSED && found != Finding.SUSPECT)) {
                onStep.accept("finds that " + found.explanation(), found != Finding.TRUSTED);
            }
        }
    }
}
