/**
 * Decides how far a node's seats count after a start with no mark, once for the node and not for each seat.
 *
 * <p>The {@code Ticker} syncs a numbered tick to the log twice a second, and only then tells a few witnesses, whose
 * {@code WitnessService} keeps it. At a start the {@code DiskCheck} asks them. A tick that the log lacks shows an old
 * disk. No evidence shows the opposite, so the seats are at best unwitnessed until repair has renewed them. They are
 * suspect until three witnesses have spoken for the disk and {@code PartnerSync} has fetched what its last second could
 * have held. {@code DiskTrust} stores the outcome, and tells the acceptor which seats count. No vote waits for a tick.
 */
@NullMarked
package dev.tidepool.witness;

import org.jspecify.annotations.NullMarked;
