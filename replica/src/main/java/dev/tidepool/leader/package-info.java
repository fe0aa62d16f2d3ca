/**
 * A member as the leader of its callers' requests, which {@link dev.tidepool.lead} describes. Any node that has a state of
 * a cell leads it, and any number may at once. The rules of receipts and rounds are those of its {@link
 * dev.tidepool.driver.Driver}. See journal/members-lead.md.
 *
 * <ul>
 *   <li>Nothing is refused or read without a round that began after it arrived. Only a receipt, or leave to go ahead,
 *       comes from the node's own state.
 *   <li>No write is proposed while an earlier one of its request is left without an answer, unless it is a promote.
 *   <li>A caller learns of a move only once a majority of the new seats has it.
 * </ul>
 */
@NullMarked
package dev.tidepool.leader;

import org.jspecify.annotations.NullMarked;
