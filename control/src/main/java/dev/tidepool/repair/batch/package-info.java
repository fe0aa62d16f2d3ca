/**
 * Carries the steps of many reconfigurations in one message for each pair of nodes, with one sync. Only one batch is
 * under way to a node, and the next waits longer the later that one was answered, so a loaded node sets its own pace.
 */
@NullMarked
package dev.tidepool.repair.batch;

import org.jspecify.annotations.NullMarked;
