package dev.tidepool.client.rehearsal;

import dev.tidepool.cell.Seat;
import dev.tidepool.rpc.RpcTimes;
import java.util.List;

/**
 * What the stubs do to a volume's first attach. Compiled code is thrown away when it first reaches a class or a lambda
 * that has never run, so the client must meet all that a wave brings before that code is compiled.
 */
enum Trouble {
    /** Repair's swap has some votes, which the client must finish. Members doubt a credential that proposes a swap. */
    HALF_VOTED_SWAP,
    /** Repair's swap has every vote, and no member knows that yet. */
    VOTED_SWAP,
    OUTBID,
    BUSY_MEMBER,
    DEFERRING_MEMBER,
    QUEUES,
    /** The first request is lost, and then the queues are long. The client sits that out, so it is rare. */
    SWAMPED,
    NONE;

    private static final List<Trouble> ALL = List.of(values());
    private static final int EVERY = 32;
    private static final int SWAMPED_EVERY = 64 * EVERY;

    /** Cells count from 1. */
    static Trouble of(long cell) {
        Trouble trouble = ALL.get((int) Math.min((cell - 1) % EVERY, ALL.size() - 1));
        return trouble == SWAMPED && cell % SWAMPED_EVERY > EVERY ? NONE : trouble;
    }

    long queueNs() {
        return this == SWAMPED ? 2 * RpcTimes.AVOIDABLE_QUEUE_NS : this == QUEUES ? RpcTimes.SWAMPED_QUEUE_NS : 0;
    }

    boolean swapHasVoteOf(int seat) {
        return this == VOTED_SWAP || (this == HALF_VOTED_SWAP && seat > Seat.MAJORITY);
    }
}
