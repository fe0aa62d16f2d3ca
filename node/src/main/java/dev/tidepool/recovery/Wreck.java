package dev.tidepool.recovery;

import dev.tidepool.catalog.Page;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeIdentity;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Vote;
import dev.tidepool.creation.Heritage;
import dev.tidepool.member.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that the nodes have of one cell. */
public final class Wreck {
    /** More slots and swaps than any cell goes through, so a sealed state outranks whatever a lost member holds. */
    private static final long SEAL_LEAD = 1L << 48;

    /** The lost members may have decided any takeover, so no promote may be told that its own did not happen. */
    private static final long ANY_TAKEOVERS = -1;

    private final String name;
    private final Location listed;
    private final List<Integer> holders = new ArrayList<>();
    private final List<List<Replica.Grant>> grants = new ArrayList<>();
    private @Nullable CellState newest;
    private @Nullable Vote vote;
    private long replacedAtUs;

    Wreck(String name, Location listed) {
        this.name = name;
        this.listed = listed;
    }

    void add(Remnant remnant) {
        if (!holders.contains(remnant.node())) {
            holders.add(remnant.node());
            grants.add(remnant.replica().grants());
        }
        CellState state = remnant.replica().state();
        Vote cast = remnant.vote();
        if (state != null && (newest == null || state.slot() > newest.slot())) {
            newest = state;
            vote = cast;
        } else if (state != null && newest != null && state.slot() == newest.slot() && cast != null) {
            vote = vote == null || cast.ballot().outranks(vote.ballot()) ? cast : vote;
        }
    }

    public String name() {
        return name;
    }

    public long cell() {
        return listed.cell();
    }

    /** The members that still hold their seats. One whose disk is not proven counts, since it may yet be. */
    public List<Integer> seated() {
        return IntStream.range(0, holders.size())
                .filter(i -> new Replica(grants.get(i), newest).seat(holders.get(i)) != null)
                .mapToObj(holders::get)
                .toList();
    }

    public int survivors() {
        return seated().size();
    }

    public @Nullable CellState newest() {
        return newest;
    }

    public boolean isLost() {
        return survivors() < Seat.MAJORITY;
    }

    /**
     * The best guess at the last contents. It takes in a pending vote, which the lost members may have confirmed. A
     * pending deletion is left out: it would take the keys from a volume that comes back anyway.
     */
    public Image image() {
        CellState state = deleted() ? newest : likeliest();
        return state == null ? Image.blank(name, cell()) : Image.of(state);
    }

    /** Whether the record of {@link #image} rests on a vote that may have lost. */
    public boolean recordIsUndecided() {
        return !decidedRecord().equals(image().record());
    }

    public VolumeRecord decidedRecord() {
        return newest == null ? image().record() : newest.record();
    }

    /** Whether the cell had decided, or was deciding, its own deletion. */
    public boolean deleted() {
        CellState state = likeliest();
        return state != null && state.deleted();
    }

    /**
     * Whether a client has written to it, or it was sealed to be replaced. Either shows that it had its name. Repair's
     * slots each raise the generation.
     */
    boolean wasUsed() {
        CellState state = likeliest();
        return state != null && state.wasUsed();
    }

    /**
     * The highest stamp of any write in {@link #image}. The receipts themselves are not passed on: a pending vote may
     * have lost, and its receipt would then grant an epoch a second time.
     */
    long horizon() {
        CellState state = likeliest();
        return state == null ? 0 : state.receipts().nextStamp() - 1;
    }

    @Nullable
    CellState likeliest() {
        return newest == null || vote == null ? newest : vote.value().applyTo(newest);
    }

    /** What the cell that takes over its name starts with. {@code nowUs} is a time after it was lost. */
    public Heritage heritage(Image image, long nowUs) {
        return new Heritage(image.keys(), Math.max(nowUs, horizon()), cell(), image.cell());
    }

    /** Has its seal say that the catalog named it at this time, for a rebuild that finds the catalog lost. */
    public void markReplaced(long nowUs) {
        replacedAtUs = nowUs;
    }

    Page.Volume asListed() {
        return new Page.Volume(name, listed);
    }

    /** Where it is listed, unless a remnant knows better. */
    Location lastLocation() {
        return newest != null && newest.generation() > listed.generation() ? newest.location() : listed;
    }

    List<Integer> holders() {
        return holders;
    }

    /**
     * A last state that names no real seat. A member that learns it gives up its seat, and hands it to every driver and
     * member that asks. It keeps the contents, so a recovery that is cut short can be run again.
     */
    CellState sealed() {
        if (newest != null && newest.membership().isSealed()) {
            return newest;
        }
        Location last = newest == null ? listed : newest.location();
        List<Seat> seats = last.nodes().stream()
                .map(node -> new Seat(node, Membership.NO_INCARNATION, 0))
                .toList();
        // As far ahead as the slot, so that only the mark changes what wasUsed says.
        CellState voted = likeliest();
        long generation = (voted == null ? last.generation() : voted.generation()) + SEAL_LEAD;
        var nobody = new Membership(replacedAtUs == 0 ? generation : generation - 1, seats);
        Image image = image();
        return new CellState(
                cell(),
                image.slot() + SEAL_LEAD,
                nobody,
                name,
                // A later run takes this record for a granted one, so a takeover that may have lost stays out of it.
                image.record().primary().equals(decidedRecord().primary()) ? image.record() : decidedRecord(),
                ANY_TAKEOVERS,
                newest != null && newest.deleted(),
                image.keys(),
                new Receipts(Math.max(horizon(), replacedAtUs), List.of()));
    }

    /**
     * Whether a backup's image of this name is to be used in place of {@link #image}. A backup holds only decided states,
     * so it wins a tie with what may be a vote that lost. Epochs order the cells of one name in one cluster. Another
     * volume that is not known to be later may be a deleted one, whose keys are another owner's.
     */
    public boolean yieldsTo(Image saved, boolean ofThisCluster) {
        Image own = image();
        if (saved.cell() != cell()) {
            return ofThisCluster
                    && (!own.isBlank() || VolumeIdentity.isSame(saved.cell(), cell()))
                    && saved.record().epoch() > own.record().epoch();
        }
        return saved.slot() >= (own.slot() >= SEAL_LEAD - 1 ? own.slot() - SEAL_LEAD : own.slot());
    }
}
