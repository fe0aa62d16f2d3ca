package dev.tidepool.store;

/**
 * The end of a frame. Each frame draws a random stamp and names the stamp before it, so two logs that share a point
 * share their whole history up to it.
 *
 * @param position how many bytes of frames the log has had up to here
 */
public record LogPoint(long position, long stamp) {}
