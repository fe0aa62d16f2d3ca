package dev.tidepool.transport;

import dev.tidepool.transport.system.Sha256;
import dev.tidepool.wire.Bytes;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The cluster's secret keys by id. Packets under any of them are accepted, and requests are sealed under the active
 * one. To rotate, give everyone the new key, then activate it everywhere, then retire the old one.
 *
 * @param retired they open nothing, and serve only to prove to their holders that they are retired
 */
public record KeyRing(int activeId, Map<Integer, Bytes> keys, Map<Integer, Bytes> retired) {
    private static final int KEY_BYTES = 32;
    static final int MAX_ID = 255;

    public KeyRing {
        keys = Collections.unmodifiableMap(new TreeMap<>(keys));
        retired = Collections.unmodifiableMap(new TreeMap<>(retired));
        if (!keys.containsKey(activeId)) {
            throw new IllegalArgumentException("the active key, " + activeId + ", must be in the ring");
        }
        if (!Collections.disjoint(keys.keySet(), retired.keySet())) {
            throw new IllegalArgumentException("a key cannot be both in use and retired");
        }
        keys.forEach(KeyRing::check);
        retired.forEach(KeyRing::check);
    }

    private static void check(int id, Bytes key) {
        if (id < 0 || id > MAX_ID || key.size() != KEY_BYTES) {
            throw new IllegalArgumentException("key " + id + " must have 32 bytes and an id from 0 to 255");
        }
    }

    public static KeyRing generate() {
        return new KeyRing(1, Map.of(1, randomKey()), Map.of());
    }

    /** Adds a random key under an unused id, without activating it. */
    public KeyRing withNewKey(int id) {
        var more = new TreeMap<>(keys);
        if (more.put(id, randomKey()) != null) {
            throw new IllegalArgumentException("key " + id + " is already in the ring");
        }
        var stillRetired = new TreeMap<>(retired);
        stillRetired.remove(id);
        return new KeyRing(activeId, more, stillRetired);
    }

    public Bytes activeKey() {
        return Objects.requireNonNull(keys.get(activeId));
    }

    /** The id of the key that follows the active one in a rotation. */
    public int successorId() {
        return (activeId + 1) % (MAX_ID + 1);
    }

    /** Tells two keys of one id apart, and gives neither away. */
    public long fingerprint(int id) {
        return ByteBuffer.wrap(Sha256.of(Objects.requireNonNull(keys.get(id)).toArray()))
                .getLong();
    }

    public KeyRing activating(int id) {
        return new KeyRing(id, keys, retired);
    }

    /** The ring as a holder of that key may know it: with that key active, and no later one. Ids count up, and wrap around. */
    public KeyRing asOf(int id) {
        var earlier = new TreeMap<>(keys);
        earlier.keySet().removeIf(other -> (byte) (other - id) > 0);
        return new KeyRing(id, earlier, Map.of());
    }

    /** Leaves only the active key in use. */
    public KeyRing retiringOthers() {
        var others = new TreeMap<>(retired);
        others.putAll(keys);
        others.remove(activeId);
        return new KeyRing(activeId, Map.of(activeId, activeKey()), others);
    }

    public KeyRing without(int id) {
        var fewer = new TreeMap<>(keys);
        fewer.remove(id);
        return new KeyRing(activeId, fewer, retired);
    }

    /** Shows no secret. */
    @Override
    public String toString() {
        return "keys " + keys.keySet() + ", active " + activeId;
    }

    private static Bytes randomKey() {
        var key = new byte[KEY_BYTES];
        new SecureRandom().nextBytes(key);
        return Bytes.wrap(key);
    }
}
