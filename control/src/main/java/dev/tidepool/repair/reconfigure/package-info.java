/** Changes the seats of cells by consensus, and tells the members and the catalog. */
@NullMarked
package dev.tidepool.repair.reconfigure;

import org.jspecify.annotations.NullMarked;
