/**
 * What a caller and the member that leads for it say to each other. {@link dev.tidepool.lead.Lead} lists the methods.
 * Each message ends with tagged {@link dev.tidepool.wire.Fields}, so a later release can add to it.
 *
 * <p>A request that has left its caller can reach any member, at any time and more than once. So a write has two steps:
 *
 * <ol>
 *   <li>The <em>question</em> changes nothing. It gets a refusal that a quorum has confirmed, or leave to go ahead.
 *   <li>The <em>try</em> has a random id, and the {@code nextStamp} of a state that the caller was shown. Neither ever
 *       changes. Once a try has been sent, only {@link dev.tidepool.lead.Reply.Kind#ANSWERED} says how it ended.
 * </ol>
 *
 * <p>No stamp stops a promote. Its try needs only a recent sign that its caller can hear, such as a pong, and an epoch
 * that the caller has seen.
 */
@NullMarked
package dev.tidepool.lead;

import org.jspecify.annotations.NullMarked;
