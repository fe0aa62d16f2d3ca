/**
 * Compares a node's rows with those of its partners, in bulk and without consensus, and takes what is newer. Both the
 * proof of a rebooted disk and repair's catching up use it.
 */
@NullMarked
package dev.tidepool.antientropy;

import org.jspecify.annotations.NullMarked;
