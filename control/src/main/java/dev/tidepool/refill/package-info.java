/**
 * A wiped node takes back the seats that it lost, in bulk, and votes with them until repair swaps them. It finds them
 * by a {@link dev.tidepool.refill.Survey}, has its partners sync a {@link dev.tidepool.refill.Claim}, and then sends
 * them {@link dev.tidepool.antientropy.FillNews}. It stores nothing of a cell until the partners that took its claim are a
 * quorum by themselves, so a cell that has lost four disks stays lost. See journal/refill.md.
 */
package dev.tidepool.refill;
