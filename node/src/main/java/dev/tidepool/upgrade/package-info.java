/**
 * Raising the {@link dev.tidepool.roster.Protocol} level. Gossip only says when to ask: a node that has gone back to an
 * older release cannot take back what it announced, so the level rises on each node's own answer alone.
 */
@NullMarked
package dev.tidepool.upgrade;

import org.jspecify.annotations.NullMarked;
