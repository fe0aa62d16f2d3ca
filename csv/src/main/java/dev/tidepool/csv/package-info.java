/**
 * The CSV files that list nodes, storage servers and volumes. Whatever a reader returns has been checked; anything
 * wrong is a {@link dev.tidepool.csv.BadInputException} that names the file, the line and the cause.
 */
@NullMarked
package dev.tidepool.csv;

import org.jspecify.annotations.NullMarked;
