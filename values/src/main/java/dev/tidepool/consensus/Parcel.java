package dev.tidepool.consensus;

import dev.tidepool.env.Signer;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * A message of a round between two nodes, which a caller with a credential carries for them. It is sealed, so the caller
 * can do only what a network can: lose it, delay it or repeat it.
 *
 * @param slot of the sender's state. A member that is past it ignores a request, so parcels cannot be saved up for later slots
 * @param sentNs when the request was sent, by its sender's clock. The reply repeats that
 */
public record Parcel(long cell, long slot, int from, int to, boolean isReply, long sentNs, Bytes message, Bytes seal)
        implements Writable {

    public static Parcel request(long cell, long slot, int from, int to, long nowNs, byte[] message, Signer signer) {
        return new Parcel(cell, slot, from, to, false, nowNs, Bytes.wrap(message), Bytes.EMPTY).sealedBy(signer);
    }

    public Parcel reply(byte[] reply, Signer signer) {
        return new Parcel(cell, slot, to, from, true, sentNs, Bytes.wrap(reply), Bytes.EMPTY).sealedBy(signer);
    }

    public boolean isSealedBy(Signer signer) {
        return signer.verifies(signed(), seal);
    }

    private Parcel sealedBy(Signer signer) {
        return new Parcel(cell, slot, from, to, isReply, sentNs, message, signer.sign(signed()));
    }

    /** It starts unlike an {@link Attestation}, a {@code BarWord} or a seal of 0.6.0, which all have the same key. */
    private byte[] signed() {
        return writeContent(
                        new WireWriter().int64(Attestation.NO_CELL).int64(-1).int64(Attestation.NO_CELL))
                .toArray();
    }

    public static Parcel read(WireReader in) {
        return new Parcel(
                in.int64(), in.varint(), in.int32(), in.int32(), in.bool(), in.int64(), in.bytes(), in.bytes());
    }

    @Override
    public void write(WireWriter out) {
        writeContent(out).bytes(seal);
    }

    private WireWriter writeContent(WireWriter out) {
        return out.int64(cell)
                .varint(slot)
                .int32(from)
                .int32(to)
                .bool(isReply)
                .int64(sentNs)
                .bytes(message);
    }
}
