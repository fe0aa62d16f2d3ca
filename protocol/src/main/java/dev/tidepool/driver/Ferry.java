package dev.tidepool.driver;

import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;

/**
 * For a proposer under a credential: asks the nodes that doubt it to finish the open slot, and carries the messages of one
 * of them, since they may reach nobody else. Two would only outbid each other.
 */
final class Ferry implements Rpc.Listener<Parcel> {
    private final Rpc rpc;
    private final long cell;
    private final Rpc.Exchange<Attestation.Request, Parcel> offers;
    private final Rpc.Exchange<Parcel, Parcel> deliveries;
    private int sender;

    /** A node that is at work repeats its requests more often than this. */
    private long keepsSenderUntilNs;

    Ferry(Rpc rpc, long cell, Priority priority) {
        this.rpc = rpc;
        this.cell = cell;
        this.offers = rpc.open(Consensus.FINISH, priority, this);
        this.deliveries = rpc.open(Consensus.DELIVER, priority, this);
        this.keepsSenderUntilNs = rpc.scheduler().nowNs();
    }

    void offerTo(int node) {
        offers.send(List.of(node), new Attestation.Request(cell));
    }

    @Override
    public void answered(int node, Parcel parcel) {
        long nowNs = rpc.scheduler().nowNs();
        if (!parcel.isReply()) {
            if (node != sender && keepsSenderUntilNs - nowNs > 0) {
                return;
            }
            sender = node;
            keepsSenderUntilNs = nowNs + Timeouts.USUAL_NS;
        }
        deliveries.send(List.of(parcel.to()), parcel);
    }

    void close() {
        offers.close();
        deliveries.close();
    }
}
