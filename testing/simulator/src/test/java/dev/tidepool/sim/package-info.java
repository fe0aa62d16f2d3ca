/**
 * The seeded simulator. {@code world} is everything around the production code, {@code check} judges a run, and
 * {@code cell} and {@code fleet} are the two levels at which it runs. {@link dev.tidepool.sim.Simulate} is the command.
 */
@NullMarked
package dev.tidepool.sim;

import org.jspecify.annotations.NullMarked;
