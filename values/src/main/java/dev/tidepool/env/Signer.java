package dev.tidepool.env;

import dev.tidepool.wire.Bytes;

/** Signs so that only the nodes of this cluster can make or check a signature. */
public interface Signer {
    Bytes sign(byte[] message);

    boolean verifies(byte[] message, Bytes signature);
}
