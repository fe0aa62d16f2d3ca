package dev.tidepool.cli.admin;

import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Timeouts;
import dev.tidepool.recovery.Image;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a name means in the cluster now. It has neither part if it could not be read.
 *
 * @param living the volume that answers to it
 * @param entry the catalog's. A free name whose entry was not wanted has {@link CatalogEntry#ABSENT}
 */
public record NameUse(@Nullable Image living, @Nullable CatalogEntry entry) {
    public static final NameUse FREE = new NameUse(null, CatalogEntry.ABSENT);
    public static final NameUse UNREAD = new NameUse(null, null);

    private static final int READS_AT_ONCE = 64;

    /** Says whether the entry of the name at this index is wanted, once the name has been read. */
    public interface EntryFilter {
        boolean wants(int at, @Nullable Image living);
    }

    /** In the order of the names. */
    public static List<NameUse> findAll(Operator operator, List<String> names, EntryFilter filter) {
        var uses = new ArrayList<>(Collections.nCopies(names.size(), UNREAD));
        Volumes volumes = operator.volumes();
        BiConsumer<Integer, Runnable> find =
                (at, done) -> volumes.submit(names.get(at), Request.of(Transaction.READ, Timeouts.SLOW_NS), read -> {
                    Image living = read instanceof Outcome.Answered answered ? Image.of(answered.state()) : null;
                    if (living == null && read.reason() != Outcome.Reason.GONE) {
                        done.run();
                    } else if (!filter.wants(at, living)) {
                        uses.set(at, living == null ? FREE : new NameUse(living, null));
                        done.run();
                    } else {
                        volumes.catalog()
                                .lookUp(List.of(names.get(at)), true, Priority.CLIENT, Timeouts.SLOW_NS, reply -> {
                                    Entries entries = reply.answer();
                                    uses.set(at, entries == null ? UNREAD : new NameUse(living, entries.first()));
                                    done.run();
                                });
                    }
                });
        List<Integer> indexes = IntStream.range(0, names.size()).boxed().toList();
        operator.connection.awaitEnd(done -> BoundedWork.over(indexes, READS_AT_ONCE, find, done));
        return uses;
    }
}
