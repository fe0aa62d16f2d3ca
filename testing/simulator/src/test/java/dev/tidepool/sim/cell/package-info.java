/** One cell: real members on real logs, real drivers, and movers that change its seats more wildly than repair does. */
@NullMarked
package dev.tidepool.sim.cell;

import org.jspecify.annotations.NullMarked;
