package dev.tidepool.client;

import dev.tidepool.roster.NodeDirectory;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.AddressTrial;
import dev.tidepool.transport.ClusterFile.Seed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows the seeds of a file that is replaced, as all nodes that the client knows may be gone. Only on the loop. */
final class GivenSeeds {
    private final Rpc rpc;
    private final AddressBook addresses;
    private final NodeDirectory directory;
    private final List<Integer> atStart;
    private final Map<Integer, Seed> lastGiven = new HashMap<>();
    private List<Seed> inFile = List.of();

    GivenSeeds(Rpc rpc, AddressBook addresses, NodeDirectory directory, List<Integer> atStart) {
        this.rpc = rpc;
        this.addresses = addresses;
        this.directory = directory;
        this.atStart = atStart;
    }

    void take(List<Seed> seeds) {
        if (seeds.equals(inFile)) {
            return;
        }
        inFile = seeds;
        Map<Integer, String> known = addresses.snapshot();
        for (Seed seed : seeds) {
            if (!seed.equals(lastGiven.put(seed.id(), seed))) {
                tryOut(seed, known.get(seed.id()));
            }
        }
    }

    /** Those that the client would not ask otherwise. */
    List<Integer> strangers() {
        return inFile.stream()
                .map(Seed::id)
                .filter(node -> !atStart.contains(node) && directory.node(node) == null && addresses.has(node))
                .toList();
    }

    /** The file may be the stale one, so a known address keeps its turn. */
    private void tryOut(Seed seed, @Nullable String known) {
        int node = seed.id();
        if (known == null) {
            addresses.put(node, seed.address());
            return;
        }
        String listed = listedAddress(node);
        boolean loaded = directory.loaded();
        new AddressTrial(
                        rpc,
                        addresses,
                        node,
                        () -> !addresses.has(node)
                                || loaded != directory.loaded()
                                || !seed.equals(lastGiven.get(node))
                                || !Objects.equals(listed, listedAddress(node)))
                .start(known, seed.address());
    }

    private @Nullable String listedAddress(int node) {
        NodeInfo info = directory.node(node);
        return info == null ? null : info.address();
    }
}
