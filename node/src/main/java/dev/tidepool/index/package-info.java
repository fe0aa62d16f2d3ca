/**
 * Finds a node's own cells by name, so that its gateway serves them with no catalog. A cell that lost the claim to its
 * name looks like any other to its members, so a cell is found only once the catalog has named it. See journal/agent.md.
 */
@NullMarked
package dev.tidepool.index;

import org.jspecify.annotations.NullMarked;
