/** A provisioner's credential may not touch the catalog or the roster, so a node creates and lists volumes for it. */
@NullMarked
package dev.tidepool.provision;

import org.jspecify.annotations.NullMarked;
