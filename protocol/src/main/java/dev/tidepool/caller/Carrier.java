package dev.tidepool.caller;

import dev.tidepool.consensus.Parcel;
import dev.tidepool.lead.Lead;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;

/** Takes a leader's sealed messages to the members that it cannot reach, and brings their replies back. */
final class Carrier implements Rpc.Listener<Parcel> {
    final Priority priority;
    private final Caller caller;
    private final Rpc.Exchange<Parcel, Parcel> exchange;

    Carrier(Caller caller, Priority priority) {
        this.priority = priority;
        this.caller = caller;
        this.exchange = caller.rpc.open(Lead.CARRY, priority, this);
    }

    /** The leader repeats what is lost. But four hops lose twice as much as two, so calm nodes get each request twice. */
    void deliver(Parcel parcel) {
        caller.locator.meet(parcel.to());
        byte[] encoded = exchange.encode(parcel);
        exchange.send(parcel.to(), encoded);
        if (!parcel.isReply() && !caller.hearing.areNodesBusy()) {
            exchange.send(parcel.to(), encoded);
        }
    }

    @Override
    public void answered(int node, Parcel reply) {
        deliver(reply);
    }

    void close() {
        exchange.close();
    }
}
