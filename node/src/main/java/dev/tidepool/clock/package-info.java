/** The time of day as most nodes have it, for what comes from outside with a time in it. Consensus never reads it. */
@NullMarked
package dev.tidepool.clock;

import org.jspecify.annotations.NullMarked;
