/** A fault drill on a make-believe cluster. It shares no socket, file or state with the node whose JVM it warms. */
@NullMarked
package dev.tidepool.server.drill;

import org.jspecify.annotations.NullMarked;
