package dev.tidepool.client.rehearsal;

import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;

/** Who answers a rehearsal's requests. A client has stubs do it, and a node its own code, which it needs warm too. */
public interface Responders {
    /** Serves callers as one of the seven members. It is called on their loop. */
    void serve(int node, Dispatcher dispatcher, Rpc rpc);
}
