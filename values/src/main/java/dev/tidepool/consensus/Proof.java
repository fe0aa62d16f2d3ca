package dev.tidepool.consensus;

import dev.tidepool.cell.Seat;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.List;

/** The sealed words that a caller of 0.8.0 brings with a request. They end the request. */
public record Proof(List<Attestation> words) {
    public static final Proof NONE = new Proof(List.of());

    public boolean isNone() {
        return words.isEmpty();
    }

    static Proof readTrailing(WireReader in) {
        Proof proof = in.hasMore() ? new Proof(in.list(Attestation::read)) : NONE;
        WireReader.require(proof.words.size() <= Seat.PER_CELL, "a proof has more words than a cell has seats");
        return proof;
    }

    void writeTrailing(WireWriter out) {
        if (!isNone()) {
            out.list(words);
        }
    }
}
