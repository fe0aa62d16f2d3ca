package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.wire.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;

/**
 * A storage server's or host's own secret. Any node derives it again from the claims in a packet, so it needs no
 * handshake, and the cluster key cannot be found from it.
 *
 * @param keyId of the cluster key that it was derived from, and ends with
 */
public record Credential(String name, Claims claims, int keyId, Bytes secret, RenewalPermit permit) {
    private static final int SECRET_BYTES = 32;

    /** Sets this apart from all else that is derived from a cluster key. */
    private static final byte[] PURPOSE = "tidepool credential".getBytes(StandardCharsets.US_ASCII);

    public Credential {
        if (keyId < 0 || keyId > KeyRing.MAX_ID || secret.size() != SECRET_BYTES) {
            throw new IllegalArgumentException("a credential has a key id from 0 to 255, and a secret of 32 bytes");
        }
    }

    /** Derives one from the cluster's active key. It ends at its expiry. */
    public static Credential issue(ClusterFile cluster, Role role, String name, long generation, Instant expiry) {
        return issue(cluster, name, Claims.of(role, name, generation, expiry.getEpochSecond()));
    }

    public static Credential issue(ClusterFile cluster, String name, Claims claims) {
        KeyRing ring = cluster.keys();
        return new Credential(
                name,
                claims,
                ring.activeId(),
                secretOf(ring.activeKey(), cluster.clusterId(), claims),
                RenewalPermit.NONE);
    }

    /** The same, with leave to be renewed for this long each time. The cluster must be the one that issued it. */
    public Credential renewableFor(Duration life, ClusterFile cluster) {
        Bytes key = Objects.requireNonNull(cluster.keys().keys().get(keyId));
        return new Credential(
                name,
                claims,
                keyId,
                secret,
                RenewalPermit.sign(key, cluster.clusterId(), claims, life.toSeconds(), RenewalPermit.OPEN));
    }

    static Bytes secretOf(Bytes clusterKey, long clusterId, Claims claims) {
        return Bytes.wrap(Hmac.of(clusterKey.toArray(), context(clusterId, claims)));
    }

    /** Whether this one may be a renewal of the other, or is of a later generation, so that the other is no news. */
    public boolean outlasts(Credential other) {
        long newer = claims.generation() - other.claims.generation();
        return claims.holder() == other.claims.holder()
                && claims.role() == other.claims.role()
                && claims.prefix().equals(other.claims.prefix())
                && (newer > 0
                        || (newer == 0
                                && keyId == other.keyId
                                && permit.lifeSeconds() == other.permit.lifeSeconds()
                                && (permit.lifeSeconds() > 0
                                        ? !expiry().isBefore(other.expiry())
                                        : expiry().equals(other.expiry()))));
    }

    static byte[] context(long clusterId, Claims claims) {
        byte[] prefix = Header.encodedPrefix(claims);
        return ByteBuffer.allocate(PURPOSE.length + Long.BYTES + Claims.BYTES + prefix.length)
                .put(PURPOSE)
                .putLong(clusterId)
                .putLong(claims.holder())
                .putLong(claims.terms())
                .put(prefix)
                .array();
    }

    public Instant expiry() {
        return Instant.ofEpochSecond(claims.expirySeconds());
    }

    /** Shows no secret. */
    @Override
    public String toString() {
        return "the credential of " + claims.role().label() + " " + name + ", under key " + keyId + ", until "
                + expiry();
    }
}
