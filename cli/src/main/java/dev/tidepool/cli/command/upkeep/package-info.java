/** The upkeep of a running cluster: its nodes, storage servers, repair, keys and tokens. */
@NullMarked
package dev.tidepool.cli.command.upkeep;

import org.jspecify.annotations.NullMarked;
