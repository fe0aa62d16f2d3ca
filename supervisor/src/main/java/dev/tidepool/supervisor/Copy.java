package dev.tidepool.supervisor;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.supervisor.Note.Beat;
import dev.tidepool.supervisor.Note.Echo;
import dev.tidepool.supervisor.Order.Mirroring;
import dev.tidepool.topology.Names;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rule, for one server's copy of one volume. {@link #step} looks at the present state and starts the next task, so
 * there is no sequence that a crash could leave half done. One thread owns it. See testing/model/supervisor.pml.
 */
final class Copy {
    static final long BEAT_MS = 200;
    static final long RETRY_MS = 5 * BEAT_MS;

    /** A pair rests once no host has used it for this long, which is longer than a driver lets a mirror stall. */
    private static final long REST_MS = 8 * RETRY_MS;

    /** How often a resting pair's drivers are asked. A host's request ends the rest at once. */
    private static final long RESTING_RENEWAL_MS = 10 * RETRY_MS;

    /** How long a primary waits for a peer that stopped cleanly, before it copies all blocks to another. */
    static final long RETURN_MS = 60 * RETRY_MS;

    /** In a switchover, each is silent while it drains and saves. A slow disk should not cost the volume a copy. */
    private static final long SWITCH_MS = 4 * RETRY_MS;

    /** A secondary that has restarted waits this much longer, so that after a power cut the two compare their counts. */
    private static final long RESTART_MS = 6 * RETRY_MS;

    private static final long LARGE_BYTES = 256 << 20;

    private final String me;
    private final String volume;
    private final World world;
    private final Silence silence;
    private final Store store;
    private final Facts facts;
    private final Move move;
    private final Tally tally;
    private final Standing standing;
    private final Restart restart;
    private final Setbacks setbacks;
    private @Nullable Link link;
    private String trouble = "";
    private long heardMs;
    private long stirredMs;
    private long nextBeatMs;
    private long renewedMs;
    private long nextRecruitMs;
    private long releasedInEpoch;
    private long linkedInEpoch;
    private long strayEpoch;
    private long strayUntilMs;

    /** The secondary that a new volume named. No host is served until it has its copy, or has failed. */
    private @Nullable String awaited;

    /** What this copy was the same as, at its last fence. */
    private Saved.@Nullable Twin twin;

    /** Whether hosts may have changed it since. Only the driver knows which blocks, and only until the next fence. */
    private boolean served;

    private String hostsKey = "";
    private boolean stopping;

    Copy(String me, Saved saved, Progress progress, World world) {
        this.me = me;
        this.world = world;
        volume = saved.volume();
        silence = world.silence();
        store = new Store(saved, world);
        facts = new Facts(world);
        move = new Move(store, world);
        tally = new Tally(me, progress, store, world);
        standing = new Standing(me, store, facts, tally, world);
        restart = new Restart(store, tally, standing, world);
        setbacks = new Setbacks(world);
        twin = saved.twin();
        heardMs = world.nowMs() + (saved.whole() && !leads() ? RESTART_MS : 0);
    }

    /** Call it after each event and callback, and at least twice in a beat unless it {@link #rests}. */
    void step() {
        if (!isPulsed()) {
            stir();
        }
        facts.refresh();
        beat();
        restart.step(served || (link != null && link.sealed));
        if (!isForeign()) {
            tally.step(link != null && link.sealed, hears(), served, facts.lastServed == null, rests());
        }
        Saved saved = store.saved;
        if (store.busy()) {
            return;
        }
        if (store.mustFence || (isForeign() && (store.open() || link != null))) {
            if (link != null && link.started && leads() && !isBound()) {
                nextRecruitMs = setbacks.add(link); // A host's slow request can stall the driver at each try.
            }
            fence();
        } else if (store.mustClear) {
            store.clear();
        } else if (saved.whole() && (store.state.altered() || standing.wentBack())) {
            world.log("its blocks were lost, copied from other files or put back from an image, so it is not whole");
            twin = null;
            fence(false, () -> store.save(saved.asFormer().withTwin(null)));
        } else if (link != null && (link.parting || stopping)) {
            part(link);
        } else if (stopping && store.open()) {
            fence();
        } else if (!Objects.equals(saved.twin(), stopping ? twin : null)) {
            store.save(saved.withTwin(stopping ? twin : null));
        } else if (!stopping) {
            tend(saved, facts.record);
        }
    }

    private void tend(Saved saved, @Nullable VolumeRecord record) {
        if (standing.isAhead() && !saved.kept()) {
            store.save(saved.asKept());
        } else if (standing.isUselessFirstCopy()) {
            world.log("the epoch changed while it made the first copy, which no host has used, so that is dropped");
            store.drop(saved.withPartialBlocks(0));
        } else if (isForeign()) {
            dropIfDeleted(saved);

        } else if (record != null && record.epoch() > saved.record().epoch()) {
            if (!outlasts(record) && restart.mayAdopt(record)) {
                adopt(record);
            }
        } else if (saved.record().equals(record) && standing.isDeclared() && store.hasBlocks() && !store.whole()) {
            takeWord(saved);
        } else if (saved.record().equals(record) && leads()) {
            lead(saved.record());
        } else if (saved.record().equals(record)) {
            follow(saved.record());
        }
    }

    private void takeWord(Saved saved) {
        long first = facts.firstEpoch != 0 ? facts.firstEpoch : saved.firstEpoch();
        if (saved.partial()) {
            report("it is not trusted, as a catch-up may have left it a mixture of two times. Name another server,"
                    + " or see docs/copies.md if no other copy is left");
        } else if (saved.size() == Saved.UNPROVED) {
            report("it is not trusted, as release 0.7.0 may have left it half made. Name another server");
        } else if (store.state.altered()) {
            store.drive(new Order.Accept(), () -> {});
        } else {
            world.log("an operator has declared this copy good");
            store.save(saved.withWholeBlocks(first != 0 ? first : saved.record().epoch(), store.state.size()));
        }
    }

    /** The agent is about to exit. Returns whether all is done that spares this copy a full copying. */
    boolean stop() {
        stopping = true;
        step();
        return link == null && !store.busy();
    }

    long epoch() {
        return store.saved.record().epoch();
    }

    /** The server that this primary's writes also go to. */
    @Nullable
    String mirror() {
        return link != null && link.started ? link.peer : null;
    }

    void heardOf(long epoch) {
        facts.heardOf(epoch);
    }

    /** See {@link Lull}. */
    void raiseCounts(Runnable done) {
        stir();
        tally.raiseBoth(() -> facts.putCounts(tally.saved, store.saved.record(), done));
    }

    /** Runs the task once the mirror has echoed a later beat. No clock is involved, so no pause fools it. */
    void confirm(Runnable done) {
        if (link != null) {
            stir();
            link.await(done);
            nextBeatMs = 0;
        }
    }

    /** A host looks for the volume. Returns where it is served, if here. */
    Optional<Note.Here> where() {
        stir();
        if (leads() && store.open() && !store.mustFence && served) {
            return Optional.of(new Note.Here(volume, store.saved.firstEpoch(), store.state.port(), hostsKey));
        }
        if (facts.firstEpoch == 0 || isForeign()) {
            facts.doubt(); // No watch tells of a key.
        }
        return Optional.empty();
    }

    /** Whether it will soon promote, unless its peer is heard again. */
    boolean missesPeer() {
        return link != null && link.sealed && silentFor(3 * BEAT_MS);
    }

    @Nullable
    String sealedPeer() {
        return link != null && link.sealed ? link.peer : null;
    }

    /** The same at both ends, while they have one link in one epoch. */
    int mark() {
        return link == null ? 0 : Long.hashCode(link.ticket + epoch());
    }

    /** Whether its next beat would say nothing new. */
    boolean leadsSteadily() {
        return link != null
                && leads()
                && isSteady(link)
                && link.whole
                && !link.broken
                && isAttached(link)
                && hears()
                && !move.isUnderWay();
    }

    /** Returns whether this is still that link's mirror. */
    boolean takePulse(int mark) {
        if (link == null || mark != mark() || leads() || !isSteady(link)) {
            return false;
        }
        heardMs = world.nowMs();
        link.pulsedMs = heardMs;
        return true;
    }

    void takeKept(int mark, Note.Kept kept) {
        if (link != null && mark == mark() && leads()) {
            heardMs = Math.max(heardMs, kept.sentMs());
            link.pulsedMs = Math.max(link.pulsedMs, kept.sentMs());
            link.evacuated = kept.evacuated();
        }
    }

    /** The peer's process is gone, so its silence need not be waited for. Unless a host wants it, it waits for its turn. */
    void lose(String peer, boolean inTurn) {
        if (heardMs != 0 && peer.equals(sealedPeer()) && (inTurn || world.isWanted())) {
            heardMs = 0;
            step();
        }
    }

    /** That server has a former copy. A copying to another is given up for it, if most of a large one is left. */
    void prefer(String server, long leftBytes) {
        if (link != null && leads() && !isBound() && !link.peer.equals(server)) {
            link.broken |= leftBytes > Math.max(LARGE_BYTES, store.state.size() / 2);
        }
    }

    /** Whether pulses do all that it needs, as no host has used the pair for a time. */
    boolean rests() {
        return isPulsed() && world.nowMs() - stirredMs >= REST_MS;
    }

    private boolean isSteady(Link some) {
        return some.sealed && store.whole() && !store.mustFence && !isUnfit();
    }

    /** One pulse may be lost. After two, the link has beats of its own again. */
    private boolean isPulsed() {
        return link != null && !link.evacuated && world.nowMs() - link.pulsedMs < 5 * silence.beatMs() / 2;
    }

    /** A host uses the volume. */
    void stir() {
        stirredMs = world.nowMs();
    }

    boolean isCopying() {
        return nextRecruitMs == Long.MAX_VALUE
                || move.isUnderWay()
                || (leads() && link != null && !link.synced && (link.resumes == 0 || link.started));
    }

    /** Whether hosts wait for a new volume's second copy. */
    boolean isOpening() {
        return awaited != null;
    }

    /** Whether nothing is lost if it is forgotten until a host or a primary names the volume again. */
    boolean isIdle() {
        boolean empty = store.saved.firstEpoch() == 0
                && !(isNew() && store.saved.record().hasCopyOn(me));
        boolean foreign = isForeign() && !(hasRecord() && facts.mayProveDeletionOf(store.saved));
        return (isForeign() ? foreign : empty)
                && link == null
                && !store.busy()
                && !store.open()
                && silentFor(SWITCH_MS);
    }

    /** The sender has been authenticated. */
    void take(String from, Note note) {
        VolumeRecord record = store.saved.record();
        if (note instanceof Beat beat) {
            onBeat(from, beat);
        } else if (note instanceof Echo echo) {
            onEcho(echo);
        } else if (note instanceof Note.Count count) {
            if (count.asks() || count.own() != tally.saved.heard()) {
                stir();
            }
            tally.take(from, count, isForeign());
        } else if (note instanceof Note.Ready ready) {
            giveBack(from, ready.epoch());
        } else if (note instanceof Note.Bye bye && link != null) {
            link.parting |= link.sealed && bye.ticket() == link.ticket;
        } else if (note instanceof Note.Broken broken && link != null && broken.ticket() == link.ticket) {
            link.givenUpMs = Math.min(link.givenUpMs, world.nowMs() + silence.ms());
        } else if (note instanceof Note.Leave && leads() && link != null && link.whole && record.secondary() != null) {
            world.send(from, new Note.Release(volume, record.epoch()));
        } else if (note instanceof Note.Release release && from.equals(record.primary())) {
            releasedInEpoch = release.epoch();
            facts.heardOf(release.epoch());
        }
    }

    /** The attach makes nobody whole. The other copy judges that by the cell, and then promotes. */
    private void giveBack(String to, long epoch) {
        facts.heardOf(epoch);
        boolean lacksBlocks = !store.mustFence && !store.whole() && !standing.isDeclared();
        boolean cannotAdopt = store.saved.record().epoch() < epoch && (store.cannotSave || isUnfit());
        if (new VolumeRecord(epoch, me, null).equals(facts.record)
                && facts.lastServed != null
                && facts.lastServed.epoch() < epoch
                && (lacksBlocks || cannotAdopt || isForeign())) {
            facts.change(new Action.Attach(me, epoch, to), reply -> {});
        }
    }

    private void onEcho(Echo echo) {
        move.take(echo);
        if (link == null || !leads() || !link.take(echo)) {
            return;
        }
        heardMs = Math.max(heardMs, echo.sentMs());
        if (echo.promises()) {
            link.confirm(echo);
        }
    }

    private void onBeat(String from, Beat beat) {
        facts.heardOf(beat.epoch());
        if (leads() || store.mustFence || isUnfit()) {
            return;
        }
        boolean current = beat.epoch() == store.saved.record().epoch();
        if (current && beat.ticket() == 0 && (link == null || link.offer != beat.offer()) && !decideOn(from, beat)) {
            return;
        }
        if (link != null && link.offer == beat.offer() && (beat.ticket() == 0 || beat.ticket() == link.ticket)) {
            link.sealed |= beat.sealed();

            twin = link.sealed ? null : twin;
            if (beat.hears()) {
                heardMs = world.nowMs();
            }
            boolean whole = link.sealed && store.saved.whole();
            world.send(
                    link.peer,
                    new Echo(
                            volume,
                            link.offer,
                            link.ticket,
                            link.port,
                            whole,
                            world.isEvacuated(),
                            beat.hears(),
                            beat.sentMs(),
                            beat.serial()));
        } else if (current && !store.busy()) {
            world.send(from, new Echo(volume, beat.offer(), 0, 0, false, false, false, 0, 0));
        }
    }

    /** Takes an offer or turns it down. Returns false if it is too early to say. */
    private boolean decideOn(String from, Beat offer) {
        Saved saved = store.saved;
        if (facts.firstEpoch == 0) {
            facts.doubt();
        }
        if (store.busy() || facts.firstEpoch == 0 || !saved.record().equals(facts.record)) {
            return false;
        }
        // A copy that may promote is never overwritten.
        boolean mayPromote = saved.record().hasCopyOn(me) || saved.mirror() != null;
        var offered = new Saved.Twin(from, offer.resumes());
        // Only a primary that has drained a link offers to resume it.
        boolean alike = offered.equals(twin) || (link != null && store.whole() && offered.equals(link.twin()));
        boolean fits = offer.resumes() == 0 ? !mayPromote : alike && store.state.size() == offer.size();
        if (fits && !isForeign() && from.equals(saved.record().primary())) {
            // Until the new link is sealed, a switchover back may resume either. Its peer knows if it has served.
            twin = offer.resumes() != 0 ? offered : null;
            if (store.open()) {
                fence();
                return false;
            }
            facts.doubt(); // The primary has put its key by now, which may show that it lacks writes of this copy.
            link = new Link(from, offer.offer(), offer.resumes());
            link.ticket = world.draw();
            link.size = offer.size();
            twin = store.whole() ? twin : null;
            heardMs = world.nowMs();
        }
        return true;
    }

    /**
     * Some program has attached a server that has no blocks. The pair keeps its link for a time, in which the primary
     * attaches its mirror again. A `trust-copy` shows in the key, and is left alone.
     */
    private boolean outlasts(VolumeRecord next) {
        VolumeRecord mine = store.saved.record();
        String named = next.secondary();
        if (link == null || named == null || named.equals(mine.secondary()) || Names.isStandIn(named)) {
            return false;
        }
        boolean healthy = isSteady(link)
                && !link.broken
                && !link.parting
                && !stopping
                && hears()
                && store.saved.mirror() == null
                && mine.hasCopyOn(me)
                && mine.hasCopyOn(link.peer);
        boolean lastToServe =
                facts.hasKeysOf(next) && facts.lastServed != null && facts.lastServed.epoch() == mine.epoch();
        if (!healthy || !lastToServe || !next.primary().equals(mine.primary())) {
            return false;
        }
        if (strayEpoch != next.epoch()) {
            strayEpoch = next.epoch();
            strayUntilMs = world.nowMs() + SWITCH_MS;
        }
        if (leads() && world.nowMs() < strayUntilMs) {
            report(named + " was attached in epoch " + next.epoch()
                    + " with no copy, so that is undone. See `tidepool move`");
            facts.change(new Action.Attach(me, next.epoch(), link.peer), reply -> {});
        }
        return world.nowMs() < strayUntilMs;
    }

    /** Stops what the new record does not allow, and only then saves it. */
    private void adopt(VolumeRecord next) {
        Saved saved = store.saved;
        Link old = link;
        Saved judged = standing.in(next);
        boolean samePair = old != null
                && (old.sealed
                        || (old.resumes != 0
                                && saved.record().hasCopyOn(me)
                                && saved.record().hasCopyOn(old.peer)))
                && store.whole()
                && judged.whole()
                && next.hasCopyOn(me)
                && next.hasCopyOn(old.peer);
        boolean willLead = next.primary().equals(me);
        boolean stillReceives = old != null && old.before != null && old.ticket == 0;
        if (old != null && samePair && leads() && !willLead && !stillReceives) {
            stepDown(old);
            return;
        }
        if (!samePair && (old != null || store.open())) {
            fence();
            return;
        }
        world.log("epoch " + next.epoch() + ", primary " + next.primary() + ", "
                + (next.secondary() == null ? "no secondary" : "secondary " + next.secondary()));
        if (saved.whole() && !judged.whole() && next.hasCopyOn(me)) {
            world.log("others may have served without it since epoch " + saved.wholeIn() + ", so it is not whole");
        }
        store.save(judged, () -> {
            heardMs = world.nowMs() + (twin != null && next.hasCopyOn(me) && !willLead ? SWITCH_MS : 0);
            boolean led = saved.record().primary().equals(me);
            if (old != null && willLead && !led) {
                offerTo(old.peer, old.ticket).before = old;
            } else if (old != null && led && !willLead) {
                link = old.before;
            } else if (old == null && willLead && store.whole() && twin != null && next.hasCopyOn(twin.server())) {
                offerTo(twin.server(), twin.ticket());
            }
        });
    }

    /** Ends a link so that the new primary can turn it round. */
    private void stepDown(Link old) {
        if (served) {
            drain(old, () -> {});
        } else {
            fence();
            twin = old.ticket != 0 ? old.twin() : twin;
        }
    }

    private void lead(VolumeRecord record) {
        Saved saved = store.saved;
        if (!store.whole()) {
            create(record);
            return;
        }
        if (facts.firstEpoch != 0 || facts.holds(LastServed.unserved(saved.firstEpoch()), record)) {
            facts.mendFirstEpoch(saved.firstEpoch(), record);
        }
        if (facts.firstEpoch == 0) {
            return;
        }
        if (saved.partial()) {
            store.save(saved.withWholeBlocks(saved.firstEpoch(), saved.size()));
            return;
        }
        if (served) {
            facts.mendSize(store.state.size(), record);
        }
        if (link != null && !link.peer.equals(record.secondary())) {
            link.vet(world);
            link.broken |= link.evacuated && link.resumes == 0 && awaited == null && !isBound();
        } else if (link != null && link.broken && link.ticket == 0 && twin != null && twin.ticket() != link.resumes) {
            Link before = link.before; // Its peer never heard that the link before was taken.
            offerTo(twin.server(), twin.ticket()).before = before;
        }
        // A primary that has lost its end of the link may be the faulty one, so it lets the secondary go first.
        boolean lost =
                link == null ? silentFor(2 * silence.orUsual().ms()) : link.broken || silentFor(patienceWith(link));
        if (lost && link != null) {
            world.shun(link);
            awaited = null;
            if (callOffMove(link)) {
                return;
            }
        }
        if (lost && isBound()) {
            promote(); // It blocks nothing: a peer that returns while Tidepool is down is mirrored to as before.
        }
        if (link != null && link.whole && link.peer.equals(record.secondary()) && !lost && hears() && store.open()) {
            evacuate(link, record);
        }
        if (link == null && !isBound()) {
            serve();
            recruit();
        } else if (link != null && lost && !isBound()) {
            nextRecruitMs = store.state.mirror() == Mirroring.BROKEN ? setbacks.add(link) : nextRecruitMs;
            store.mustFence = link.started;
            twin = null;
            link = null;
        } else if (link != null && !store.busy()) {
            mirror(link, record);
        }
    }

    /** Only a secondary is moved, so a primary that must go becomes one first. */
    private void evacuate(Link secondary, VolumeRecord record) {
        Link spare = move.step(secondary, facts.destinationIn(record));
        if (spare != null && facts.areFresh()) {
            handOver(secondary, spare);
        } else if (world.isEvacuated() && !secondary.evacuated && world.mayMove()) {
            facts.change(new Action.Switchover(me, record.epoch()), reply -> {});
        }
    }

    /** Either of the two may be let promote until the attach is answered, so no host is served meanwhile. */
    private void handOver(Link secondary, Link spare) {
        twin = null;
        served = false;
        store.drive(new Order.Fence(true), () -> {
            Order.State drained = store.state;
            store.state = drained.fenced();
            if (drained.spare() == Mirroring.SYNCED) {
                store.save(store.saved.withMirror(spare.peer), () -> {
                    link = spare.drained();
                    linkedInEpoch = store.saved.record().epoch();
                    nextBeatMs = 0;
                    move.retire(secondary);
                });
            } else {
                world.log("the move to " + spare.peer + " is given up, as the drain ended with " + drained);
                move.end();
                link = secondary.drained();
                store.mustFence = drained.mirror() != Mirroring.SYNCED;
            }
        });
    }

    /** The spare's attach may be under way, so no host is served until one of the secondary has ended the epoch. */
    private boolean callOffMove(Link spare) {
        Link secondary = move.callOff();
        if (secondary != null) {
            world.log("the move to " + spare.peer + " is given up, as it could not be attached");
            link = secondary;
            heardMs = world.nowMs();
            store.drive(new Order.Fence(false), () -> {});
        }
        return secondary != null;
    }

    private long patienceWith(Link to) {
        if (to.resumes == 0 || to.ticket != 0) {
            return (to.whole ? silence : silence.orUsual()).patienceMs();
        }
        return isBound() ? SWITCH_MS : RETURN_MS;
    }

    /** A new volume begins with one copy, and gets its second as any other does. */
    private void create(VolumeRecord record) {
        if (!isNew()) {
            report("it is the primary, but is not whole, and serves nothing. See `tidepool trust-copy`");
        } else if (facts.size == 0) {
            report("it is new, and its key size holds no size such as 64M or 10G");
        } else if (record.secondary() != null) {
            awaited = record.secondary();
            promote();
        } else {
            // An attach from before this server lost its disk may be under way. Being bound, it ends the epoch first.
            boolean again = facts.firstEpoch != 0;
            store.create(record.epoch(), facts.size, () -> {
                Saved made = store.saved
                        .withWholeBlocks(record.epoch(), store.state.size())
                        .asPartial();
                store.keep(again ? made.withMirror(me) : made);
            });
        }
    }

    private void mirror(Link to, VolumeRecord record) {
        if (!to.started && to.port != 0) {
            if (to.before != null) {
                to.before = null;
                store.drive(new Order.Fence(false), () -> {});
            } else if (isBound() || (to.cleared && (to.resumes == 0 || world.mayCopy()))) {
                to.started = true;
                store.drive(new Order.Mirror(world.hostOf(to.peer), to.port, to.key(), to.copies), () -> {});
            }
        } else if (to.synced && !isBound()) {
            setbacks.clear();
            store.save(store.saved.withMirror(to.peer), () -> renewedMs = 0);
        } else if (to.started || !isBound()) {
            serve();
        }
        if (to.whole && !to.broken && !isAttached(to)) {
            facts.change(
                    new Action.Attach(me, record.epoch(), to.peer),
                    reply -> to.broken |= (reply instanceof Reply.Refused refused
                                    && refused.why().refusesServer())
                            || (reply instanceof Reply.NotApplied failed
                                    && failed.reason() == Reply.Reason.NO_SUCH_SERVER));
        }
    }

    private void serve() {
        VolumeRecord record = store.saved.record();
        boolean due = record.secondary() == null ? awaited == null : link != null && isAttached(link);
        boolean known = due && facts.holds(standing.asServing(linkedInEpoch), record);
        if (known && !tally.isRising()) {
            facts.putCounts(tally.saved, record, () -> {});
        }
        if (known && !store.open()) {
            hostsKey = Link.keyOf(world.draw(), world.draw());
            served = true;
            renewedMs = link == null ? world.nowMs() : renewedMs;
            store.drive(new Order.Serve(hostsKey, isPaired()), () -> awaited = null);
        } else if (store.open() || (link != null && link.started)) {
            renew();
        }
    }

    private void renew() {
        long gapMs = link != null && leads() ? BEAT_MS : 2 * BEAT_MS;
        if (link == null || link.sealed) {
            gapMs = rests() ? RESTING_RENEWAL_MS : Math.max(gapMs, world.renewalGapMs());
        }
        if (world.nowMs() - renewedMs < gapMs) {
            return;
        }
        renewedMs = world.nowMs();
        long changes = store.state.changes();
        store.drive(new Order.Renew(isPaired()), () -> {
            if (store.state.changes() != changes) {
                stir();
            }
            if (link != null && leads()) {
                link.broken |= store.state.mirror() == Mirroring.BROKEN;
                link.synced = store.state.mirror() == Mirroring.SYNCED;
                link.sealed |= link.synced && isBound(); // Only now are the gates sure to hold reads.
            }
        });
    }

    private void recruit() {
        if ((!store.open() && awaited == null) || world.nowMs() < nextRecruitMs) {
            return;
        }
        if (twin != null) {
            offerTo(twin.server(), twin.ticket());
        } else if (world.mayCopy()) {
            nextRecruitMs = Long.MAX_VALUE;
            world.recruit(awaited, me, server -> {
                nextRecruitMs = world.nowMs() + RETRY_MS;
                if (server != null
                        && link == null
                        && leads()
                        && !isBound()
                        && store.saved.record().equals(facts.record)) {
                    offerTo(server, 0);
                }
            });
        }
    }

    private Link offerTo(String server, long resumes) {
        link = new Link(server, world.draw(), resumes);
        linkedInEpoch = store.saved.record().epoch();
        heardMs = world.nowMs();
        return link;
    }

    private void beat() {
        long now = world.nowMs();
        if (link != null && leads() && !store.mustFence && !(isUnfit() && link.whole) && now >= nextBeatMs) {
            nextBeatMs = now + (link.isAwaited() ? BEAT_MS / 10 : silence.beatMs());
            if (isPulsed() && leadsSteadily() && !link.isAwaited()) {
                return;
            }
            world.send(link.peer, link.beat(store, hears(), now));
            if (link.broken && link.sealed) {
                world.send(link.peer, new Note.Broken(volume, link.ticket));
            }
            move.beat();
        }
    }

    private void follow(VolumeRecord record) {
        Saved saved = store.saved;
        boolean silent = silentFor((link != null && link.sealed ? silence : silence.orUsual()).ms());
        boolean opens = record.hasCopyOn(me) && isNew() && facts.size != 0;
        if (opens && world.nowMs() >= nextBeatMs) {
            nextBeatMs = world.nowMs() + BEAT_MS;
            world.send(
                    record.primary(),
                    new Note.Count(volume, record.epoch(), 0, 0, 0, false)); // No host may have asked it.
        }
        if ((silent || (link != null && world.nowMs() >= link.givenUpMs))
                && (opens || (record.hasCopyOn(me) && store.whole()))) {
            promote();
        }
        if (store.busy()) {
            return;
        }
        if (link != null && silent && !record.hasCopyOn(me)) {
            fence();
        } else if (link != null) {
            receive(link);
        } else if (saved.firstEpoch() != 0 && !record.hasCopyOn(me)) {
            leave(record);
        }
    }

    private void leave(VolumeRecord record) {
        if (releasedInEpoch == record.epoch() && !store.saved.whole()) {
            store.drop(store.saved.withPartialBlocks(0));
        } else if (store.saved.wholeUntil() != 0 && !standing.hasEveryWrite(record)) {
            store.save(store.saved.asFormer()); // A restore would reset the key.
        } else if (world.nowMs() >= nextBeatMs) {
            nextBeatMs = world.nowMs() + RETRY_MS;
            world.send(record.primary(), new Note.Leave(volume));
            if (store.saved.wholeUntil() != 0 && store.isIntact() && !isUnfit()) {
                world.send(record.primary(), new Note.Ready(volume, record.epoch()));
            }
        }
    }

    private void dropIfDeleted(Saved saved) {
        if (!hasRecord() || !facts.provesDeletionOf(saved)) {
            if (saved.firstEpoch() != 0 && !facts.mayProveDeletionOf(saved)) {
                report(Objects.requireNonNull(standing.whyForeign()));
            }
        } else {
            report("it was deleted, so its blocks are dropped");
            twin = null;
            store.drop(Saved.nothing(volume));
        }
    }

    /** Ends a link in good order. Whoever stays promotes at once. */
    private void part(Link old) {
        if (!old.sealed || (!leads() && !old.parting && silentFor(silence.patienceMs()))) {
            fence();
        } else if (leads()) {
            drain(old, () -> {
                world.send(old.peer, new Note.Bye(volume, old.ticket));
                heardMs = 0;
            });
        } else if (old.parting) {
            fence();
            // The fence discards a new copy that has yet to take a former one's place.
            twin = store.whole() ? old.twin() : null;
            heardMs = 0;
        } else if (world.nowMs() >= nextBeatMs) {
            nextBeatMs = world.nowMs() + BEAT_MS;
            world.send(old.peer, new Note.Bye(volume, old.ticket));
        }
    }

    private void drain(Link old, Runnable then) {
        fence(true, () -> {
            twin = store.state.mirror() == Mirroring.SYNCED ? old.twin() : null;
            store.state = store.state.fenced();
            then.run();
        });
    }

    private void receive(Link from) {
        Saved saved = store.saved;
        if (!from.started && from.resumes == 0) {
            from.started = true;
            store.create(facts.firstEpoch, from.size, () -> {});
        } else if (from.resumes != 0 && !saved.whole() && !saved.partial()) {
            store.save(saved.asTorn()); // A catch-up writes in place, and not in the order in which hosts wrote.
        } else if (from.port == 0) {
            store.drive(new Order.Receive(from.key()), () -> from.port = store.state.port());
        } else if (from.sealed && !saved.whole()) {
            store.keep(
                    saved.withWholeBlocks(facts.firstEpoch, store.state.size()).withMirror(me));
        } else {
            renew();
        }
    }

    /** A server that drops its peer must be able to save the new record, and be where hosts look for it. No volume goes to a full disk. */
    private void promote() {
        var promote = new Action.Promote(me, store.saved.record().epoch());
        if (!isUnfit() && !world.isReplaced() && restart.mayPromote()) {
            store.prove(!leads() && store.saved.whole(), () -> facts.change(promote, reply -> {}));
        }
    }

    private void fence() {
        fence(false, () -> store.mustFence = false);
    }

    private void fence(boolean drain, Runnable then) {
        awaited = null;
        link = null;
        move.end();
        twin = served ? null : twin;
        served = false;
        store.drive(new Order.Fence(drain), then);
    }

    /** Blocks must not go on changing under a count that stands still, or no image from that time could be exposed. */
    private boolean isUnfit() {
        return world.isUnfit() || tally.cannotSave;
    }

    private boolean hasRecord() {
        return store.saved.record().epoch() != 0;
    }

    private boolean isPaired() {
        return link != null && leads() && isBound();
    }

    boolean leads() {
        return store.saved.record().primary().equals(me);
    }

    /** Whether Tidepool could let another server promote, now or after an attach that is under way. */
    private boolean isBound() {
        return store.saved.record().secondary() != null || store.saved.mirror() != null;
    }

    /** Whether the record names the link's peer, and no attach of another server can be under way. */
    private boolean isAttached(Link to) {
        return to.peer.equals(store.saved.record().secondary()) && store.saved.mirror() == null;
    }

    /** Whether no host has ever been served. */
    private boolean isNew() {
        Saved saved = store.saved;
        // Release 0.7.0 did not mark a half-made first copy as partial.
        boolean empty =
                !store.hasBlocks() || saved.firstEpoch() == saved.record().epoch();
        // A volume may have been opened after its backup, and an empty disk cannot tell.
        boolean unopened = facts.restored == null || standing.isDeclaredEmpty();
        return ((facts.firstEpoch == 0 && unopened) || facts.isUnopened()) && empty && !saved.whole() && !isForeign();
    }

    boolean isForeign() {
        return standing.whyForeign() != null;
    }

    private boolean hears() {
        return !silentFor(silence.deafMs());
    }

    private boolean silentFor(long ms) {
        return world.nowMs() - heardMs >= ms;
    }

    private void report(String news) {
        if (!news.equals(trouble)) {
            world.log(news);
        }
        trouble = news;
    }
}
