package dev.tidepool.limits;

/**
 * What the host has measured.
 *
 * @param heapBytes the most that the heap may grow to
 * @param diskBytes what the log and its spares take, and what is free beside it
 */
public record Gauges(long heapBytes, long diskBytes, long openDescriptors, long maxDescriptors) {}
