package dev.tidepool.roster;

import dev.tidepool.cell.Location;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The kinds of roster entry: which buckets each takes, and how its value is read. All of this is stored. */
enum Kind {
    /** By node id. */
    NODE(0, 256, NodeInfo::read),
    /** By node id. Apart from {@link #NODE}, so that a node that describes itself cannot undo an operator's word. */
    ROLE(256, 32, Kind::readRole),
    /** By node id. After the groups that clients copy, so that restarts cost them nothing. */
    INCARNATION(288, 64, WireReader::int32),
    /** By the hash of the name. */
    SETTING(352, 32, Setting::read),
    /** By shard number. The version is the location's generation. */
    SHARD(384, 512, Location::read),
    /** By the hash of the name. */
    SERVER(896, 1024, Server::read);

    static final int GROUPS = (SERVER.firstBucket + SERVER.buckets) / Ledger.BUCKETS_PER_GROUP;
    static final int NODE_LIST_GROUPS = INCARNATION.firstBucket / Ledger.BUCKETS_PER_GROUP;

    private static final List<Kind> ALL = List.of(values());

    private final int firstBucket;
    private final int buckets;

    @SuppressWarnings("ImmutableEnumChecker") // A method reference that has no state.
    private final Function<WireReader, ?> reader;

    Kind(int firstBucket, int buckets, Function<WireReader, ?> reader) {
        this.firstBucket = firstBucket;
        this.buckets = buckets;
        this.reader = reader;
    }

    static Kind of(Entry entry) {
        for (Kind kind : ALL) {
            if (entry.bucket() < kind.firstBucket + kind.buckets) {
                return kind;
            }
        }
        throw new MalformedException("a roster entry is of an unknown kind");
    }

    static void check(Entry entry) {
        Object value = entry.value().reader().whole(of(entry).reader);
        if ((value instanceof NodeInfo node && entry.key() != NODE.key(node.id()))
                || (value instanceof Setting setting && entry.key() != SETTING.key(setting.name()))
                || (value instanceof Server server && entry.key() != SERVER.key(server.name()))) {
            throw new MalformedException("a roster entry is filed under another's key");
        }
        if (of(entry) == SHARD && Integer.compareUnsigned(SHARD.number(entry), RosterView.MAX_SHARDS) >= 0) {
            throw new MalformedException("a shard's number is out of range");
        }
    }

    static NodeRole readRole(WireReader in) {
        return in.oneOf(NodeRole.ALL);
    }

    static Bytes encode(Writable value) {
        return Bytes.wrap(value.encode());
    }

    boolean has(int bucket) {
        return bucket >= firstBucket && bucket < firstBucket + buckets;
    }

    long key(int number) {
        return Entry.key(firstBucket, buckets, number);
    }

    long key(String name) {
        return keyOfHash(Names.hash(name));
    }

    long keyOfHash(long hash) {
        return Entry.key(firstBucket, buckets, hash);
    }

    int number(Entry entry) {
        return entry.item(firstBucket, buckets);
    }

    void forEach(Ledger ledger, Consumer<Entry> visitor) {
        for (int bucket = firstBucket; bucket < firstBucket + buckets; bucket++) {
            ledger.entries(bucket).forEach(visitor);
        }
    }

    /** Whole buckets from a random one on, until they hold that many entries or there are no more. */
    List<Entry> sample(Ledger ledger, int least, RandomGenerator random) {
        var entries = new ArrayList<Entry>();
        int start = random.nextInt(buckets);
        for (int i = 0; i < buckets && entries.size() < least; i++) {
            entries.addAll(ledger.entries(firstBucket + (start + i) % buckets));
        }
        return entries;
    }

    record Setting(String name, String value) implements Writable {
        Entry at(long version) {
            return new Entry(SETTING.key(name), version, Kind.encode(this));
        }

        static Setting read(WireReader in) {
            return new Setting(in.text(), in.text());
        }

        @Override
        public void write(WireWriter out) {
            out.text(name).text(value);
        }
    }

    /** A server without a site has been removed. */
    record Server(String name, @Nullable Site site) implements Writable {
        static Server read(WireReader in) {
            return new Server(in.text(), in.optional(Site::read));
        }

        static boolean isRemoved(WireReader in) {
            in.skipBytes();
            return !in.bool();
        }

        @Override
        public void write(WireWriter out) {
            out.text(name).optional(site, WireWriter::value);
        }
    }
}
