package dev.tidepool.anchor;

import dev.tidepool.env.Alarm;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.WaveGauge;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The decisions that members have yet to hear. Learning one costs a member more than its vote did, and nothing waits for
 * it. So a decision keeps out of a wave's crest, unless it rides with its cell's next round.
 */
final class Untold {
    /** After a crest, the backlog goes out in about this many steps, which leave room for requests between them. */
    private static final int STEPS = 16;

    private static final int LEAST_IN_A_STEP = 128;

    /** At some 200 bytes each. Past it, the oldest go out at a crest too. */
    private static final int MOST_HELD = 32_768;

    private final Scheduler scheduler;
    private final WaveGauge waves;
    private final Peers peers;
    private final LongMap<Decision> latest = new LongMap<>();
    private final ArrayDeque<Decision> byAge = new ArrayDeque<>();
    private final Alarm step = new Alarm(this::tellSome);

    private static final class Decision {
        final long cell;
        final byte[] item;
        final Peer[] members;

        /** A bit for each member that has yet to hear it. */
        int untold;

        Decision(long cell, byte[] item, Peer[] members, int untold) {
            this.cell = cell;
            this.item = item;
            this.members = members;
            this.untold = untold;
        }
    }

    Untold(Scheduler scheduler, WaveGauge waves, Peers peers) {
        this.scheduler = scheduler;
        this.waves = waves;
        this.peers = peers;
    }

    /** The members must hear the cell's decisions in order, so the one before goes out now. */
    void add(long cell, byte[] item, Peer[] members, int untold) {
        tellAll(cell);
        var decision = new Decision(cell, item, members, untold);
        latest.put(cell, decision);
        byAge.add(decision);
        if (byAge.size() > MOST_HELD) {
            tellOldest();
        }
        step.after(scheduler, AnchorTimes.TELL_EVERY_NS);
    }

    /** Returns whether there was anything to tell. */
    boolean tellAll(long cell) {
        Decision decision = latest.remove(cell);
        if (decision != null) {
            tell(decision, null);
        }
        return decision != null;
    }

    /** For a member that is about to be asked for its vote. */
    void tell(long cell, Peer member) {
        Decision decision = latest.get(cell);
        if (decision != null) {
            tell(decision, member);
        }
    }

    private void tell(Decision decision, @Nullable Peer only) {
        for (int place = 0; place < decision.members.length; place++) {
            Peer member = decision.members[place];
            if ((decision.untold >> place & 1) == 1 && (only == null || member == only)) {
                decision.untold &= ~(1 << place);
                peers.send(member, decision.item, Priority.CLIENT);
            }
        }
    }

    private void tellSome() {
        int most = waves.isAtCrest() ? 0 : Math.max(LEAST_IN_A_STEP, byAge.size() / STEPS);
        for (; most > 0 && !byAge.isEmpty(); most--) {
            tellOldest();
        }
        if (!byAge.isEmpty()) {
            step.after(scheduler, AnchorTimes.TELL_EVERY_NS);
        }
    }

    private void tellOldest() {
        Decision oldest = byAge.remove();
        if (latest.get(oldest.cell) == oldest) {
            tellAll(oldest.cell);
        }
    }
}
