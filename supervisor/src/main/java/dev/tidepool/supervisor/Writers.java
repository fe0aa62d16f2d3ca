package dev.tidepool.supervisor;

import dev.tidepool.cell.Transaction;
import dev.tidepool.client.Reply;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** A volume's key {@code writers}: the names of the readers' credentials that may change its blocks, between commas. */
record Writers(List<String> names) {
    /** Its answer also serves as one to {@link Facts#READ}. */
    static final Transaction READ = new Transaction(
            List.of(),
            Stream.concat(Facts.READ.reads().stream(), Stream.of(Bytes.utf8("writers")))
                    .toList(),
            List.of());

    static Writers in(Reply.Answered read) {
        var text = new String(read.values().get(READ.reads().size() - 1).toArray(), StandardCharsets.UTF_8);
        return new Writers(Stream.of(text.split(",")).map(String::strip).toList());
    }

    /** A host with no name has the cluster file, and so could set the key. */
    boolean include(String host) {
        return host.equals(PairKeys.HOST) || names.contains(PairKeys.holderOf(host));
    }
}
