package dev.tidepool.driver;

import dev.tidepool.consensus.AcceptorState;
import org.jspecify.annotations.Nullable;

/** One member's reply in a phase, if it has one that counts. */
public class MemberReply {
    public final int node;
    public @Nullable AcceptorState reply;
    public long heardNs;

    public MemberReply(int node) {
        this.node = node;
    }
}
