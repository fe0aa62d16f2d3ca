/** Whole nodes, as a process runs them, with roster, health, catalog and repair, from founding onwards. */
@NullMarked
package dev.tidepool.sim.fleet;

import org.jspecify.annotations.NullMarked;
