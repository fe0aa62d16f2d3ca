package dev.tidepool.anchor;

import dev.tidepool.limits.Shortage;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one node has for another in one turn. It wants no reply, so questions and answers share a datagram.
 *
 * @param shortage the sender's, if it refuses growth
 */
record Bundle(int sender, @Nullable Shortage shortage, List<Item> items) implements Writable {
    static final Method<Bundle, Nothing> METHOD = new Method<>(MethodCode.BUNDLE, Bundle::read, Nothing::read);

    /** Reads to the end of the input. */
    static Bundle read(WireReader in) {
        var bundle = new Bundle(in.int32(), in.optional(Shortage::read), new ArrayList<>());
        while (in.hasMore()) {
            bundle.items.add(Item.read(in));
        }
        return bundle;
    }

    /** Items can follow what this writes. */
    @Override
    public void write(WireWriter out) {
        out.int32(sender).optional(shortage);
        for (int i = 0; i < items.size(); i++) {
            items.get(i).write(out);
        }
    }
}
