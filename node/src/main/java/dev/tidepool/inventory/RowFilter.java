package dev.tidepool.inventory;

import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.RowIndex;
import dev.tidepool.member.Selection;
import dev.tidepool.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the names that match one search on one node. */
final class RowFilter {
    private final Candidates.Search search;
    private final byte[] prefix;
    private final byte[] server;
    private final TreeSet<Bytes> names = new TreeSet<>();

    /** The first name that there was no room for. */
    private @Nullable Bytes last;

    RowFilter(Candidates.Search search) {
        this.search = search;
        prefix = search.prefix().toArray();
        server = search.server().toArray();
    }

    /** The rows whose decided states may match. */
    Selection rowsIn(RowIndex index) {
        Selection none = index.select();
        if (server.length > 0) {
            return none.ofServer(search.server());
        }
        return search.oneCopy() ? none.of(RowIndex.Kind.ONE_COPY) : none.all();
    }

    /** A former member's record counts too: until a move is installed, the newcomers have only an earlier one. */
    void visit(ReplicaRow row) {
        boolean hasCopy = server.length == 0 || row.hasCopyOn(server);
        if (hasCopy && !row.isSystem() && !(search.oneCopy() && row.hasSecondary())) {
            add(row.encodedName());
        }
    }

    void add(Bytes name) {
        if (name.compareTo(search.after()) <= 0 || (last != null && name.compareTo(last) >= 0)) {
            return;
        }
        byte[] bytes = name.toArray();
        if (Arrays.equals(bytes, 0, Math.min(bytes.length, prefix.length), prefix, 0, prefix.length)) {
            names.add(name);
            last = names.size() > search.most() ? names.pollLast() : last;
        }
    }

    Findings findings(Coverage coverage, List<Findings.Seats> own) {
        return coverage.findings(List.copyOf(names), last != null, own);
    }
}
