package dev.tidepool.supervisor;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.client.Reply;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives hosts their gates to one volume, and closes each when its right ends. While Tidepool is silent its last word
 * stands, as a healthy pair must go on serving. The supervisor's thread owns it.
 */
final class Gates {
    /** How often the writers are read while the copy serves, as no watch tells of a key. A reader's unused gate lasts as long. */
    static final long REVIEW_MS = 20_000;

    /** How long a new host waits for a read, if there is an earlier one to go by. */
    private static final long READ_PATIENCE_MS = Copy.RETRY_MS;

    /** A read under a retired key only times out, which takes longer than hosts may stay. */
    static final long OVERDUE_MS = REVIEW_MS + 2_000;

    private final Surroundings world;
    private final String volume;
    private final InetAddress host;
    private final BiPredicate<String, Bytes> withdrawn;
    private final Tenures tenures;
    private final Map<Bearer, Given> gates = new HashMap<>();

    /** Hosts that came before the read that is under way. The others need the next, as the writers may have just changed. */
    private final Map<Bearer, Runnable> waiting = new HashMap<>();

    private final Map<Bearer, Runnable> unasked = new HashMap<>();
    private Gate.@Nullable Export export;
    private @Nullable Hosts hosts;
    private long firstEpoch;
    private long servedInEpoch;
    private long askedMs;
    private long answeredMs;
    private boolean reading;

    /** Whether the nodes refuse this server's own credential, and so would tell it of no host's revocation. */
    boolean lockedOut;

    /** Whether the last primary that this copy heard runs release 0.8.0, which notes no guest that it serves. */
    boolean followsLastRelease;

    /** What gates need of the supervisor. */
    interface Surroundings extends Turns.Source {
        long nowMs();

        long draw();

        /** The epoch that the copy has saved. */
        long epoch();

        void ask(Action action, boolean urgent, Consumer<Reply> done);

        void log(String news);

        /** Any thread may call it. The task runs on the supervisor's. */
        void soon(Runnable task);

        /** Whether this server's own clock is past the expiry of its credential. */
        boolean hasExpired();

        /** Whether a node has proved that. Anybody can forge a mere {@code key_unknown}. */
        boolean isKeyRetired();
    }

    /** A host, and the pair key that it has shown. A credential that is issued after a revocation has another. */
    record Bearer(String party, Bytes secret) {}

    private record Given(Gate gate, long atMs) {}

    Gates(Surroundings world, String volume, InetAddress host, BiPredicate<String, Bytes> withdrawn) {
        this.world = world;
        this.volume = volume;
        this.host = host;
        this.withdrawn = withdrawn;
        tenures = new Tenures(world);
    }

    /** Does the gates' part of an order. */
    void before(Order order) {
        if (order instanceof Order.Fence) {
            closeAll();
            waiting.clear();
            unasked.clear();
            lockedOut = false;
            export = null;
            tenures.stop();
        } else if (order instanceof Order.Serve) {
            if (servedInEpoch != world.epoch()) { // Another primary may have let another writer in since.
                servedInEpoch = world.epoch();

                hosts = null;
                reading = false;
            }
            tenures.serveIn(servedInEpoch, followsLastRelease);
            followsLastRelease = false;
            read(); // Beside the driver's start, so that it adds nothing to a failover.
        } else if (order instanceof Order.Renew renew && export != null) {
            export.turns().setPaired(renew.paired());
        }
    }

    void after(Order order, Order.@Nullable State state) {
        if (order instanceof Order.Serve serve && state != null) {
            export = new Gate.Export(
                    volume, host, state.port(), serve.key(), new Turns(serve.paired(), state.size(), world, tenures));
        }
    }

    /** Answers with the host's own port and key, in place of the driver's. A host that gets no answer asks again. */
    void admit(Bearer bearer, Note.Here served, Consumer<Note> answer) {
        Runnable open = () -> {
            if (served.firstEpoch() != firstEpoch || hosts == null) {
                return;
            }
            if (!hosts.mayRead(bearer.party())) {
                answer.accept(new Note.Unnamed(volume));
                return;
            }
            Gate gate = gateOf(bearer);
            if (gate != null) {
                answer.accept(new Note.Here(served.volume(), served.firstEpoch(), gate.port(), gate.key));
            }
        };
        unasked.put(bearer, open);
        read();
        if (world.nowMs() - askedMs >= READ_PATIENCE_MS) {
            waiting.putAll(unasked);
            unasked.clear();
            answerAll();
        }
    }

    /** Call it a few times a second. */
    void review() {
        if (export != null && world.nowMs() - answeredMs >= OVERDUE_MS && world.isKeyRetired()) {
            lockOut();
        }
        gates.entrySet().removeIf(each -> closeIfEnded(each.getKey(), each.getValue()));
        tenures.record();
        if (export != null && world.nowMs() - askedMs >= REVIEW_MS) {
            read();
        }
    }

    private void read() {
        if (reading) {
            return;
        }
        reading = true;
        askedMs = world.nowMs();
        waiting.putAll(unasked);
        unasked.clear();
        long askedInEpoch = servedInEpoch;
        boolean urgent = hosts == null || (!waiting.isEmpty() && gates.isEmpty());
        world.ask(Hosts.READ, urgent, reply -> {
            if (askedInEpoch != servedInEpoch) {
                return;
            }
            reading = false;
            if (reply instanceof Reply.Ok read) {
                if (firstEpoch != Facts.firstEpochIn(read)) {
                    closeAll(); // The name has passed to another volume, whose writers say nothing of this one.
                }
                firstEpoch = Facts.firstEpochIn(read);
                hosts = Hosts.in(read);
                tenures.learn(Hosts.valueIn(read, GuardedKeys.LAST_CONNECTION));
                answeredMs = world.nowMs();
                lockedOut = false;
            } else if (reply instanceof Reply.NotApplied failed
                    && endsCredential(failed.reason(), world.hasExpired())) {
                lockOut();
            }
            answerAll();
            if (!unasked.isEmpty()) {
                read();
            }
        });
    }

    /** While no other node answers, one with a fast clock is enough for an answer of "expired". */
    static boolean endsCredential(Reply.Reason why, boolean expiredByOwnClock) {
        return why == Reply.Reason.CREDENTIAL_REVOKED || (why == Reply.Reason.CREDENTIAL_EXPIRED && expiredByOwnClock);
    }

    private void lockOut() {
        if (!lockedOut) {
            world.log("this server's credential has ended, so it serves no host");
            closeAll();
            hosts = null;
            lockedOut = true;
        }
    }

    private void closeAll() {
        gates.values().forEach(given -> given.gate().close());
        gates.clear();
    }

    private void answerAll() {
        review(); // A former writer is out before the next is let in.
        waiting.values().forEach(Runnable::run);
        waiting.clear();
    }

    private @Nullable Gate gateOf(Bearer bearer) {
        if (export == null || hosts == null || withdrawn.test(bearer.party(), bearer.secret())) {
            return null;
        }
        try {
            Given given = gates.get(bearer);
            Gate gate = given != null
                    ? given.gate()
                    : new Gate(export, Link.keyOf(world.draw(), world.draw()), hosts.mayWrite(bearer.party()));
            gates.put(bearer, new Given(gate, world.nowMs()));
            return gate;
        } catch (IOException e) {
            world.log("no port can be opened for a host: " + e.getMessage());
            return null;
        }
    }

    /** A writer's gate stays, so that its key is kept fresh and its guest can start while Tidepool is down. */
    private boolean isWanted(Given given) {
        return given.gate().mayWrite || given.gate().isInUse() || world.nowMs() - given.atMs() < REVIEW_MS;
    }

    private boolean closeIfEnded(Bearer bearer, Given given) {
        Gate gate = given.gate();
        String name = PairKeys.holderOf(bearer.party());
        if (withdrawn.test(bearer.party(), bearer.secret())) {
            world.log("the connections of " + name + " are closed, as its credential has ended");
        } else if (hosts == null || !hosts.mayRead(bearer.party()) || gate.mayWrite != hosts.mayWrite(bearer.party())) {
            world.log("the connections of " + name + " are closed, as the key writers or readers has changed");
        } else if (!gate.isClosed() && isWanted(given)) {
            return false;
        }
        gate.close();
        return true;
    }
}
