package dev.tidepool.supervisor;

import dev.tidepool.client.StorageClient;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.Cordon;
import dev.tidepool.roster.ServerAddress;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.wire.Bytes;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The addresses and keys that the cluster has given one party. Each is kept until a better one comes. Thread-safe. */
final class Peers implements Seals.Keys {
    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

    /** So a revocation, or the retiring of a key, reaches a pair that has no trouble. */
    private static final long REFRESH_NS = TimeUnit.MILLISECONDS.toNanos(Gates.REVIEW_MS);

    /** A host's key that is this old was not in use, so nobody would have noticed its revocation. */
    static final long LAPSE_NS = REFRESH_NS + 4 * Timeouts.SHORT_NS;

    /** Any datagram can name a sender, so strangers get only this many look-ups at a time, and this much room. */
    private static final int MAX_SOUGHT = 256;

    private static final int MAX_KNOWN = 16_384;

    private final String me;
    private final StorageClient client;
    private final LongSupplier clockNs;
    private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
    private final Map<String, Fetched> keys = new ConcurrentHashMap<>();
    private final Set<String> sought = ConcurrentHashMap.newKeySet();
    private volatile boolean evacuated;
    private volatile boolean replaced;
    private volatile String ownAddress = "";

    /** The time is that of the last look-up, answered or not. A credential of a later cluster key gets more keys. */
    private record Fetched(List<Bytes> keys, long atNs, int under) {}

    Peers(String me, TidepoolClient client) {
        this(me, client, System::nanoTime);
    }

    Peers(String me, TidepoolClient client, LongSupplier clockNs) {
        this.clockNs = clockNs;
        this.me = me;
        this.client = client.storage();
    }

    /** If it is not known, it is sought for the next call. */
    @Nullable
    InetSocketAddress addressOf(String server) {
        if (!addresses.containsKey(server)) {
            seek(server);
        }
        return addresses.get(server);
    }

    List<String> namesAt(InetSocketAddress address) {
        return addresses.keySet().stream()
                .filter(name -> address.equals(addresses.get(name)))
                .toList();
    }

    @Override
    public List<Bytes> sharedWith(String party) {
        Fetched known = keys.get(party);
        boolean stale = known == null || ageOf(known) > REFRESH_NS;
        if (stale || isUnderFormerFile(known)) {
            doubt(party);
        }
        // One answer would be enough for a revoked host, so it waits until the look-up has ended.
        return known == null || (stale && party.startsWith(PairKeys.HOST)) ? List.of() : known.keys();
    }

    @Override
    public void doubt(String party) {
        if (sought.size() < MAX_SOUGHT || addresses.containsKey(party)) {
            seek(party);
        }
    }

    /** Whether a node has said that the party no longer has this key: it was revoked, has expired, or was retired. */
    boolean hasWithdrawn(String party, Bytes key) {
        Fetched known = keys.get(party);
        if (known == null || ageOf(known) > REFRESH_NS) {
            seek(party);
        }
        return known != null && !known.keys().contains(key);
    }

    /** As of the last look-up of this party itself. */
    boolean isEvacuated() {
        return evacuated;
    }

    /** Whether the last look-up of this party itself gave another address than the one that it listens at. */
    boolean isReplaced() {
        return replaced;
    }

    private void takeOwn(ServerAddress answer) {
        evacuated = answer.cordon() == Cordon.EVACUATED;
        ownAddress = addresses.containsKey(me) ? ownAddress : answer.address();
        boolean was = replaced;
        replaced = !ownAddress.equals(answer.address());
        if (replaced && !was) {
            LOG.error(
                    "{} is no longer listed at {}, so this agent promotes nothing. Stop or restart it", me, ownAddress);
        }
    }

    private long ageOf(Fetched known) {
        return clockNs.getAsLong() - known.atNs();
    }

    private boolean isUnderFormerFile(@Nullable Fetched known) {
        return known != null && known.under() != client.credential().edition();
    }

    private @Nullable Fetched afterSilence(String party, Fetched old) {
        boolean lapsed = party.startsWith(PairKeys.HOST) && ageOf(old) > LAPSE_NS;
        return lapsed ? null : new Fetched(old.keys(), clockNs.getAsLong(), old.under());
    }

    private CompletableFuture<Void> seekKeys(String party) {
        int under = client.credential().edition();
        Fetched known = keys.get(party);
        return client.pairKeys(me, party, known == null ? null : known.keys()).thenAccept(answer -> {
            if (answer.isEmpty()) {
                keys.computeIfPresent(party, this::afterSilence);
                return;
            }
            if (keys.size() > MAX_KNOWN) {
                keys.keySet().retainAll(addresses.keySet());
            }
            keys.put(party, new Fetched(answer.get(), clockNs.getAsLong(), under));
        });
    }

    private void seek(String party) {
        if (!sought.add(party)) {
            return;
        }
        var address =
                client.locate(party, null).thenAcceptAsync(answer -> answer.ifPresent(found -> take(party, found)));
        var unused = CompletableFuture.allOf(address, seekKeys(party))
                .whenCompleteAsync(
                        (done, failure) -> sought.remove(party),
                        CompletableFuture.delayedExecutor(Copy.BEAT_MS, TimeUnit.MILLISECONDS));
    }

    private void take(String party, ServerAddress answer) {
        if (party.equals(me)) {
            takeOwn(answer);
        }
        var found = answer.address().isEmpty() ? null : AddressBook.resolve(answer.address());
        if (found != null && !found.isUnresolved()) {
            addresses.put(party, found);
        }
    }
}
