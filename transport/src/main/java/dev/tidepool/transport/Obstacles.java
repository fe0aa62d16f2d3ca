package dev.tidepool.transport;

import dev.tidepool.rpc.PathProbe;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Looks for the cause when nodes do not answer: a refused key, a host name, or a path that drops large datagrams. */
public final class Obstacles {
    private static final int MOST_PROBED = 8;

    private final Transport transport;
    private final Consumer<List<String>> done;
    private final List<Integer> narrow = new ArrayList<>();
    private int awaited;

    private Obstacles(Transport transport, Consumer<List<String>> done) {
        this.transport = transport;
        this.done = done;
    }

    /** Probes some of the nodes, at least one, for up to a few seconds. {@code done} hears sentences. Loop thread only. */
    public static void seek(Transport transport, Rpc rpc, List<Integer> nodes, Consumer<List<String>> done) {
        var search = new Obstacles(transport, done);
        List<Integer> probed = nodes.subList(0, Math.min(MOST_PROBED, nodes.size()));
        search.awaited = probed.size();
        probed.forEach(node -> PathProbe.dropsLargeDatagrams(rpc, node, drops -> search.probed(node, drops)));
    }

    private void probed(int node, boolean drops) {
        if (drops) {
            narrow.add(node);
        }
        if (--awaited > 0) {
            return;
        }
        var sentences = new ArrayList<>(transport.obstacles());
        if (!narrow.isEmpty()) {
            Map<Integer, String> addresses = transport.addresses().snapshot();
            sentences.add("The path to "
                    + Words.some(narrow.stream().map(addresses::get).sorted().toList()) + " drops large datagrams. "
                    + PathProbe.REMEDY);
        }
        done.accept(sentences);
    }
}
