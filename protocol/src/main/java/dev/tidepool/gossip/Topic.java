package dev.tidepool.gossip;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Consumer;

/** The messages by which copies of one kind of ledger are kept alike. */
public final class Topic {
    /** A dozen fragments at a 1,500-byte MTU. A page can exceed it by one bucket or entry. */
    public static final int PAGE_BYTES = 14 * 1024;

    final Method<News, Nothing> news;
    final Method<Compare, Summary> compare;
    final Method<Wanted, Page> pull;
    final int groups;
    private final int openBuckets;
    private final Consumer<Entry> check;

    public record Codes(MethodCode news, MethodCode compare, MethodCode pull) {}

    /** {@code check} throws if an entry is not fully understood, and its whole message is then refused. */
    public Topic(Codes codes, int groups, Consumer<Entry> check) {
        this(codes, groups, 0, check);
    }

    /** Any credential may pull the first {@code openGroups} groups, and a backup's the rest too. */
    public Topic(Codes codes, int groups, int openGroups, Consumer<Entry> check) {
        this.openBuckets = openGroups * Ledger.BUCKETS_PER_GROUP;
        Role least = openGroups == 0 ? null : Role.READER;
        this.groups = groups;
        this.check = check;
        news = new Method<>(codes.news, in -> new News(in.int32(), in.bool(), readEntries(in)), Nothing::read);
        compare = new Method<>(
                        codes.compare,
                        in -> new Compare(in.int64(), in.bool()),
                        in -> new Summary(in.bool(), in.list(WireReader::int64), readEntries(in)))
                .openTo(least)
                .withAnyPrefix();
        pull = new Method<>(
                        codes.pull,
                        in -> new Wanted(in.upTo(buckets() - 1), in.list(WireReader::int64)),
                        in -> new Page(in.upTo(buckets()), readEntries(in)))
                .openTo(least)
                .withAnyPrefix();
    }

    boolean isOpen(Wanted wanted) {
        return wanted.firstBucket() + wanted.digests().size() <= openBuckets;
    }

    public List<Entry> readEntries(WireReader in) {
        List<Entry> entries = in.list(Entry::read);
        for (Entry entry : entries) {
            if (entry.bucket() >= buckets()) {
                throw new MalformedException("an entry is of an unknown kind");
            }
            check.accept(entry);
        }
        return entries;
    }

    public int buckets() {
        return groups * Ledger.BUCKETS_PER_GROUP;
    }

    /**
     * What a node has just learned.
     *
     * @param more it was too much to push, so the receiver should pull
     */
    record News(int sender, boolean more, List<Entry> entries) implements Writable {
        /** In the place of a sender that has told every node, so that none need pass it on. */
        static final int TO_ALL = 0;

        @Override
        public void write(WireWriter out) {
            out.int32(sender).bool(more).list(entries);
        }
    }

    /**
     * Asks whether a copy differs.
     *
     * @param newcomer the asker is a node that needs everything, and can get it elsewhere
     */
    record Compare(long root, boolean newcomer) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int64(root).bool(newcomer);
        }
    }

    /**
     * The answer to {@link Compare}.
     *
     * @param offered false if the copy is partial, or its node is serving enough newcomers
     * @param groupDigests empty if the roots are equal
     * @param referral introduces another node to ask. Beside an offer, it is what a client needs beyond its groups
     */
    record Summary(boolean offered, List<Long> groupDigests, List<Entry> referral) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.bool(offered).list(groupDigests, WireWriter::int64).list(referral);
        }
    }

    /** The asker's digests of a run of buckets. */
    record Wanted(int firstBucket, List<Long> digests) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.varint(firstBucket).list(digests, WireWriter::int64);
        }
    }

    /** All entries of the wanted buckets before {@code nextBucket} that differ. */
    record Page(int nextBucket, List<Entry> entries) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.varint(nextBucket).list(entries);
        }
    }
}
