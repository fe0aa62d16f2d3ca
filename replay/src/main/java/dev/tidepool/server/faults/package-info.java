/** Fault controls. A node obeys them only if its cluster was founded for testing. */
@NullMarked
package dev.tidepool.server.faults;

import org.jspecify.annotations.NullMarked;
