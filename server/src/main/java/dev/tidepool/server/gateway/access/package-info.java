/** Who is calling, and how a node proves who it is: tokens and certificates. Neither needs a look-up. */
@NullMarked
package dev.tidepool.server.gateway.access;

import org.jspecify.annotations.NullMarked;
