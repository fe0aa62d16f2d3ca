/** Faults that a test cluster or the simulator adds to a node from outside. No other node builds them. */
@NullMarked
package dev.tidepool.faults;

import org.jspecify.annotations.NullMarked;
