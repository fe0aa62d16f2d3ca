package dev.tidepool.sim.fleet;

import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.world.World;

/** What is asked of a fleet during its storm. */
public interface Load {
    /** Is called once the cluster is founded, before any fault. */
    interface Maker {
        Load make(World world, Cluster cluster, Chronicle chronicle);
    }

    /** Runs the world for at least this long. */
    void runFor(long stormNs);

    /** Is called once the fleet is in order again. */
    void close();
}
