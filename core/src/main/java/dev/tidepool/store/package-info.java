/**
 * A node's durable tables: held in memory, and saved through one log that all of its cells share. After any crash
 * the tables are as they were after some prefix of the changes, which includes all that were reported durable.
 */
@NullMarked
package dev.tidepool.store;

import org.jspecify.annotations.NullMarked;
