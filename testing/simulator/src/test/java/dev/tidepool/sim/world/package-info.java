/**
 * Everything around the production code: a network, machines, and the faults that strike them. All chance comes from
 * one seed and all time from one virtual clock, so a run replays exactly.
 */
@NullMarked
package dev.tidepool.sim.world;

import org.jspecify.annotations.NullMarked;
