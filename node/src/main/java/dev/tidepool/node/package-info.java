/** Puts the parts of a node together. A process and the simulator both run exactly this. */
@NullMarked
package dev.tidepool.node;

import org.jspecify.annotations.NullMarked;
