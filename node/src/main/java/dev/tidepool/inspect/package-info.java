/**
 * What an operator sees: the state of the fleet and its cells, one volume's cell, and what a stop would do.
 *
 * <p>Only the watch on the catalog runs while nobody looks. Looking needs no quorum, so it works on either side of a cut. Every
 * finding is from one party's vantage, and names what that party could not see. Only a vouch changes anything.
 */
@NullMarked
package dev.tidepool.inspect;

import org.jspecify.annotations.NullMarked;
