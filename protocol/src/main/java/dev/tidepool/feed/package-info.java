/**
 * Which records have changed, in the whole fleet. Members keep numbered notes of what they vote for and learn, and a reader
 * pulls those from every node. A note is only a hint: a record is shown once a read or a decided state has proved it.
 * See journal/fleet-feed.md.
 */
@NullMarked
package dev.tidepool.feed;

import org.jspecify.annotations.NullMarked;
