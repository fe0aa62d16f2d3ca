/**
 * The binary encoding of messages and stored values. It is canonical, so equal values have equal bytes, and strict:
 * what a reader does not fully understand it refuses whole.
 */
@NullMarked
package dev.tidepool.wire;

import org.jspecify.annotations.NullMarked;
