/**
 * Backup, restore, and the recovery of cells that have lost their majority for good. Nothing here changes anything
 * unless an operator asks. A lost cell is never revived: its survivors are sealed, and a new cell takes over its name.
 */
@NullMarked
package dev.tidepool.recovery;

import org.jspecify.annotations.NullMarked;
