package dev.tidepool.driver;

import dev.tidepool.consensus.AcceptorState;
import org.jspecify.annotations.Nullable;

/** What a {@link QuorumCall} knows of one node of the route's location. */
final class AskedMember {
    final int node;

    @Nullable
    AcceptorState reply;

    long heardNs;

    /** Not asked so far. */
    boolean spared = true;

    long carriedSlot = -1;

    boolean hinted;
    boolean refusesCredential;
    long quietUntilNs;

    AskedMember(int node) {
        this.node = node;
    }

    boolean isAwaited() {
        return !spared && reply == null;
    }
}
