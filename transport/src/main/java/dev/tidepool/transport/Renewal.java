package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.security.MessageDigest;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How a storage server gets a later expiry from any node, if its credential has a {@link RenewalPermit}. The new credential has the old one's generation and key, so
 * a revocation, or the retiring of a leaked key, ends it all the same. See journal/credential-renewal.md.
 */
public final class Renewal {
    public static final Method<Proof, Offer> METHOD =
            new Method<>(MethodCode.CREDENTIAL_RENEW, Proof::read, Offer::read).openTo(Role.SERVER);

    /** Past the first expiry. A thief can renew just as the server does, so only a new file from an operator parts them. */
    private static final long RENEWED_FOR_SECONDS = 365 * 86_400L;

    private Renewal() {}

    /** The secret shows which key the credential is from. The packet is sealed under that same secret. */
    public record Proof(int keyId, Bytes secret, RenewalPermit permit) implements Writable {
        public static Proof of(Credential own) {
            return new Proof(own.keyId(), own.secret(), own.permit());
        }

        private static Proof read(WireReader in) {
            return new Proof(in.upTo(KeyRing.MAX_ID), in.bytes(), RenewalPermit.read(in));
        }

        @Override
        public void write(WireWriter out) {
            out.varint(keyId).bytes(secret).value(permit);
        }
    }

    /** The credential to go on with, which is the old one unless less than half of its permitted life is left. */
    public record Offer(long expirySeconds, Bytes secret, RenewalPermit permit) implements Writable {
        private static Offer read(WireReader in) {
            return new Offer(in.varint(), in.bytes(), RenewalPermit.read(in));
        }

        public Credential appliedTo(Credential old) {
            return new Credential(
                    old.name(), until(expirySeconds, old.name(), old.claims()), old.keyId(), secret, permit);
        }

        @Override
        public void write(WireWriter out) {
            out.varint(expirySeconds).bytes(secret).value(permit);
        }
    }

    /**
     * For a credential that the node has found good. It is null if the proof is not of that credential.
     *
     * @param level the cluster's. A node of 0.8.0 refuses a permit with a date
     */
    public static @Nullable Offer offer(
            ClusterFile cluster,
            String server,
            Claims old,
            Proof proof,
            int level,
            long nowSeconds,
            LongUnaryOperator expiryAfter) {
        Bytes key = cluster.keys().keys().get(proof.keyId);
        long id = cluster.clusterId();
        if (key == null || !same(Credential.secretOf(key, id, old), proof.secret)) {
            return null;
        }
        long life = proof.permit.lifeSeconds();
        if (proof.permit.equals(RenewalPermit.NONE)) {
            return new Offer(old.expirySeconds(), proof.secret, RenewalPermit.NONE);
        }
        long end = proof.permit.endSeconds();
        if (!same(RenewalPermit.sign(key, id, old, life, end).signature(), proof.permit.signature())) {
            return null;
        }
        if (old.expirySeconds() - nowSeconds >= life / 2 || (end != RenewalPermit.OPEN && old.expirySeconds() >= end)) {
            return new Offer(old.expirySeconds(), proof.secret, proof.permit);
        }
        if (end == RenewalPermit.OPEN && level >= Protocol.V7) {
            end = old.expirySeconds() + RENEWED_FOR_SECONDS;
        }
        Claims next = until(expiryAfter.applyAsLong(life), server, old);
        return new Offer(
                next.expirySeconds(), Credential.secretOf(key, id, next), RenewalPermit.sign(key, id, next, life, end));
    }

    private static boolean same(Bytes one, Bytes other) {
        return MessageDigest.isEqual(one.toArray(), other.toArray());
    }

    private static Claims until(long expirySeconds, String server, Claims old) {
        return Claims.of(Role.SERVER, server, old.generation(), expirySeconds);
    }
}
