/** The work that waits, and the one pacer that says when it may start. */
@NullMarked
package dev.tidepool.repair.schedule;

import org.jspecify.annotations.NullMarked;
