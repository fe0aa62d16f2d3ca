package dev.tidepool.supervisor;

import dev.tidepool.supervisor.PrimaryFinder.Found;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One guest's connection, which outlives its tunnels. It repeats in the next what the last did not answer, and passes on
 * only whole answers. One thread carries the requests, and one the replies. See testing/model/tenure.pml.
 */
final class Session {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);
    private static final int ABORT = 2;
    private static final int NOT_BY_POLICY = 0x8000_0002;

    /** The options that begin with the export's name: to ask about it, to open it, and two for block status. */
    private static final Set<Integer> NAMING = Set.of(6, NbdOptions.GO, 9, 10);

    /** A guest that has connected again repeats its requests within this time. */
    private static final long REPEATS_NS = TimeUnit.SECONDS.toNanos(1);

    private final Guest guest;
    private final Volume volume;
    private final Terms terms = new Terms();
    private final Unanswered unanswered = new Unanswered();

    /** The latest, which may have broken or be yet to open. */
    private volatile @Nullable Tunnel tunnel;

    /** Whether the guest may be one that was replaced while its relay was down. */
    private boolean mayBeReplaced;

    private volatile boolean ended;
    private volatile boolean asking;
    private volatile long heardNs;
    private volatile String trouble = "";

    /** What a session needs of its volume. */
    interface Volume {
        String name();

        /** The driver's name for the export that a guest asks for. */
        String exportFor(String asked) throws Refusal;

        /** No answer to a question from before that time counts. */
        Found find(long sinceNs) throws IOException;

        /** Call it once the tunnel can be {@linkplain #tunnel seen}, and before the guest hears of it. */
        void enter(Session session, Found gate) throws IOException;

        /** See {@link Stalls}. */
        long sentSinceNs();

        /** That of a guest which may come back as a new one, as its relay has restarted. */
        Tenure former();

        /** Call it before the first request is passed on. */
        void opened(boolean formerIsReplaced);
    }

    Session(Guest guest, Volume volume) {
        this.guest = guest;
        this.volume = volume;
    }

    /** Returns, with all closed, whether the guest has said that it disconnects. */
    boolean carry() {
        try {
            guest.greet();
            if (!negotiate()) {
                return true;
            }
            volume.opened(mayBeReplaced);
            unanswered.moveTo(tunnel);
            Supervisor.THREADS.newThread(this::passReplies).start();
            passRequests();
            return true;
        } catch (IOException e) {
            report(e);
            return false;
        } finally {
            end();
        }
    }

    @Nullable
    Tunnel tunnel() {
        return tunnel;
    }

    Tenure tenure() {
        return terms.grant.tenure();
    }

    /** For how long the guest has waited, and nothing has come for it. */
    long waitedNs() {
        return asking || !unanswered.isEmpty() ? System.nanoTime() - heardNs : 0;
    }

    /** Whether the guest waits in its handshake. */
    boolean isAsking() {
        return asking;
    }

    /** Why no tunnel has opened, or the empty text if one has. */
    String trouble() {
        return trouble;
    }

    void end() {
        ended = true;
        unanswered.end();
        guest.close();
        closeTunnel();
    }

    /** Returns whether requests begin. */
    private boolean negotiate() throws IOException {
        while (!terms.isOpen()) {
            ByteBuffer head = NbdOptions.takeHead(guest.end);
            int option = head.getInt(8);
            ByteBuffer body = NbdOptions.bounded(guest.end, head.getInt(12));
            if (option == ABORT) {
                guest.end.send(NbdOptions.reply(option, NbdOptions.ACK));
                return false;
            }
            try {
                guest.end.send(answerTo(option, body).toArray(ByteBuffer[]::new));
            } catch (Refusal refusal) {
                if (option == NbdOptions.EXPORT_NAME) {
                    throw refusal; // That option has no way to say why.
                }
                report(refusal);
                closeTunnel();
                byte[] why = String.valueOf(refusal.getMessage()).getBytes(StandardCharsets.UTF_8);
                guest.end.send(NbdOptions.reply(option, NOT_BY_POLICY).putInt(why.length), ByteBuffer.wrap(why));
            }
        }
        return true;
    }

    private List<ByteBuffer> answerTo(int option, ByteBuffer asked) throws IOException {
        if (!NbdOptions.KNOWN.contains(option)) {
            return List.of(NbdOptions.reply(option, NbdOptions.UNSUPPORTED));
        }
        ByteBuffer body = withExportsName(option, asked);
        heardNs = System.nanoTime();
        asking = true;
        try {
            for (Tunnel open = tunnel; ; open = null) {
                NbdEnd gate = (open != null && open.isOpen() ? open : connect()).server();
                try {
                    return terms.ask(gate, option, body);
                } catch (IOException e) {
                    pauseAfter(e);
                }
            }
        } finally {
            asking = false;
        }
    }

    private ByteBuffer withExportsName(int option, ByteBuffer body) throws Refusal {
        int at = NAMING.contains(option) && body.capacity() >= Integer.BYTES ? Integer.BYTES : 0;
        int length = at == 0 ? body.capacity() : body.getInt(0);
        if ((at == 0 && option != NbdOptions.EXPORT_NAME) || length < 0 || length > body.capacity() - at) {
            return body;
        }
        byte[] name = volume.exportFor(
                        StandardCharsets.UTF_8.decode(body.slice(at, length)).toString())
                .getBytes(StandardCharsets.UTF_8);
        ByteBuffer named = ByteBuffer.allocate(body.capacity() - length + name.length);
        return (at == 0 ? named : named.putInt(name.length))
                .put(name)
                .put(body.slice(at + length, body.capacity() - at - length));
    }

    /** Tries until a gate agrees, or the guest must go. */
    private Tunnel connect() throws IOException {
        long sinceNs = System.nanoTime();
        while (!ended && (terms.isOpen() || !guest.hasLeft())) {
            try {
                var next = new Tunnel(volume.find(sinceNs));
                tunnel = next;
                volume.enter(this, next.gate);
                next.open();
                terms.renewAt(next.server());
                Tenure former = volume.former();
                if (!terms.isOpen() && terms.resumable && !former.equals(Tenure.NONE)) {
                    mayBeReplaced = terms.isReplaced(next.server(), former);
                }
                trouble = "";
                if (!ended) {
                    return next;
                }
            } catch (Refusal refusal) {
                throw refusal;
            } catch (IOException e) {
                pauseAfter(e);
            }
        }
        throw new EOFException("the guest has gone");
    }

    private void pauseAfter(IOException failure) {
        closeTunnel();
        trouble = Objects.requireNonNullElse(failure.getMessage(), "the primary closes the connection");
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PrimaryFinder.PAUSE_MS));
    }

    private void passRequests() throws IOException {
        long repeatsUntilNs = System.nanoTime() + REPEATS_NS;
        while (true) {
            ByteBuffer head = guest.end.take(Passage.REQUEST_BYTES);
            long sentNs = volume.sentSinceNs();
            if (Passage.isDisconnect(head)) {
                break;
            }
            if (head.getInt(0) != Passage.REQUEST) {
                throw new Refusal("it sends what is no request of NBD");
            }
            long dataBytes = head.getShort(6) == Passage.WRITE ? Integer.toUnsignedLong(head.getInt(24)) : 0;
            mayBeReplaced &= sentNs - repeatsUntilNs < 0;
            boolean late = mayBeReplaced && !Passage.HARMLESS.contains((int) head.getShort(6));
            if (late || dataBytes > Passage.MAX_WRITE_BYTES) {
                guest.end.in().skipNBytes(dataBytes);
                if (late) {
                    LOG.warn(
                            "{}: a write fails, as it may be from before this restart, and another guest may have written since",
                            volume.name());
                    repeatsUntilNs = Math.max(repeatsUntilNs, System.nanoTime() + Unanswered.REST_NS);
                }
                synchronized (guest) {
                    guest.end.send(Passage.simpleReply(head.getLong(8), late ? Passage.FAILED : Passage.INVALID));
                }
                continue;
            }
            unanswered.awaitRoomFor((int) dataBytes);
            var request = new byte[Passage.REQUEST_BYTES + (int) dataBytes];
            head.get(0, request, 0, Passage.REQUEST_BYTES);
            guest.end.in().readFully(request, Passage.REQUEST_BYTES, (int) dataBytes);
            if (unanswered.isEmpty()) {
                heardNs = System.nanoTime();
            }
            Tunnel open = unanswered.add(request, sentNs);
            if (open != null) {
                open.sendQueued();
            }
        }
        unanswered.awaitNone();
        synchronized (guest) { // The last answer may still be on its way.
            guest.close();
        }
    }

    private void passReplies() {
        try {
            for (Tunnel open = Objects.requireNonNull(tunnel); ; open = resume()) {
                long openedNs = System.nanoTime();
                IOException broke = passRepliesOf(open.server());
                unanswered.moveTo(null);
                if (broke instanceof Refusal || !terms.resumable) {
                    throw broke;
                } else if (heardNs - openedNs < 0) {
                    pauseAfter(broke); // A request that ends each connection must not take a core.
                }
                open.close();
            }
        } catch (IOException e) {
            report(e);
        } finally {
            end();
        }
    }

    /** An idle guest needs no tunnel until its next request. */
    private Tunnel resume() throws IOException {
        unanswered.awaitSome();
        Tunnel next = connect();
        if (terms.grant.over()) {
            refuseWrites();
        }
        unanswered.moveTo(next);
        // The gate may take no more until its replies are read.
        Supervisor.THREADS.newThread(next::sendQueued).start();
        return next;
    }

    /** A guest whose connection is broken may come back as a new one, and repeat its writes. So those that are older than another's fail. */
    private void refuseWrites() throws Refusal {
        List<Long> cookies = unanswered.cookiesOfWrites();
        if (cookies.isEmpty()) {
            return;
        }
        if (unanswered.ageNs() < terms.grant.quietNs()) {
            throw new Refusal("a later connection has been served, so this one writes no more");
        }
        LOG.warn("{}: a guest's writes fail, as a later guest may have written since", volume.name());
        cookies.forEach(cookie ->
                deliver(cookie, List.of(NbdEnd.bytesOf(Passage.simpleReply(cookie, Passage.FAILED)))));
    }

    /** Returns what has ended the tunnel. Answers that were not whole by then are forgotten. */
    private IOException passRepliesOf(NbdEnd gate) {
        var begun = new HashMap<Long, List<byte[]>>();
        try {
            while (true) {
                byte[] first = gate.takeBytes(16);
                ByteBuffer head = ByteBuffer.wrap(first);
                long cookie = head.getLong(8);
                ByteBuffer request = unanswered.get(cookie);
                List<byte[]> answer = begun.computeIfAbsent(cookie, absent -> new ArrayList<>());
                answer.add(first);
                boolean simple = head.getInt(0) == Passage.SIMPLE_REPLY;
                if (!simple) {
                    byte[] length = gate.takeBytes(Integer.BYTES);
                    answer.add(length);
                    take(gate, ByteBuffer.wrap(length).getInt(), answer);
                } else if (request.getShort(6) == Passage.READ && head.getInt(4) == 0) {
                    take(gate, request.getInt(24), answer);
                }
                heardNs = System.nanoTime();
                if (simple || (head.getShort(4) & 1) != 0) {
                    begun.remove(cookie);
                    deliver(cookie, answer);
                }
            }
        } catch (IOException e) {
            return e;
        }
    }

    private void take(NbdEnd gate, int count, List<byte[]> answer) throws IOException {
        for (long left = Integer.toUnsignedLong(count); left > 0; left -= Guest.PIECE_BYTES) {
            answer.add(gate.takeBytes((int) Math.min(left, Guest.PIECE_BYTES)));
            heardNs = System.nanoTime();
        }
    }

    private void deliver(long cookie, List<byte[]> answer) {
        synchronized (guest) {
            unanswered.remove(cookie); // First, as the guest may use the cookie again at once.
            try {
                for (byte[] part : answer) {
                    guest.end.out().write(part);
                }
                guest.end.out().flush();
            } catch (IOException gone) {
                end();
            }
        }
    }

    private void closeTunnel() {
        Tunnel last = tunnel;
        if (last != null) {
            last.close();
        }
    }

    private void report(IOException end) {
        if (end instanceof Refusal) {
            LOG.warn("{}: a guest is refused: {}", volume.name(), end.getMessage());
        } else {
            LOG.debug("A guest has gone", end);
        }
    }
}
