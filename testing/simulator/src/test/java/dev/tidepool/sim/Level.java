package dev.tidepool.sim;

import dev.tidepool.sim.callers.Callers;
import dev.tidepool.sim.cell.CellRun;
import dev.tidepool.sim.cell.RivalsRun;
import dev.tidepool.sim.fleet.FleetRun;
import dev.tidepool.sim.world.World;

/** How much of the product a run holds. */
enum Level {
    CELL,
    RIVALS,
    FLEET,
    CALLERS,
    FULL_SIZE;

    /** Throws if the run breaks a promise, or production code throws. */
    void run(World world) {
        switch (this) {
            case CELL -> CellRun.run(world);
            case RIVALS -> RivalsRun.run(world);
            case FLEET -> FleetRun.runSmall(world);
            case CALLERS -> FleetRun.runUnder(world, Callers::new);
            case FULL_SIZE -> FleetRun.runFullSize(world);
        }
    }
}
