/**
 * Which volumes and storage servers there are, and taking a server out of use. Nothing is indexed, so a failover pays
 * nothing for it. Members only name candidates: every record that is shown comes from a read. See journal/listing.md and
 * journal/bars.md.
 */
@NullMarked
package dev.tidepool.inventory;

import org.jspecify.annotations.NullMarked;
