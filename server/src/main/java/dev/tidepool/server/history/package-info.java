/**
 * What a node has seen happen, in bounded text files that commands gather from all nodes. Nothing here is synced, and no
 * decision rests on it. See journal/history.md.
 */
@NullMarked
package dev.tidepool.server.history;

import org.jspecify.annotations.NullMarked;
