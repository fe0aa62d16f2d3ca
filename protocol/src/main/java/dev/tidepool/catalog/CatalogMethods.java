package dev.tidepool.catalog;

import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Location;
import dev.tidepool.env.Role;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The requests about the catalog. All names of one request belong to one shard, except in {@link #REFRESH}. */
final class CatalogMethods {
    static final Method<LookUp, Routed<Entries>> LOOK_UP = new Method<>(
                    MethodCode.CATALOG_LOOK_UP, LookUp::read, Routed.reader(Entries::read))
            .openTo(Role.READER)
            .withAnyPrefix();
    static final Method<Amendments, Routed<Entries>> AMEND =
            new Method<>(MethodCode.CATALOG_AMEND, Amendments::read, Routed.reader(Entries::read));

    /** Hands over moves, to be written when the budget allows. The answer shows what has been written so far. */
    static final Method<Amendments, Routed<Entries>> PUBLISH =
            new Method<>(MethodCode.CATALOG_PUBLISH, Amendments::read, Routed.reader(Entries::read));

    static final Method<Listing, Routed<Page>> LIST =
            new Method<>(MethodCode.CATALOG_LIST, Listing::read, Routed.reader(Page::read)).openTo(Role.BACKUP);

    /** Any node looks the names up on the asker's behalf. */
    static final Method<LookUp, Routed<Found>> REFRESH = new Method<>(
                    MethodCode.CATALOG_REFRESH, LookUp::read, Routed.reader(Found::read))
            .openTo(Role.READER)
            .withAnyPrefix();

    /** Frees the first name if its cell is deleted. The shard's member reads that for itself, so any caller may ask. */
    static final Method<LookUp, Routed<Entries>> BURY = new Method<>(
                    MethodCode.CATALOG_BURY, LookUp::read, Routed.reader(Entries::read))
            .openTo(Role.READER)
            .withAnyPrefix();

    /** A creator's look-up, which is always fresh. */
    static final Method<LookUp, Routed<Vacancies>> VACANCIES =
            new Method<>(MethodCode.CATALOG_DATED_VACANCIES, LookUp::read, Routed.reader(Vacancies::read));

    /** {@link #AMEND} by a creator that has heard the shard's era from {@link #VACANCIES}. */
    static final Method<Amendments, Routed<Entries>> CLAIM =
            new Method<>(MethodCode.CATALOG_CLAIM, Amendments::read, Routed.reader(Entries::read));

    private CatalogMethods() {}

    record LookUp(List<String> names, boolean fresh) implements Writable {
        LookUp {
            if (names.isEmpty() || names.size() > Amend.MAX_AMENDMENTS) {
                throw new IllegalArgumentException("a look-up takes 1 to " + Amend.MAX_AMENDMENTS + " names");
            }
        }

        static LookUp read(WireReader in) {
            return new LookUp(in.list(WireReader::text), in.bool());
        }

        @Override
        public void write(WireWriter out) {
            out.list(names, WireWriter::text).bool(fresh);
        }
    }

    record Amendments(Amend action) implements Writable {
        static Amendments read(WireReader in) {
            return new Amendments(Amend.readBody(in));
        }

        @Override
        public void write(WireWriter out) {
            out.list(action.amendments());
        }
    }

    record Listing(int shard, String after) implements Writable {
        static Listing read(WireReader in) {
            return new Listing(in.upTo(RosterView.MAX_SHARDS), in.text());
        }

        @Override
        public void write(WireWriter out) {
            out.varint(shard).text(after);
        }
    }

    /** The volumes that were found in time, in any order. */
    record Found(List<Page.Volume> volumes) implements Writable {
        static Found read(WireReader in) {
            return new Found(in.list(each -> new Page.Volume(each.text(), Location.read(each))));
        }

        @Override
        public void write(WireWriter out) {
            out.list(volumes);
        }
    }

    /** An answer, or else the nodes to ask for it. */
    record Routed<R extends Writable>(@Nullable R answer, List<Integer> members) implements Writable {
        static <R extends Writable> Routed<R> of(R answer) {
            return new Routed<>(answer, List.of());
        }

        static <R extends Writable> Function<WireReader, Routed<R>> reader(Function<WireReader, R> body) {
            return in -> new Routed<>(in.optional(body), in.list(WireReader::int32));
        }

        @Override
        public void write(WireWriter out) {
            out.optional(answer, WireWriter::value).list(members, WireWriter::int32);
        }
    }
}
