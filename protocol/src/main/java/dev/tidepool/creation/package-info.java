/**
 * Makes cells: the catalog's shards when a cluster is founded, and then volumes. A new cell is inert until the roster
 * or the catalog names it, so a maker that crashes or loses a race leaves only seats that nobody uses.
 */
@NullMarked
package dev.tidepool.creation;

import org.jspecify.annotations.NullMarked;
