/**
 * Volumes by name, for clients and for nodes that act as one: finding their cells, running requests, and deleting. A
 * request whose route is known goes straight to the cell, and depends on nothing else.
 */
@NullMarked
package dev.tidepool.volumes;

import org.jspecify.annotations.NullMarked;
