package dev.tidepool.upgrade;

import dev.tidepool.access.Access;
import dev.tidepool.access.RecentLines;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** The agents, Java clients and commands that lack the latest level, and that one node has lately heard. */
public record OldCallers(List<String> names) implements Writable {
    public static final Method<Nothing, OldCallers> METHOD = new Method<>(
            MethodCode.UPGRADE_OLD_CALLERS, Nothing::read, in -> new OldCallers(in.list(WireReader::text)));

    /** Keeps a node's list, and serves it. */
    public static RecentLines listen(Dispatcher dispatcher, Scheduler scheduler, Access access) {
        var heard = new RecentLines(scheduler);
        dispatcher.onOldCaller(caller -> {
            String host = heard.renew(caller.id()) ? null : caller.clientHost();
            if (host != null) {
                heard.put(caller.id(), access.nameOf(caller.claims(), host));
            }
        });
        dispatcher.serve(METHOD, (nothing, responder) -> responder.answer(new OldCallers(heard.all())));
        return heard;
    }

    @Override
    public void write(WireWriter out) {
        out.list(names, WireWriter::text);
    }
}
