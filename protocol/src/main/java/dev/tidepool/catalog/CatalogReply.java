package dev.tidepool.catalog;

import dev.tidepool.driver.Effort;
import org.jspecify.annotations.Nullable;

/**
 * How a question to the catalog ended.
 *
 * @param answer null if none came in time; an amendment may then still take effect
 * @param effort beyond the first try
 * @param retryAfterNs the last hint heard, or 0
 */
public record CatalogReply<R>(@Nullable R answer, Effort effort, long retryAfterNs) {}
