/**
 * The judges of a run. {@code Chronicle} sees every decision and every replica, and stops the run at the first step
 * that breaks a promise. {@code Testimony} sees only what clients were told, and hands that to the history verifier.
 */
@NullMarked
package dev.tidepool.sim.check;

import org.jspecify.annotations.NullMarked;
