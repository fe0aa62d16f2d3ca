package dev.tidepool.inventory;

import dev.tidepool.roster.RosterView;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Base64;

/** The place after a name: in one catalog shard, or with shard 0 among all names. Users get it as opaque text. */
public record Cursor(int shard, String name) implements Writable {
    public static Cursor parse(String text) {
        try {
            return text.isEmpty()
                    ? new Cursor(0, "")
                    : new WireReader(Base64.getUrlDecoder().decode(text))
                            .whole(in -> new Cursor(in.upTo(RosterView.MAX_SHARDS), in.text()));
        } catch (IllegalArgumentException | MalformedException e) {
            throw new IllegalArgumentException("`after` is not the `next` of a page", e);
        }
    }

    @Override
    public void write(WireWriter out) {
        out.varint(shard).text(name);
    }

    public String text() {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(encode());
    }
}
