/**
 * The supervisor: keeps the rule of docs/integration.md for a storage server, and has a driver move the blocks.
 * {@link dev.tidepool.supervisor.Copy} is the rule, with no thread, socket, file or clock. See journal/supervisor.md.
 */
@NullMarked
package dev.tidepool.supervisor;

import org.jspecify.annotations.NullMarked;
