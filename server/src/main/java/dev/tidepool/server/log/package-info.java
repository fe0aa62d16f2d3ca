/** The process's log, which drops lines rather than make a thread wait for its reader. */
@NullMarked
package dev.tidepool.server.log;

import org.jspecify.annotations.NullMarked;
