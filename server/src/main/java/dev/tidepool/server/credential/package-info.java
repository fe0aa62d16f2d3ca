/** What a node does for credentials with its keys in hand: it renews them, and tells an operator who uses which. */
@NullMarked
package dev.tidepool.server.credential;

import org.jspecify.annotations.NullMarked;
