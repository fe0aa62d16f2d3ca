/**
 * Plays a workload against real nodes through the real client. Events start when they are due, whatever became of
 * earlier ones, and every time is read from one {@link dev.tidepool.cli.replay.ReplayClock}.
 */
@NullMarked
package dev.tidepool.cli.replay;

import org.jspecify.annotations.NullMarked;
