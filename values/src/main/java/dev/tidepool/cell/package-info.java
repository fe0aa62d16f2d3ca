/**
 * What a cell decides, as values and one pure function: {@link dev.tidepool.cell.Batch#applyTo}. Every member and
 * driver computes the same next state from the same state and batch. Applying never throws.
 */
@NullMarked
package dev.tidepool.cell;

import org.jspecify.annotations.NullMarked;
