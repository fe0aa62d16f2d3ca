/**
 * Chooses a cell's nodes. The choice is a pure function of the cell's id, its copies' racks and the usable nodes, so
 * every member arrives at the same one without a word, and a node that comes or goes changes only its own share.
 */
@NullMarked
package dev.tidepool.placement;

import org.jspecify.annotations.NullMarked;
