/**
 * A node's side of credentials: which are expired or revoked, and what has been refused. The transport authenticates
 * them, each method says whether it is open to them, and a cell's leader judges what they ask of a cell.
 */
@NullMarked
package dev.tidepool.access;

import org.jspecify.annotations.NullMarked;
