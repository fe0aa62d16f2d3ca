/**
 * A node's side of consensus. It keeps two rows for a cell, and no timer, thread or object: a replica (seats and the
 * newest decided state), and while a slot is open a pledge (promise and vote). It only ever answers.
 */
@NullMarked
package dev.tidepool.member;

import org.jspecify.annotations.NullMarked;
