package dev.tidepool.transport;

import dev.tidepool.env.Scheduler;
import dev.tidepool.transport.system.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Which of a name's addresses is in use. Where a reply comes from does not tell where its request went, so only an echo
 * proves an address: each address has a tag, which its echoes bring back. Any thread may use it.
 */
final class AddressChoice {
    /** How long the address in use may be silent, or lag behind another, and stay in use. */
    private static final long PATIENCE_NS = 100 * Scheduler.MS;

    /** Doubles with each echo that is lost, since those for a dead neighbour stay in the send buffer. */
    private static final long LEAST_GAP_NS = 25 * Scheduler.MS;

    private static final long LONGEST_GAP_NS = 800 * Scheduler.MS;

    private final LongSupplier newTag;
    private List<Candidate> candidates = List.of();
    private volatile @Nullable Endpoint inUse;
    private boolean proven;
    private @Nullable Endpoint former;
    private long provenNs;

    /** An address that is due an echo. */
    record Trial(Endpoint address, long tag) {}

    private static final class Candidate {
        final Trial trial;
        long triedNs;
        long gapNs;

        Candidate(Trial trial) {
            this.trial = trial;
        }
    }

    AddressChoice(LongSupplier newTag) {
        this.newTag = newTag;
    }

    @Nullable
    Endpoint inUse() {
        return inUse;
    }

    /** Takes the addresses that the name now has, which are one or more. */
    synchronized void offer(List<Endpoint> found) {
        candidates = found.stream().map(this::candidateAt).toList();
        if (inUse == null || !found.contains(inUse)) {
            inUse = found.get(0);
            proven = false;
        }
    }

    /** The caller must send these echoes. {@code silentNs} is how long the node has owed an answer. */
    synchronized List<Trial> takeTrials(long nowNs, long silentNs) {
        proven &= silentNs < PATIENCE_NS;
        if (proven || candidates.size() < 2) {
            return List.of();
        }
        var due = new ArrayList<Trial>();
        for (Candidate each : candidates) {
            if (each.gapNs == 0 || nowNs - each.triedNs >= each.gapNs) {
                each.triedNs = nowNs;
                each.gapNs = Math.min(Math.max(2 * each.gapNs, LEAST_GAP_NS), LONGEST_GAP_NS);
                due.add(each.trial);
            }
        }
        return due;
    }

    /** The first echo wins. But a path that has carried work is not given up for one that is only a little quicker. */
    synchronized void echoed(long tag, long nowNs) {
        for (Candidate each : candidates) {
            if (each.trial.tag() == tag) {
                each.gapNs = 0;
                Endpoint address = each.trial.address();
                if (!proven) {
                    proven = true;
                    provenNs = nowNs;
                    former = inUse;
                    inUse = address;
                } else if (address.equals(former) && nowNs - provenNs < PATIENCE_NS) {
                    inUse = address;
                }
            }
        }
    }

    private Candidate candidateAt(Endpoint address) {
        return candidates.stream()
                .filter(each -> each.trial.address().equals(address))
                .findAny()
                .orElseGet(() -> new Candidate(new Trial(address, newTag.getAsLong())));
    }
}
