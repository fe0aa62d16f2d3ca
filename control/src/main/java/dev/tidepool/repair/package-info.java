/**
 * Keeps every cell at seven healthy members in the right places, with no master: each cell's own members do it, behind
 * client traffic. Whatever a node believes about the others only starts work. Seats change through consensus alone,
 * and are dropped only on proof that they are no longer needed.
 */
@NullMarked
package dev.tidepool.repair;

import org.jspecify.annotations.NullMarked;
