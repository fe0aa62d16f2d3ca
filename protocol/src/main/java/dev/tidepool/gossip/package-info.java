/**
 * A versioned map that every node holds whole, with no master. Merging is commutative and idempotent, so copies that
 * have seen the same entries have the same bytes and the same digests. News is pushed to a few peers, once by each
 * node; whatever that misses is found by comparing digests, and only the buckets that differ are pulled.
 */
@NullMarked
package dev.tidepool.gossip;

import org.jspecify.annotations.NullMarked;
