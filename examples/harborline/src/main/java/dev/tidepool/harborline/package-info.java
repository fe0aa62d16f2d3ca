/**
 * A sample block store, in which each volume has two copies and Tidepool says which is primary. {@link
 * dev.tidepool.harborline.Copy} is the data path and never calls Tidepool. {@link dev.tidepool.harborline.Steward} has
 * every call to it but the one that opens a volume for a host.
 *
 * <p>The invariant: an acknowledged block is on every server that Tidepool could let promote, now or after a request
 * that is still under way, unless that server knows that it lacks blocks, and so does not ask.
 */
@NullMarked
package dev.tidepool.harborline;

import org.jspecify.annotations.NullMarked;
