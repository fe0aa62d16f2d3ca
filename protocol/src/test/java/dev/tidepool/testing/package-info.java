/** Deterministic stand-ins for time and disks, shared by the tests of every module. One seed replays a run exactly. */
@NullMarked
package dev.tidepool.testing;

import org.jspecify.annotations.NullMarked;
