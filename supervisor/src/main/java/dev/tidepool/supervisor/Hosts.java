package dev.tidepool.supervisor;

import static dev.tidepool.cell.GuardedKeys.READERS;
import static dev.tidepool.cell.GuardedKeys.WRITERS;

import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.Transaction;
import dev.tidepool.client.Reply;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** A volume's keys {@code writers} and {@code readers}: the names of the credentials that reach its blocks, between commas. */
record Hosts(List<String> writers, List<String> readers) {
    /** Its answer also serves as one to {@link Facts#READ}. */
    static final Transaction READ = new Transaction(
            List.of(),
            Stream.concat(Facts.READ.reads().stream(), Stream.of(WRITERS, READERS, GuardedKeys.LAST_CONNECTION))
                    .toList(),
            List.of());

    static Hosts in(Reply.Answered read) {
        return new Hosts(namesIn(valueIn(read, WRITERS)), namesIn(valueIn(read, READERS)));
    }

    static Bytes valueIn(Reply.Answered read, Bytes key) {
        return read.values().get(READ.reads().indexOf(key));
    }

    /** A host with no name has the cluster file, and so could set the key. */
    boolean mayWrite(String host) {
        return host.equals(PairKeys.HOST) || writers.contains(PairKeys.holderOf(host));
    }

    boolean mayRead(String host) {
        return mayWrite(host) || readers.contains(PairKeys.holderOf(host));
    }

    private static List<String> namesIn(Bytes value) {
        return Stream.of(new String(value.toArray(), StandardCharsets.UTF_8).split(","))
                .map(String::strip)
                .toList();
    }
}
