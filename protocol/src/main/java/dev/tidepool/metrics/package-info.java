/** Measurements that cost an array increment to take. Each belongs to one thread, which hands out copies. */
@NullMarked
package dev.tidepool.metrics;

import org.jspecify.annotations.NullMarked;
