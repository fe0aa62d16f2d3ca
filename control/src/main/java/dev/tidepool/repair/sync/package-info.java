/** Finds and mends what a member has missed. */
@NullMarked
package dev.tidepool.repair.sync;

import org.jspecify.annotations.NullMarked;
