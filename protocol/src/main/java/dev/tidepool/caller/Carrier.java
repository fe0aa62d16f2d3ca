package dev.tidepool.caller;

import dev.tidepool.consensus.Parcel;
import dev.tidepool.driver.Driver;
import dev.tidepool.lead.Lead;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;

/** Takes a leader's sealed messages to the members that it cannot reach, and brings their replies back. */
final class Carrier implements Rpc.Listener<Parcel> {
    final Priority priority;
    private final Driver.Locator locator;
    private final Rpc.Exchange<Parcel, Parcel> exchange;

    Carrier(Rpc rpc, Driver.Locator locator, Priority priority) {
        this.priority = priority;
        this.locator = locator;
        this.exchange = rpc.open(Lead.CARRY, priority, this);
    }

    /** It is sent once. The leader repeats what is lost. */
    void deliver(Parcel parcel) {
        locator.meet(parcel.to());
        exchange.send(parcel.to(), exchange.encode(parcel));
    }

    @Override
    public void answered(int node, Parcel reply) {
        deliver(reply);
    }

    void close() {
        exchange.close();
    }
}
