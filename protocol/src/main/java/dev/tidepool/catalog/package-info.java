/**
 * The map from volume names to cells, kept in a fixed number of system cells, the shards. Only a shard's members drive
 * it; everyone else asks one of them through a {@link dev.tidepool.catalog.CatalogClient}. A location may be stale. An
 * answer that a name has no cell never is. Nothing here is on the path of a failover whose route is known.
 */
@NullMarked
package dev.tidepool.catalog;

import org.jspecify.annotations.NullMarked;
