/** Where nodes and storage servers are. */
@NullMarked
package dev.tidepool.topology;

import org.jspecify.annotations.NullMarked;
