package dev.tidepool.inspect;

import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** Which cluster keys a node has, and which of them are still in use. It shows no secret. */
public record KeyUse(int activeId, List<Key> keys) implements Writable {
    public static final Method<Nothing, KeyUse> METHOD =
            new Method<>(MethodCode.INSPECT_KEYS, Nothing::read, KeyUse::read);

    /**
     * One key of the ring.
     *
     * @param quietMs since the last request under it, or since the node started
     */
    public record Key(int id, long fingerprint, long quietMs) {}

    private static KeyUse read(WireReader in) {
        return new KeyUse(in.int8(), in.list(each -> new Key(each.int8(), each.int64(), each.varint())));
    }

    @Override
    public void write(WireWriter out) {
        out.int8(activeId)
                .list(
                        keys,
                        (each, key) ->
                                each.int8(key.id()).int64(key.fingerprint()).varint(key.quietMs()));
    }
}
