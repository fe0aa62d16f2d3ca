package dev.tidepool.recovery;

import dev.tidepool.member.Replica;
import java.util.HashSet;
import java.util.Set;

/** The seats in copied folders that no witness confirms. They never vote, so a recovery takes their rows and no more. */
public final class CopiedSeats {
    private final Set<Life> copied = new HashSet<>();

    private record Life(int node, int incarnation) {}

    public void add(int node, int incarnation) {
        copied.add(new Life(node, incarnation));
    }

    Remnant strip(Remnant remnant) {
        var grants = remnant.replica().grants().stream()
                .filter(grant -> !copied.contains(new Life(remnant.node(), grant.incarnation())))
                .toList();
        return new Remnant(
                remnant.node(),
                remnant.cell(),
                new Replica(grants, remnant.replica().state()),
                remnant.vote());
    }
}
