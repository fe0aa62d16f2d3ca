package dev.tidepool.supervisor;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What one guest has agreed on with the volume. Each further gate must agree to the same. One thread uses it at a time. */
final class Terms {
    /** Structured replies, the contexts of block status, and the two ways to open the export. */
    private static final Set<Integer> BINDING = Set.of(8, 10, NbdOptions.EXPORT_NAME, NbdOptions.GO);

    private static final int CONTEXT = 4;

    private final Map<Integer, Agreed> agreed = new LinkedHashMap<>();

    private boolean open;

    /** Whether its gate knows tenures. One of release 0.8.0 would take a repeated write for a new one. */
    boolean resumable;

    /** That of the last gate. */
    volatile Tenure.Grant grant = new Tenure.Grant(Tenure.NONE, false, 0);

    /** {@code gist} is what the guest relies on. Other hints may differ between drivers. */
    private record Answer(List<ByteBuffer> parts, List<Object> gist, boolean accepted) {}

    private record Agreed(ByteBuffer body, List<Object> gist) {}

    /** Whether requests have begun. */
    boolean isOpen() {
        return open;
    }

    /** Asks whether a later guest has been served than that one, and may have written. */
    boolean isReplaced(NbdEnd gate, Tenure other) throws IOException {
        Tenure.Grant others = Tenure.Grant.in(resume(gate, other).parts().get(1));
        resume(gate, grant.tenure());
        return others.over() && others.quietNs() != Long.MAX_VALUE;
    }

    /** Brings a new connection to where the last one was. */
    void renewAt(NbdEnd gate) throws IOException {
        Answer resumed = resume(gate, grant.tenure());
        ByteBuffer granted = resumed.parts().get(1);
        resumable = resumed.accepted() && granted.capacity() >= Tenure.Grant.BYTES;
        if (resumable) {
            grant = Tenure.Grant.in(granted);
        } else if (open) {
            throw new Refusal("its primary runs release 0.8.0, which holds no connection");
        }
        for (var each : agreed.entrySet()) {
            if (!exchange(gate, each.getKey(), each.getValue().body())
                    .gist()
                    .equals(each.getValue().gist())) {
                throw new Refusal("the volume is not as the guest opened it; its key writers may have changed");
            }
        }
    }

    /** Returns the gate's whole answer. */
    List<ByteBuffer> ask(NbdEnd gate, int option, ByteBuffer body) throws IOException {
        Answer answer = exchange(gate, option, body);
        if (answer.accepted() && BINDING.contains(option)) {
            agreed.put(option, new Agreed(body, answer.gist()));
            open = option == NbdOptions.EXPORT_NAME || option == NbdOptions.GO;
        }
        return answer.parts();
    }

    private static Answer resume(NbdEnd gate, Tenure shown) throws IOException {
        return exchange(gate, NbdOptions.RESUME, shown.putIn(ByteBuffer.allocate(Tenure.BYTES)));
    }

    private static Answer exchange(NbdEnd gate, int option, ByteBuffer body) throws IOException {
        gate.send(NbdOptions.head(option, body), body);
        if (option == NbdOptions.EXPORT_NAME) {
            ByteBuffer export = gate.take(134);
            return new Answer(List.of(export), gistOf(export), true);
        }
        var parts = new ArrayList<ByteBuffer>();
        var gist = new ArrayList<Object>();
        while (true) {
            ByteBuffer head = gate.take(NbdOptions.REPLY_BYTES);
            ByteBuffer reply = NbdOptions.bounded(gate, head.getInt(16));
            int kind = head.getInt(12);
            parts.addAll(List.of(head, reply));
            if (kind == NbdOptions.ACK || kind < 0) {
                gist.add(kind);
                return new Answer(parts, gist, kind == NbdOptions.ACK);
            } else if (kind == CONTEXT) {
                gist.add(reply);
            } else if (NbdOptions.describesExport(kind, reply)) {
                gist.addAll(gistOf(reply.slice(2, 10)));
            }
        }
    }

    private static List<Object> gistOf(ByteBuffer export) {
        return List.of(export.getLong(0), export.getShort(Long.BYTES) & NbdOptions.READ_ONLY);
    }
}
