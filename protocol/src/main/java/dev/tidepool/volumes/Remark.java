package dev.tidepool.volumes;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * What only a caller knows, for a node to write down: a slow promote, or an operator's action.
 *
 * @param id random, and the same in every copy
 * @param volume empty if it is about none
 * @param ageMs how long ago it began, since the node's clock dates it
 */
public record Remark(long id, String volume, long ageMs, long tookMs, String text) implements Writable {
    public static final Method<Some, Nothing> SLOW_PROMOTES =
            new Method<>(MethodCode.HISTORY_SLOW, Some::read, Nothing::read).openTo(Role.SERVER);
    public static final Method<Remark, Nothing> ACTION =
            new Method<>(MethodCode.HISTORY_ACTION, Remark::read, Nothing::read);

    static final int MAX_AT_ONCE = 16;

    /** Four rounds of seven members with names of 20 characters. The rest is cut off. */
    private static final int MAX_CHARS = 1_000;

    /** The remarks of one message. */
    public record Some(List<Remark> all) implements Writable {
        static Some read(WireReader in) {
            List<Remark> all = in.list(Remark::read);
            WireReader.require(all.size() <= MAX_AT_ONCE, "too many remarks");
            return new Some(all);
        }

        @Override
        public void write(WireWriter out) {
            out.list(all);
        }
    }

    public Remark {
        volume = printable(volume, Names.MAX_BYTES);
        text = printable(text, MAX_CHARS);
    }

    /** So no caller can forge a line or a column, or steer a terminal. */
    private static String printable(String text, int maxChars) {
        char[] chars = text.substring(0, Math.min(text.length(), maxChars)).toCharArray();
        for (int i = 0; i < chars.length; i++) {
            chars[i] = Character.isISOControl(chars[i]) ? '?' : chars[i];
        }
        return new String(chars);
    }

    private static Remark read(WireReader in) {
        return new Remark(in.int64(), in.text(), in.upTo(Integer.MAX_VALUE), in.upTo(Integer.MAX_VALUE), in.text());
    }

    @Override
    public void write(WireWriter out) {
        out.int64(id).text(volume).varint(ageMs).varint(tookMs).text(text);
    }
}
