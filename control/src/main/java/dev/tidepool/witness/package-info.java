/**
 * Proves after a reboot that a node's disk is not an old copy, once for the node and not for each seat.
 *
 * <p>The {@code Ticker} syncs a numbered tick to the log twice a second, and only then tells a few witnesses, whose
 * {@code WitnessService} keeps it. At a start the {@code DiskCheck} asks them. A tick that the log lacks shows an old
 * disk. Three witnesses who heard the log's last ticks, and none later, show that it is at most about a second old, and
 * {@code PartnerSync} fetches what that second could have held. {@code DiskTrust} stores the outcome, and tells the
 * acceptor which seats count. No vote waits for a tick.
 */
@NullMarked
package dev.tidepool.witness;

import org.jspecify.annotations.NullMarked;
