/**
 * The caller's side of a volume's operations. It counts no votes: it sends each request to one member, its leader.
 *
 * <p>A request that has left may reach any member, at any time and more than once. So these rules hold:
 *
 * <ul>
 *   <li>A write's id and stamp never change. Once its try has left, it ends with an answer or as unknown.
 *   <li>A request that holds a write also holds, in order, every earlier write of its caller that may still land.
 *   <li>A caller that hears no member ends no epoch, unless it is the secondary and promotes itself.
 * </ul>
 *
 * <p>Whom it asks, and when, decides only how long it waits. See journal/the-question.md and journal/the-hedge.md.
 */
@NullMarked
package dev.tidepool.caller;

import org.jspecify.annotations.NullMarked;
