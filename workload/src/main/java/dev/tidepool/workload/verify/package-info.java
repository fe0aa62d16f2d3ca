/**
 * Judges a history against its workload. It shares no code with the system that it judges.
 *
 * <p>Every answer shows the epoch in which it took effect, and epochs only rise. So a volume's linearizability splits
 * exactly into a check of its chain of records ({@code Epochs}) and one search for each key ({@code KeyHistory},
 * {@code KeyReduction}, {@code KeySearch}). journal/verifier.md has the argument. A name that is created or deleted
 * gets one search over all its operations instead ({@code NameSearch}).
 *
 * <p>Invariant: a history passes only if an order was found for every volume. A search that runs out of budget is a
 * finding, never a pass.
 */
@NullMarked
package dev.tidepool.workload.verify;

import org.jspecify.annotations.NullMarked;
