package dev.tidepool.server.gateway.access;

import dev.tidepool.access.RefusalLog;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.TokenUse;
import dev.tidepool.rpc.Denial;
import dev.tidepool.transport.KeyRing;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Remembers each holder's latest token, so that its key is not retired under it, and passes refusals on to the node. */
public final class TokenLog implements Tokens.Observer {
    /** Every storage server of the largest cluster, in some 10 MiB. The longest silent holder gives way. */
    private static final int MAX_HOLDERS = 50_000;

    private final Scheduler loop;
    private final RefusalLog refusals;
    private final Map<Caller, Use> latest = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Cause, Refused> unreported = new HashMap<>();

    private record Use(int keyId, Instant expiry, long generation, long atNs) {}

    private record Cause(Caller.Role role, Denial why) {}

    private record Refused(long requests, @Nullable String lastName) {}

    /** Built on the node's loop. Refusals are handed over once a second, so that a flood of them queues nothing there. */
    public TokenLog(Scheduler loop, RefusalLog refusals) {
        this.loop = loop;
        this.refusals = refusals;
        report();
    }

    @Override
    public synchronized void accepted(Caller caller, int keyId, Instant expiry, long generation) {
        latest.put(caller, new Use(keyId, expiry, generation, loop.nowNs()));
        if (latest.size() > MAX_HOLDERS) {
            latest.remove(latest.keySet().iterator().next());
        }
    }

    @Override
    public synchronized void refused(Caller.Role role, @Nullable String name, Denial why) {
        unreported.merge(
                new Cause(role, why), new Refused(1, name), (old, one) -> new Refused(old.requests + 1, one.lastName));
    }

    /** A token that is refused anyway must not hold up the retiring of its key. */
    public synchronized TokenUse underOtherKeys(KeyRing ring, Instant now, Tokens.HolderCheck holders) {
        var newestFirst = new ArrayDeque<TokenUse.Holder>();
        latest.forEach((caller, use) -> {
            if (use.keyId != ring.activeId()
                    && ring.keys().containsKey(use.keyId)
                    && use.expiry.isAfter(now)
                    && holders.objectionTo(caller.holder(), use.generation) != Denial.REVOKED) {
                newestFirst.addFirst(new TokenUse.Holder(describe(caller), (loop.nowNs() - use.atNs) / Scheduler.MS));
            }
        });
        return new TokenUse(newestFirst.stream().limit(TokenUse.MAX_LISTED).toList());
    }

    private synchronized void report() {
        unreported.forEach((cause, refused) -> {
            String name = refused.lastName;
            Supplier<String> who = () -> name == null
                    ? "some " + cause.role.label() + "'s token"
                    : "the token of " + describe(new Caller(cause.role, name));
            if (cause.role == Caller.Role.SERVER) {
                refusals.add(cause.why, refused.requests, who);
            } else {
                refusals.addHarmless(cause.why, refused.requests, who);
            }
        });
        unreported.clear();
        loop.after(Scheduler.SECOND, this::report);
    }

    private static String describe(Caller caller) {
        return caller.role().label() + " " + caller.name();
    }
}
