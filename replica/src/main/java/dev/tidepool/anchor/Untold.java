package dev.tidepool.anchor;

import dev.tidepool.consensus.Decision;
import dev.tidepool.env.Alarm;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Acceptor;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.wire.WireReader;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The decisions that members have yet to hear, this node among them. Learning one costs a member more than its vote did,
 * and nothing waits for it. So a decision keeps out of a wave's crest, and one that ends an epoch out of the whole storm,
 * unless it rides with its cell's next round.
 */
final class Untold {
    /** The least that each step hands out of those that a crest has held up, and the part of them if that is more. */
    private static final int LEAST_AFTER_A_CREST = 128;

    private static final int PART_AFTER_A_CREST = 16;

    /** The same after a storm, which leaves many more. The lost rack may be returning, so this takes only a tenth of a core. */
    private static final int LEAST_AFTER_A_STORM = 8;

    private static final int PART_AFTER_A_STORM = 1_024;

    /** At some 200 bytes each. Past it, the oldest go out at once. */
    private static final int MOST_HELD = 32_768;

    private final Scheduler scheduler;
    private final Dispatcher dispatcher;
    private final WaveGauge waves;
    private final Peers peers;
    private final Acceptor acceptor;
    private final Peer self;
    private final LongMap<Held> latest = new LongMap<>();
    private final ArrayDeque<Held> forTheCrest = new ArrayDeque<>();
    private final ArrayDeque<Held> forTheStorm = new ArrayDeque<>();
    private final Alarm step = new Alarm(this::tellSome);

    private static final class Held {
        final long cell;
        final byte[] item;
        final Peer[] members;
        final long decidedNs;

        /** A bit for each member that has yet to hear it. */
        int untold;

        /** The cell's decision before, which a member must hear first. */
        @Nullable
        Held earlier;

        Held(long cell, byte[] item, Peer[] members, int untold, long decidedNs) {
            this.cell = cell;
            this.item = item;
            this.members = members;
            this.untold = untold;
            this.decidedNs = decidedNs;
        }
    }

    Untold(Scheduler scheduler, Dispatcher dispatcher, Peers peers, Peer self, Acceptor acceptor) {
        this.scheduler = scheduler;
        this.dispatcher = dispatcher;
        this.waves = dispatcher.waves();
        this.peers = peers;
        this.self = self;
        this.acceptor = acceptor;
    }

    /** Whether even this node should learn a promote later. */
    boolean isAtCrest() {
        return waves.isAtCrest();
    }

    /** Takes an encoded {@link Item.Decided}. A cell holds two at most: a promote and its attach. */
    void add(long cell, byte[] item, Peer[] members, int untold, boolean endsEpoch) {
        var decision = new Held(cell, item, members, untold, scheduler.nowNs());
        Held earlier = latest.get(cell);
        if (earlier != null && earlier.earlier != null) {
            tell(earlier.earlier, null, Priority.CLIENT);
            earlier.earlier = null;
        }
        decision.earlier = earlier;
        latest.put(cell, decision);
        ArrayDeque<Held> queue = endsEpoch && waves.stormLeftNs() > 0 ? forTheStorm : forTheCrest;
        queue.add(decision);
        if (queue.size() > MOST_HELD) {
            release(queue.remove(), Priority.CLIENT);
        }
        step.after(scheduler, AnchorTimes.TELL_EVERY_NS);
    }

    /** Returns whether there was anything to tell. */
    boolean tellAll(long cell) {
        Held decision = latest.get(cell);
        if (decision != null) {
            release(decision, Priority.CLIENT);
        }
        return decision != null;
    }

    /** For a member that is about to be asked for its vote. */
    void tell(long cell, Peer member) {
        Held decision = latest.get(cell);
        if (decision != null) {
            tell(decision, member, Priority.CLIENT);
        }
    }

    void learnOwn(long cell) {
        tell(cell, self);
    }

    private void tell(Held decision, @Nullable Peer only, Priority priority) {
        if (decision.earlier != null) {
            tell(decision.earlier, only, priority);
        }
        for (int place = 0; place < decision.members.length; place++) {
            Peer member = decision.members[place];
            if ((decision.untold >> place & 1) == 1 && (only == null || member == only)) {
                decision.untold &= ~(1 << place);
                if (member != self) {
                    peers.send(member, decision.item, priority);
                } else if (Item.read(new WireReader(decision.item)) instanceof Item.Decided own) {
                    acceptor.learn(new Decision(own.cell(), own.slot(), own.value()));
                }
            }
        }
    }

    private void tellSome() {
        if (!waves.isAtCrest()) {
            int most = Math.max(LEAST_AFTER_A_CREST, forTheCrest.size() / PART_AFTER_A_CREST);
            for (; most > 0 && !forTheCrest.isEmpty(); most--) {
                release(forTheCrest.remove(), Priority.CLIENT);
            }
            long dueNs = scheduler.nowNs()
                    - (waves.stormLeftNs() > 0 || dispatcher.isBusy() ? AnchorTimes.LONGEST_HOLD_NS : 0);
            most = Math.max(LEAST_AFTER_A_STORM, forTheStorm.size() / PART_AFTER_A_STORM);
            for (; most > 0 && !forTheStorm.isEmpty() && forTheStorm.element().decidedNs - dueNs <= 0; most--) {
                release(forTheStorm.remove(), Priority.BACKGROUND);
            }
        }
        if (!forTheCrest.isEmpty() || !forTheStorm.isEmpty()) {
            step.after(scheduler, AnchorTimes.TELL_EVERY_NS);
        }
    }

    /** A later decision of the cell goes along, since the members would otherwise get the two in either order. */
    private void release(Held decision, Priority priority) {
        Held last = latest.get(decision.cell);
        if (last != null && (last == decision || last.earlier == decision)) {
            tell(last, null, priority);
            latest.remove(last.cell);
        }
    }
}
