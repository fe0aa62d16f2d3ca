package dev.tidepool.harborline;

import dev.tidepool.client.Reply;
import dev.tidepool.wire.Bytes;

/** The key in which a volume's first primary stores its epoch. No other volume of that name ever has that epoch. */
final class FirstEpoch {
    static final Bytes KEY = Bytes.utf8("first-epoch");

    private FirstEpoch() {}

    /** From the answer to a {@code get} of the key. It is 0 if the key is absent. */
    static long in(Reply.Ok answer) {
        Bytes value = answer.values().get(0);
        return value.isEmpty() ? 0 : Long.parseLong(value.toString());
    }
}
