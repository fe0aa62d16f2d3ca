package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.security.MessageDigest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a storage server gets a later expiry from any node. The new credential has the old one's generation and key, so
 * a revocation, or the retiring of a leaked key, ends it all the same. See journal/credential-renewal.md.
 */
public final class Renewal {
    public static final Method<Proof, Offer> METHOD =
            new Method<>(114, "credential.renew", Proof::read, Offer::read).openTo(Role.SERVER);

    /** A credential is renewed for this long, once less than half of it is left. */
    private static final Duration LIFE = Duration.ofDays(30);

    private Renewal() {}

    /** The secret shows which key the credential is from. The packet is sealed under that same secret. */
    public record Proof(int keyId, Bytes secret) implements Writable {
        public static Proof of(Credential own) {
            return new Proof(own.keyId(), own.secret());
        }

        private static Proof read(WireReader in) {
            return new Proof(in.upTo(KeyRing.MAX_ID), in.bytes());
        }

        @Override
        public void write(WireWriter out) {
            out.varint(keyId).bytes(secret);
        }
    }

    /** The credential to go on with, which is the old one unless that is due. */
    public record Offer(long expirySeconds, Bytes secret) implements Writable {
        private static Offer read(WireReader in) {
            return new Offer(in.varint(), in.bytes());
        }

        public Credential appliedTo(Credential old) {
            return new Credential(old.name(), until(expirySeconds, old.name(), old.claims()), old.keyId(), secret);
        }

        @Override
        public void write(WireWriter out) {
            out.varint(expirySeconds).bytes(secret);
        }
    }

    /** For a credential that the node has found good. It is null if the proof is not of that credential. */
    public static @Nullable Offer offer(ClusterFile cluster, String server, Claims old, Proof proof, long nowSeconds) {
        Bytes key = cluster.keys().keys().get(proof.keyId);
        if (key == null
                || !MessageDigest.isEqual(
                        Credential.secretOf(key, cluster.clusterId(), old).toArray(), proof.secret.toArray())) {
            return null;
        }
        boolean due = old.expirySeconds() - nowSeconds < LIFE.toSeconds() / 2;
        Claims next = due ? until(nowSeconds + LIFE.toSeconds(), server, old) : old;
        return new Offer(next.expirySeconds(), Credential.secretOf(key, cluster.clusterId(), next));
    }

    private static Claims until(long expirySeconds, String server, Claims old) {
        return Claims.of(Role.SERVER, server, old.generation(), expirySeconds);
    }
}
