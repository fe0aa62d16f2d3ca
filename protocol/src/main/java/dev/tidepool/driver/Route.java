package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.env.Invariant;
import org.jspecify.annotations.Nullable;

/** What one party knows of a cell. Only that party's {@link Submitter} changes it, and any other gets a {@link #copy}. */
public final class Route {
    private final String name;
    private Location location;
    private @Nullable CellState state;
    private @Nullable VolumeRecord record;
    private long earliestEpoch;

    private @Nullable Standoff standoff;
    private long barredIn;
    private int confirmations;
    private long installedGeneration;
    private long shownNs = Long.MIN_VALUE;

    /** With a record that the cell really had, its secondary's promote needs no question. */
    public Route(String name, Location location, @Nullable VolumeRecord record) {
        this.name = name;
        this.location = location;
        this.record = record;
        earliestEpoch = record == null ? Long.MAX_VALUE : record.epoch();
    }

    public Route(CellState decided) {
        this(decided.name(), decided.location(), decided.record());
        this.state = decided;
    }

    /** A decided state, and a location that may be later than that state's. */
    public Route(CellState decided, Location location) {
        this(decided);
        moveTo(location);
    }

    public Route copy() {
        var copy = new Route(name, location, record);
        copy.state = state;
        return copy;
    }

    public String name() {
        return name;
    }

    public long cell() {
        return location.cell();
    }

    public Location location() {
        return location;
    }

    /** The newest decided state seen, which may be stale by now. Null too if only its outline was seen. */
    public @Nullable CellState state() {
        return state == null || state.isOutline() ? null : state;
    }

    public @Nullable CellState stateOrOutline() {
        return state;
    }

    /** So that members send the whole state again. The location and the record stay. */
    void dropOutline() {
        state = state();
    }

    /** The newest record seen, which may be stale by now. */
    public @Nullable VolumeRecord record() {
        return record;
    }

    /** That of the oldest record seen, or the highest number if none was. */
    public long earliestEpoch() {
        return earliestEpoch;
    }

    /** Rises each time that a quorum of the members at this location answers. */
    public int confirmations() {
        return confirmations;
    }

    public void confirmed() {
        confirmations++;
    }

    /** The latest generation of which a majority of the seats has shown a state. */
    long installedGeneration() {
        return installedGeneration;
    }

    void installed(long generation) {
        installedGeneration = Math.max(installedGeneration, generation);
    }

    /** Only a party that proposes has one. */
    Standoff standoff() {
        standoff = standoff != null ? standoff : new Standoff();
        return standoff;
    }

    /** The last epoch in which its secondary's promote was vetoed, or 0. Only a question can be told so. */
    public long barredIn() {
        return barredIn;
    }

    public void barredIn(long epoch) {
        barredIn = epoch;
    }

    long slot() {
        return state == null ? -1 : state.slot();
    }

    /** Takes the location if it is a later one of this cell, and says whether it was. */
    public boolean moveTo(Location later) {
        boolean moved = later.cell() == cell() && later.generation() > location.generation();
        if (moved) {
            location = later;
        }
        return moved;
    }

    /** Whether a reply can be counted: one that is ahead must bring a state that can follow the known one. */
    boolean admits(AcceptorState reply) {
        CellState news = reply.state();
        return reply.slot() <= slot()
                || (news != null
                        && !news.isOutline()
                        && news.cell() == cell()
                        && (state == null || news.canFollow(state)));
    }

    /** Takes a state that a leader has shown, unless it is older than the known one or contradicts it. */
    public void show(CellState shown, long nowNs) {
        if (state == null || shown.canFollow(state)) {
            learn(shown);
        }
        shownNs = shown.slot() == slot() ? nowNs : shownNs;
    }

    /** The newest state, if a leader has shown it since that time. */
    public @Nullable CellState shownSince(long sinceNs) {
        return shownNs >= sinceNs ? state : null;
    }

    public void doubtShown() {
        shownNs = Long.MIN_VALUE;
    }

    void learn(CellState newer) {
        Invariant.check(state == null || newer.canFollow(state), "a driver's slot or epoch went back");
        state = newer;
        earliestEpoch = Math.min(earliestEpoch, newer.record().epoch());
        boolean isNewEpoch = record == null || record.epoch() < newer.record().epoch();
        if (standoff != null) {
            standoff.slotClosed(isNewEpoch);
        }
        record = isNewEpoch ? newer.record() : record;
        if (newer.generation() > location.generation()) {
            location = newer.location();
        }
    }
}
