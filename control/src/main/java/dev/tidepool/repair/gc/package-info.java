/** Frees rows that are no longer needed. Time only decides when to ask: a row goes on proof, never on silence. */
@NullMarked
package dev.tidepool.repair.gc;

import org.jspecify.annotations.NullMarked;
