/** Reads the seats that the nodes of a replay traced, and says which cells were lost and what chance each had. */
@NullMarked
package dev.tidepool.cli.losses;

import org.jspecify.annotations.NullMarked;
