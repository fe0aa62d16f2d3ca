package dev.tidepool.upgrade;

import dev.tidepool.roster.NodeVersion;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * A node's own word on what it runs. Every later release must keep this form.
 *
 * @param held whether its roster has an operator's hold, which gossip may not have brought to the asker yet
 */
public record VersionReply(NodeVersion version, boolean held) implements Writable {
    public static final Method<Nothing, VersionReply> METHOD =
            new Method<>(MethodCode.UPGRADE_VERSION, Nothing::read, VersionReply::read);

    private static VersionReply read(WireReader in) {
        NodeVersion version = NodeVersion.parse(in.text());
        if (version == null) {
            throw new MalformedException("this is no version");
        }
        return new VersionReply(version, in.bool());
    }

    @Override
    public void write(WireWriter out) {
        out.text(version.toString()).bool(held);
    }
}
