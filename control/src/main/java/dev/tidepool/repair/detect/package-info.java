/** What a node believes of the others, which of its cells therefore need work, and who their next members are. */
@NullMarked
package dev.tidepool.repair.detect;

import org.jspecify.annotations.NullMarked;
