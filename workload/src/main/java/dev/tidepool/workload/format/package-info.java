/**
 * The CSV files of a workload and of a history, as described in workload/README.md.
 *
 * <p>An absent text field is the empty string, never null. Whatever a reader returns has been checked; anything wrong
 * is a {@link dev.tidepool.csv.BadInputException} that names the file, the line and the cause.
 */
@NullMarked
package dev.tidepool.workload.format;

import org.jspecify.annotations.NullMarked;
