/**
 * What the cluster consists of: nodes, storage servers, the locations of catalog shards, and settings. Every node
 * stores all of it and gossips it, and the last writer wins. Any copy may be stale, so no answer's correctness may
 * depend on one: node ids are hashes of names, and seats carry their own incarnations.
 */
@NullMarked
package dev.tidepool.roster;

import org.jspecify.annotations.NullMarked;
