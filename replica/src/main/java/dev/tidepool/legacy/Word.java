package dev.tidepool.legacy;

import dev.tidepool.cell.Batch;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Signer;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * What one member says of a cell's open slot, for other members to count. It names values by their digests, so that a
 * quorum's words fit in one packet. A digest is empty where there is no such value.
 *
 * @param cast of the value of the reply's vote
 * @param overheard of the value of the reply's hearsay
 * @param endorsed of the one value that the member allows in the ballot that it has promised
 * @param reply to a read, with no state and no values
 */
public record Word(long cell, Bytes cast, Bytes overheard, Bytes endorsed, AcceptorState reply) implements Writable {

    public static Word of(long cell, Bytes endorsed, AcceptorState reply) {
        return new Word(cell, digestOf(reply.vote()), digestOf(reply.hearsay()), endorsed, reply.withoutValues());
    }

    public static Bytes digestOf(Batch value) {
        try {
            return Bytes.wrap(MessageDigest.getInstance("SHA-256").digest(value.encode()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM has SHA-256", e);
        }
    }

    private static Bytes digestOf(@Nullable Vote vote) {
        return vote == null ? Bytes.EMPTY : digestOf(vote.value());
    }

    /** Of the value of the highest vote that the member knows. */
    public Bytes known() {
        Vote highest = reply.highestKnown();
        return highest != null && highest.equals(reply.vote()) ? cast : overheard;
    }

    public Attestation sealedBy(Signer signer) {
        Bytes content = Bytes.wrap(encode());
        return new Attestation(content, signer.sign(signed(content)));
    }

    public static boolean isSealedBy(Signer signer, Attestation sealed) {
        return signer.verifies(signed(sealed.content()), sealed.signature());
    }

    /** It starts unlike all else that has the same key. */
    private static byte[] signed(Bytes content) {
        return new WireWriter()
                .int64(Attestation.NO_CELL)
                .int64(-1)
                .int64(-1)
                .bytes(content)
                .toArray();
    }

    /** A member checks the seal first. */
    public static Word in(Attestation sealed) {
        return sealed.content().reader().whole(Word::read);
    }

    /** Reads to the end of the input. */
    public static Word read(WireReader in) {
        long cell = in.int64();
        in.bool();
        return new Word(cell, in.bytes(), in.bytes(), in.bytes(), AcceptorState.read(in));
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell)
                .bool(true) // A caller of 0.8.0 brings proofs only if a member asks for them here.
                .bytes(cast)
                .bytes(overheard)
                .bytes(endorsed)
                .value(reply);
    }
}
