package dev.tidepool.driver;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Asker;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Denial;
import org.jspecify.annotations.Nullable;

/** A request that a leader runs for a caller, who may have sent it to other leaders too. */
public final class Errand {
    final Kind kind;
    final Asker asker;

    /** That of the caller's location. */
    final long generation;

    /** Before it came here. Or each leader that its caller turns to would give way to the same dead rival anew. */
    final long waitedNs;

    /** The caller's write before this one. */
    private final @Nullable Errand earlier;

    /** It has once ended here with no answer, so it may yet take effect elsewhere. */
    private boolean left;

    private boolean displaced;
    private @Nullable Denial denial;

    /** What its request's key stands for. */
    public enum Kind {
        /** A read, or a user's request key, whose answer must be the same for every retry. */
        PLAIN,
        /** One call, which takes only one answer. A refusal that no later state can overturn needs no receipt. */
        TRY,
        /** The id of a try that was given up. It needs a receipt, and may get a second. */
        CANCEL
    }

    public Errand(Kind kind, Asker asker, long generation, long waitedNs, @Nullable Errand earlier) {
        this.waitedNs = waitedNs;
        this.generation = generation;
        this.kind = kind;
        this.asker = asker;
        this.earlier = earlier;
    }

    /** Keeps the caller's later writes from passing it. */
    public void leave() {
        left = true;
    }

    /** Whether it ended for the sake of another request, and may be sent again at once. */
    public boolean wasDisplaced() {
        return displaced;
    }

    /** The last objection of any member to its credential. */
    public @Nullable Denial denial() {
        return denial;
    }

    /** Whether the request is for a server with no copy, by its credential or by its own word. */
    public boolean isOutsiderTo(Request request, VolumeRecord record) {
        Claims claims = asker.claims();
        // A provisioner has no copies. The leader has let it ask only for a deletion.

        return request.isOutsiderTo(record)
                || (claims != null && claims.role() != Role.PROVISIONER && !record.hasCopyOn(claims));
    }

    boolean isFirstWrite() {
        return earlier == null;
    }

    boolean wouldPassAnEarlierWrite() {
        return earlier != null && (earlier.left || earlier.wouldPassAnEarlierWrite());
    }

    /** It is to make way for other work. */
    public void displace() {
        displaced = true;
    }

    void denied(Denial why) {
        denial = why;
    }
}
