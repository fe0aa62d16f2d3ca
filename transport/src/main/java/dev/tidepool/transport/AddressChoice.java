package dev.tidepool.transport;

import dev.tidepool.transport.system.Endpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Which of a name's addresses is in use. Where a reply comes from does not tell where its request went, so only an echo
 * proves an address: each address has a tag, which its echoes bring back. Any thread may use it.
 */
final class AddressChoice {

    private static final int RECENT_REQUESTS = 64;
    private static final long NEVER = Long.MIN_VALUE;

    private final LongSupplier newTag;
    private final int[] recentHashes = new int[RECENT_REQUESTS];
    private long doubtedNs = NEVER;
    private List<Candidate> candidates = List.of();
    private volatile @Nullable Endpoint inUse;
    private boolean proven;
    private @Nullable Endpoint former;
    private long provenNs;

    /** An address that is due an echo. A large one fills a datagram. */
    record Trial(Endpoint address, long tag, boolean large) {}

    private static final class Candidate {
        final Trial trial;
        final Trial largeTrial;
        long triedNs;
        long gapNs;
        long owesLargeSinceNs = NEVER;

        Candidate(Endpoint address, LongSupplier newTag) {
            trial = new Trial(address, newTag.getAsLong(), false);
            largeTrial = new Trial(address, newTag.getAsLong(), true);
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

    /** The caller must send these echoes with the request. {@code silentNs} is how long the node has owed an answer. */
    synchronized List<Trial> takeTrials(long nowNs, long silentNs, byte[] request) {
        proven &= silentNs < TransportTimes.ADDRESS_PATIENCE_NS;
        if (candidates.size() < 2) {
            return List.of();
        }
        List<Trial> large = mayNeedLargePackets(request) ? takeLargeTrials(nowNs) : List.of();
        if (proven) {
            return large;
        }
        var due = new ArrayList<>(large);
        for (Candidate each : candidates) {
            if (each.gapNs == 0 || nowNs - each.triedNs >= each.gapNs) {
                each.triedNs = nowNs;
                each.gapNs = Math.min(
                        Math.max(2 * each.gapNs, TransportTimes.LEAST_ECHO_GAP_NS), TransportTimes.LONGEST_ECHO_GAP_NS);
                due.add(each.trial);
            }
        }
        return due;
    }

    /** A small request that is repeated may have shared a datagram, or have a large reply. */
    private boolean mayNeedLargePackets(byte[] request) {
        if (request.length > Outbox.MAX_WHOLE_BYTES) {
            return true;
        }
        int hash = Arrays.hashCode(request);
        int place = Math.floorMod(hash, RECENT_REQUESTS);
        boolean repeated = recentHashes[place] == hash;
        recentHashes[place] = hash;
        return repeated;
    }

    /** The others are tried only once the address in use has failed, and none that owes a small echo, as it may be dead. */
    private List<Trial> takeLargeTrials(long nowNs) {
        if (doubtedNs != NEVER && nowNs - doubtedNs < TransportTimes.ADDRESS_PATIENCE_NS) {
            return List.of();
        }
        doubtedNs = nowNs;
        boolean narrow = isNarrow(nowNs);
        proven &= !narrow;
        var due = new ArrayList<Trial>();
        for (Candidate each : candidates) {
            if (each.gapNs == 0 && (narrow || each.trial.address().equals(inUse))) {
                each.owesLargeSinceNs = each.owesLargeSinceNs == NEVER ? nowNs : each.owesLargeSinceNs;
                due.add(each.largeTrial);
            }
        }
        return due;
    }

    /** Whether a large echo of the address in use is overdue. */
    private boolean isNarrow(long nowNs) {
        return candidates.stream()
                .anyMatch(each -> each.trial.address().equals(inUse)
                        && each.owesLargeSinceNs != NEVER
                        && nowNs - each.owesLargeSinceNs >= TransportTimes.ADDRESS_PATIENCE_NS);
    }

    /** The first echo wins. But a path that has carried work is not given up for one that is only a little quicker. */
    synchronized void echoed(long tag, long nowNs) {
        for (Candidate each : candidates) {
            if (each.largeTrial.tag() == tag) {
                each.owesLargeSinceNs = NEVER;
                if (isNarrow(nowNs) || each.trial.address().equals(inUse)) {
                    proven = true;
                    inUse = each.trial.address();
                    former = null;
                }
            } else if (each.trial.tag() == tag) {
                each.gapNs = 0;
                Endpoint address = each.trial.address();
                if (!proven) {
                    proven = true;
                    provenNs = nowNs;
                    former = inUse;
                    inUse = address;
                } else if (address.equals(former) && nowNs - provenNs < TransportTimes.ADDRESS_PATIENCE_NS) {
                    inUse = address;
                }
            }
        }
    }

    private Candidate candidateAt(Endpoint address) {
        return candidates.stream()
                .filter(each -> each.trial.address().equals(address))
                .findAny()
                .orElseGet(() -> new Candidate(address, newTag));
    }
}
