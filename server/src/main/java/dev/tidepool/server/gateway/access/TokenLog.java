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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Remembers each holder's latest token under each key, so that its key is not retired under it, and passes refusals on to the node. */
public final class TokenLog implements Tokens.Observer {
    /** Every storage server of the largest cluster, in some 10 MiB, and as many again under a second key. The longest silent holder gives way. */
    private static final int MAX_HOLDERS = 100_000;

    private final Scheduler loop;
    private final RefusalLog refusals;
    private final Map<Holding, Use> latest = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Cause, Refused> unreported = new HashMap<>();

    private record Holding(Caller caller, int keyId) {}

    private record Use(Instant expiry, long generation, long firstNs, long lastNs) {
        /** Processes that share a name may have different tokens, and the one that lasts longest counts. */
        Use followedBy(Use next) {
            return new Use(
                    expiry.isAfter(next.expiry) ? expiry : next.expiry,
                    Math.max(generation, next.generation),
                    firstNs,
                    next.lastNs);
        }
    }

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
        long nowNs = loop.nowNs();
        latest.merge(new Holding(caller, keyId), new Use(expiry, generation, nowNs, nowNs), Use::followedBy);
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
        var uses = new LinkedHashMap<>(latest); // A look-up would change the order.
        var only = new ArrayDeque<TokenUse.Holder>();
        var replaced = new ArrayDeque<TokenUse.Holder>();
        uses.forEach((holding, use) -> {
            if (holding.keyId != ring.activeId()
                    && ring.keys().containsKey(holding.keyId)
                    && use.expiry.isAfter(now)
                    && holders.objectionTo(holding.caller.holder(), use.generation) != Denial.REVOKED) {
                var holder = new TokenUse.Holder(describe(holding.caller), (loop.nowNs() - use.lastNs) / Scheduler.MS);
                Use newer = uses.get(new Holding(holding.caller, ring.activeId()));
                if (newer != null && newer.firstNs - use.lastNs > 0) {
                    replaced.addFirst(holder.asReplaced());
                } else {
                    only.addFirst(holder);
                }
            }
        });
        return new TokenUse(Stream.of(only, replaced)
                .flatMap(newestFirst -> newestFirst.stream().limit(TokenUse.MAX_LISTED))
                .toList());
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
