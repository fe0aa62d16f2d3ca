package dev.tidepool.roster;

import dev.tidepool.env.Role;
import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.LongSupplier;

/** When the last whole backup began, in seconds since 1970. The roster keeps it for a metric, and nothing acts on it. */
public record LastBackup(long begunSeconds) implements Writable {
    public static final Method<LastBackup, Nothing> METHOD = new Method<>(
                    MethodCode.ROSTER_LAST_BACKUP, in -> new LastBackup(in.varint()), Nothing::read)
            .openTo(Role.BACKUP);

    private static final String SETTING = "backup.begun";

    /** It is 0 if none was ever taken. */
    public static long secondsIn(RosterView view) {
        return view.number(SETTING, 0);
    }

    public static void serve(Roster roster, LongSupplier nowSeconds, Dispatcher dispatcher) {
        dispatcher.serve(METHOD, (backup, responder) -> {
            // A date in the future would silence the alert until then.
            long begun = Math.min(backup.begunSeconds, nowSeconds.getAsLong());
            Entry entry = roster.view().nextSetting(SETTING, Long.toString(begun));
            roster.save(new RosterMethods.Save(false, List.of(entry)), responder, newer -> Nothing.NOTHING);
        });
    }

    @Override
    public void write(WireWriter out) {
        out.varint(begunSeconds);
    }
}
