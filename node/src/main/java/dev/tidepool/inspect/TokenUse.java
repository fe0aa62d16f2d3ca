package dev.tidepool.inspect;

import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * The holders who have shown one node a token under a key that is not the active one, which has not expired.
 *
 * @param latest the most recent of them, at most {@link #MAX_LISTED} that are replaced and as many that are not
 */
public record TokenUse(List<Holder> latest) implements Writable {
    public static final int MAX_LISTED = 16;
    public static final Method<Nothing, TokenUse> METHOD =
            new Method<>(MethodCode.INSPECT_TOKENS, Nothing::read, TokenUse::read);

    /** {@code who} is a role and a name. */
    public record Holder(String who, long quietMs) {
        /** No name has a tab. */
        private static final String REPLACED = "\t(who has a newer one)";

        /** The holder has shown only a token under the active key since. It may still be two processes. */
        public Holder asReplaced() {
            return new Holder(who + REPLACED, quietMs);
        }

        public boolean isReplaced() {
            return who.endsWith(REPLACED);
        }
    }

    private static TokenUse read(WireReader in) {
        return new TokenUse(in.list(each -> new Holder(each.text(), each.varint())));
    }

    @Override
    public void write(WireWriter out) {
        out.list(latest, (each, holder) -> each.text(holder.who()).varint(holder.quietMs()));
    }
}
