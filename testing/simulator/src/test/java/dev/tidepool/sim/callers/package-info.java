/** Agents, gateways, watchers and operators at work on a fleet, with request keys, credentials, bars and watches. */
@NullMarked
package dev.tidepool.sim.callers;

import org.jspecify.annotations.NullMarked;
