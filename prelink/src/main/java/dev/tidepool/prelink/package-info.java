/** A step of the build, which is not shipped. What it rewrites must behave as before. See journal/quick-start.md. */
@NullMarked
package dev.tidepool.prelink;

import org.jspecify.annotations.NullMarked;
