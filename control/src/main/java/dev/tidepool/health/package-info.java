/**
 * Which nodes are fit to hold seats. Each node pings the three that follow it on a ring. An observer that gets no
 * answer asks peers, and gossips a diagnosis only if most of them answer and none reaches the suspect. A node that
 * hears a wrong diagnosis on itself overrides it. Nothing here is stored, and nothing but the start of repairs depends on
 * it: a wrong diagnosis costs some moves, never an answer.
 */
@NullMarked
package dev.tidepool.health;

import org.jspecify.annotations.NullMarked;
