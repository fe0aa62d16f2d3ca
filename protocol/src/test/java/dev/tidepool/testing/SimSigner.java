package dev.tidepool.testing;

import dev.tidepool.env.Signer;
import dev.tidepool.wire.Bytes;
import java.util.Arrays;

/** Stands in for the nodes' key, which no simulated client uses. */
public final class SimSigner implements Signer {
    @Override
    public Bytes sign(byte[] message) {
        return Bytes.utf8("secret " + Arrays.hashCode(message));
    }

    @Override
    public boolean verifies(byte[] message, Bytes signature) {
        return sign(message).equals(signature);
    }
}
