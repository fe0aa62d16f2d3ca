package dev.tidepool.server.gateway.api;

import dev.tidepool.inventory.Inventory;
import dev.tidepool.retry.KeyedRequests;
import dev.tidepool.transport.EventLoop;

/** What drives rounds for the API: a node, or an agent's client. All but the loop and the time are used only on the loop. */
public interface Backend extends KeyedRequests.Means {
    EventLoop loop();

    /** Whether callers bring tokens of their own, and do not act under the key that this party holds. */
    boolean isGateway();

    Inventory newInventory();
}
