package dev.tidepool.supervisor;

import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.RestoredFrom;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.topology.Names;
import org.jspecify.annotations.Nullable;

/** Judges a copy by what the cell knows: whose blocks these are, and whether they have every acknowledged write. */
final class Standing {
    private static final String AHEAD =
            "it has writes that the volume went on without, so its blocks stay. See `tidepool trust-copy`";

    private final String me;
    private final Store store;
    private final Facts facts;
    private final Tally tally;
    private final World world;

    Standing(String me, Store store, Facts facts, Tally tally, World world) {
        this.me = me;
        this.store = store;
        this.facts = facts;
        this.tally = tally;
        this.world = world;
    }

    /** Why the blocks must be neither served nor replaced, or null if they are this server's copy of the named volume. */
    @Nullable
    String whyForeign() {
        Saved saved = store.saved;
        VolumeRecord record = facts.record;
        boolean empty = saved.firstEpoch() == 0;
        if (facts.absent || facts.firstEpoch < 0 || (record != null && !empty && !hasFirstEpochOf(record))) {
            return "the name no longer means its blocks, which stay as nothing proves a deletion";
        } else if (record == null || empty || isDeclared()) {
            return null;
        } else if (saved.server() != null && !saved.server().equals(me)) {
            return "its folder is that of the server " + saved.server() + ", and stays as it is";
        } else if (saved.cluster() != world.cluster() && !wasRestoredAs(record)) {
            return "its blocks are of another cluster's volume, and stay as they are";
        } else if ((saved.kept() && !wasChosenIn(record)) || wasPassedOver() || isAheadOfPrimary()) {
            return AHEAD;
        }
        return null;
    }

    /** Whether it has writes that the volume went on without. */
    boolean isAhead() {
        return AHEAD.equals(whyForeign());
    }

    /** Whether no host has used its blocks, and the cell has left their epoch without taking it as the first. */
    boolean isUselessFirstCopy() {
        Saved saved = store.saved;
        VolumeRecord record = facts.record;
        return saved.isUnfinished()
                && saved.firstEpoch() != 0
                && saved.firstEpoch() == saved.record().epoch()
                && saved.cluster() == world.cluster()
                && record != null
                && facts.hasKeysOf(record)
                && !hasFirstEpochOf(record);
    }

    /** Whether an operator has declared this copy good. That holds until it has put the key itself. */
    boolean isDeclared() {
        LastServed key = facts.lastServed;
        VolumeRecord record = facts.record;
        return key != null
                && record != null
                && key.declares(me)
                && record.epoch() >= key.epoch()
                && record.hasCopyOn(me);
    }

    /** Whether that word adds that no host has ever written. */
    boolean isDeclaredEmpty() {
        LastServed key = facts.lastServed;
        return isDeclared() && key != null && key.declaresEmpty();
    }

    /** The state to save with the newest record. */
    Saved in(VolumeRecord next) {
        Saved saved = store.saved;
        boolean named = next.hasCopyOn(me) || next.primary().equals(Names.standInFor(me));
        boolean good = hasEveryWrite(next);
        return new Saved(
                saved.volume(),
                next,
                null,
                saved.firstEpoch(),
                good && named,
                world.cluster(),
                null,
                me,
                store.whole() ? store.state.size() : saved.size(),
                saved.partial(),
                good && !named && (!saved.whole() || peersPutTheKey()) ? saved.wholeIn() : 0,
                false,
                /* besideOld= */ false,
                facts.restored == null ? 0 : facts.restored.earliestCluster(),
                saved.lastWhole());
    }

    /** Whether nobody has served without this copy, up to the newest record. */
    boolean hasEveryWrite(VolumeRecord next) {
        Saved saved = store.saved;
        LastServed key = facts.lastServed;
        RestoredFrom restored = facts.restored;
        long wholeIn = saved.wholeIn();
        if (!facts.hasKeysOf(next)) {
            return saved.whole(); // It is the grant of this copy's own request, so no epoch lies between.
        } else if (wholeIn == 0 || (key != null && key.leftOut(me, wholeIn))) {
            return false;
        } else if (wasChosenIn(next)) {
            return true;
        } else if (restored != null && wholeIn < restored.epoch()) {
            // A restore resets the key, and a primary of release 0.7.0 would serve without putting it.
            return key != null
                    && (restored.proven() || restored.secondary() == Names.hash(me))
                    && wholeIn >= restored.lastEpoch()
                    && saved.record().hasCopyOn(restored.primary())
                    && (!saved.whole() || peersPutTheKey());
        } else if (saved.isAnEraBefore(next.epoch())) {
            return false; // A restore has reset the key, and had no room for its own.
        }
        if (key != null && (!saved.besideOld() || !saved.whole() || key.epoch() >= next.epoch())) {
            return true;
        }
        // A primary was named in the epoch before, too.
        boolean skips = next.epoch() - wholeIn > (next.primary().equals(me) ? 2 : 1);
        // No key tells of a skipped epoch. Beside release 0.7.0, only a copy that has just heard its peer passes that.
        Progress progress = tally.saved.in(wholeIn);
        boolean unproved = saved.besideOld()
                ? !tally.wasJustLinked()
                : progress.heard() == 0 ? !tally.wasLinked() : progress.keyless();
        return saved.whole() && !(skips && unproved);
    }

    /** What the cell must hold before this copy serves as the primary, with a link that was offered in that epoch. */
    LastServed asServing(long linkedIn) {
        Saved saved = store.saved;
        String secondary = saved.record().secondary();
        long epoch = saved.record().epoch();
        LastServed key = facts.lastServed == null ? LastServed.unserved(0) : facts.lastServed;
        Progress last = tally.saved;
        boolean leavesPeer = secondary == null && !last.peer().isEmpty();
        var next = new LastServed(
                saved.firstEpoch(),
                epoch,
                secondary == null ? 0 : Names.hash(secondary),
                secondary == null ? 0 : linkedIn,
                leavesPeer ? LastServed.originOf(me, last.epoch()) : key.origin(),
                leavesPeer ? last.own() : key.count(),
                0,
                0);
        return key.withCounts(0, 0).equals(next) ? key : next;
    }

    /** Whether its peer or the cell has heard a higher count from this copy than the disk holds. */
    boolean wentBack() {
        LastServed key = facts.lastServed;
        VolumeRecord record = store.saved.record();
        if (key == null || key.epoch() < record.epoch() || whyForeign() != null) {
            return tally.isBehind();
        }
        boolean led = key.epoch() == record.epoch() && record.primary().equals(me);
        long told = key.mirror() == Names.hash(me) ? key.mirrorCount() : led ? key.primaryCount() : 0;
        return tally.isBehind() || told > tally.saved.in(key.epoch()).own();
    }

    /** An old key proves that nobody has served only if all who could have would have put it. */
    private boolean peersPutTheKey() {
        Saved saved = store.saved;
        return saved.mirror() == null
                && (saved.record().secondary() == null
                        || tally.saved.in(saved.wholeIn()).heard() != 0);
    }

    /** With no key, a first primary has yet to put it, or a restore did not know it. */
    private boolean hasFirstEpochOf(VolumeRecord record) {
        long first = store.saved.firstEpoch();
        return facts.firstEpoch == 0 ? first == record.epoch() || facts.restored != null : first == facts.firstEpoch;
    }

    private boolean wasRestoredAs(VolumeRecord record) {
        RestoredFrom restored = facts.restored;
        Saved saved = store.saved;
        if (restored == null) {
            return wasChosenIn(record);
        }
        // A cluster that was lost before its first backup is not among the origins.
        boolean earlier = saved.record().epoch() < restored.epoch();
        boolean claimed = restored.isOnlyClaimed() && facts.firstEpoch != 0 && restored.chose(me);
        boolean related = saved.ancestor() != 0 && restored.names(saved.ancestor());
        return restored.names(saved.cluster()) || (earlier && (related || claimed));
    }

    /** Whether a restore gave the volume to this copy. */
    private boolean wasChosenIn(VolumeRecord record) {
        RestoredFrom restored = facts.restored;
        if (restored != null && store.saved.record().epoch() < restored.epoch()) {
            return restored.chose(me);
        }
        // Without the restore's key, this may be a later record. So the copy must have led before, and others' serving
        // must show.
        Saved saved = store.saved;
        return saved.isAnEraBefore(record.epoch())
                && record.primary().equals(me)
                && (saved.besideOld()
                        || (facts.lastServed != null && saved.record().primary().equals(me)));
    }

    /** Whether a restore chose a server that this copy knows to have been dropped. */
    private boolean wasPassedOver() {
        Saved saved = store.saved;
        RestoredFrom restored = facts.restored;
        return restored != null
                && saved.whole()
                && saved.wholeIn() < restored.epoch()
                && saved.wholeIn() >= restored.lastEpoch()
                && !saved.record().hasCopyOn(restored.primary())
                && !restored.primary().equals(saved.mirror())
                && !restored.chose(me);
    }

    /** Whether its peer went on alone from an old image, before the two could compare their counts. */
    private boolean isAheadOfPrimary() {
        LastServed key = facts.lastServed;
        Progress last = tally.saved;
        return key != null
                && !last.peer().equals(me) // Those are the counts of a disk that came out of the peer.
                && key.origin() == LastServed.originOf(last.peer(), last.epoch())
                && key.count() < last.heard();
    }
}
