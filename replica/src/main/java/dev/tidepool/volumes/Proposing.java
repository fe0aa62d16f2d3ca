package dev.tidepool.volumes;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.driver.Driver;
import dev.tidepool.rpc.Rpc;

/** For a node or an operator's tool, which proposes for itself. It sees whole states, and needs no member to lead. */
public final class Proposing {
    private Proposing() {}

    public static Volumes volumes(Rpc rpc, Contacts contacts, int cachedRoutes) {
        return new Volumes(rpc, contacts, cachedRoutes, locator -> new Driver(rpc, locator));
    }

    /** Of volumes that {@link #volumes} has made. */
    public static Driver driverOf(Volumes volumes) {
        return (Driver) volumes.cells();
    }
}
