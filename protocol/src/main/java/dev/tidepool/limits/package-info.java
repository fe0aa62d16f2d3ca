/**
 * Keeps a node within its memory, disk and file descriptors. {@code member.Limits} compares the node's rows
 * with what the host has measured. A node that is short tells those who ask it, and they stop proposing growth, so a
 * refused write leaves no vote behind. Members refuse votes and states only as a last resort. None of this bears on
 * safety: a refusal looks like a lost message. See journal/limits.md.
 */
@NullMarked
package dev.tidepool.limits;

import org.jspecify.annotations.NullMarked;
