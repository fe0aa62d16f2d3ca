package dev.tidepool.client.rehearsal;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Dispatcher;

/** Who answers a rehearsal's requests. A client has stubs do it, and a node its own code, which it needs warm too. */
public interface Responders {
    /** Serves the consensus methods for one of the seven members. It is called on their loop. */
    void serve(int node, Dispatcher dispatcher, Scheduler scheduler);
}
