/**
 * All that protocol code may ask of the world: time, a network and a way to stop on a bug. A real process and the
 * simulator each supply these. Everything built on one {@code Scheduler} runs on its one thread.
 */
@NullMarked
package dev.tidepool.env;

import org.jspecify.annotations.NullMarked;
