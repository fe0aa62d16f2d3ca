/** Takes a change through a cluster in steps that leave every cell slack. See docs/runbooks.md. */
@NullMarked
package dev.tidepool.cli.rollout;

import org.jspecify.annotations.NullMarked;
