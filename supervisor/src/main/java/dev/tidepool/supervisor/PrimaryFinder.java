package dev.tidepool.supervisor;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.NameHistory;
import dev.tidepool.client.Reply;
import dev.tidepool.transport.PairKeys;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks where a host's volume is served: the one that had the name at the first read, and no later one. Thread-safe. */
final class PrimaryFinder {
    static final int PAUSE_MS = (int) Copy.BEAT_MS / 4;

    /** A network may drop one flow and no other. This many tries take longer than a primary's slowest answer. */
    private static final int TRIES_PER_PORT = 7;

    /** A server answers as soon as it serves, so hundreds of waiting guests need not ask it often. */
    private static final int MAX_DOUBLINGS = 3;

    private final Host host;
    private final String volume;
    private final long epochAtStart;
    private final Runnable deleted;

    private final AtomicBoolean othersServe = new AtomicBoolean();
    private volatile long firstEpoch;
    private DatagramSocket socket = new DatagramSocket();
    private int silences;

    private @Nullable Found found;
    private IOException trouble = new IOException();
    private long triedNs = System.nanoTime();
    private long askedNs;

    /** A gate. */
    record Found(String primary, InetSocketAddress address, String key) {}

    PrimaryFinder(Host host, String volume, Reply.Ok firstRead, Runnable deleted) throws IOException {
        this.host = host;
        this.volume = volume;
        this.deleted = deleted;

        epochAtStart = firstRead.record().epoch();
        firstEpoch = Facts.firstEpochIn(firstRead);
    }

    /** It is 0 until a host has opened the volume. */
    long firstEpoch() {
        return firstEpoch;
    }

    /** Whether a server other than the record's primary has answered since the last call. */
    boolean hasHeardAnother() {
        return othersServe.getAndSet(false);
    }

    /**
     * All who wait meanwhile share one try. If it fails, the exception says why.
     *
     * @param sinceNs no answer to an earlier question counts, as the writers may have changed since
     */
    Found find(Supplier<VolumeRecord> record, long sinceNs) throws IOException {
        long calledNs = System.nanoTime();
        synchronized (this) {
            if (triedNs - calledNs < 0 || ((found != null || trouble instanceof Refusal) && askedNs - sinceNs < 0)) {
                try {
                    found = ask(record, sinceNs);
                } catch (IOException e) {
                    found = null;
                    trouble = e;
                    host.party().peers().doubt(record.get().primary()); // It does not serve yet, or has moved.
                }
                triedNs = System.nanoTime();
            }
            if (found == null) {
                throw trouble;
            }
            return found;
        }
    }

    private Found ask(Supplier<VolumeRecord> newest, long sinceNs) throws IOException {
        VolumeRecord record = newest.get();
        Host.Party party = host.party();
        if (record.secondary() != null) {
            send(party, record.secondary()); // It may not know of the volume yet, and its primary may be dead.
        }
        if (!send(party, record.primary())) {
            throw new IOException("no node has given this credential the address and key of " + record.primary());
        }
        Seals.Letter answer = receive(party, newest, sinceNs);
        String primary = answer.from();
        if (!(answer.note() instanceof Note.Here here)) {
            throw new Refusal(
                    "neither of the volume's keys writers and readers names " + PairKeys.holderOf(party.name()));
        }
        if (firstEpoch == 0) {
            learnFirstEpoch();
        }
        if (here.firstEpoch() != firstEpoch) {
            throw new IOException(primary + " may serve another volume of that name");
        }
        InetSocketAddress address = party.peers().addressOf(primary);
        if (address == null) {
            throw new IOException("no node has given the address of " + primary);
        }
        return new Found(primary, new InetSocketAddress(address.getAddress(), here.port()), here.key());
    }

    private boolean send(Host.Party party, String server) throws IOException {
        InetSocketAddress address = party.peers().addressOf(server);
        byte[] note = party.seals().seal(server, new Note.Where(volume));
        if (address == null || note == null) {
            return false;
        }
        socket.send(new DatagramPacket(note, note.length, address));
        return true;
    }

    /** Takes the newest answer. A primary that was paused sends many, and any that stayed would delay all later ones. */
    private Seals.Letter receive(Host.Party party, Supplier<VolumeRecord> record, long sinceNs) throws IOException {
        var answer = new DatagramPacket(new byte[Post.MAX_NOTE_BYTES], Post.MAX_NOTE_BYTES);
        Seals.Letter newest = null;
        socket.setSoTimeout(PAUSE_MS << Math.min(silences, MAX_DOUBLINGS));
        try {
            while (true) {
                socket.receive(answer);
                Seals.Letter letter = party.seals().open(Arrays.copyOf(answer.getData(), answer.getLength()));
                if (letter != null && !letter.from().equals(record.get().primary())) {
                    othersServe.set(true);
                    socket.setSoTimeout(1);
                } else if (letter != null
                        && letter.fresh()
                        && party.seals().askedNs(letter) - sinceNs >= 0
                        && (letter.note() instanceof Note.Here || letter.note() instanceof Note.Unnamed)
                        && letter.note().volume().equals(volume)) {
                    newest = letter;
                    askedNs = party.seals().askedNs(letter);
                    socket.setSoTimeout(1);
                }
            }
        } catch (SocketTimeoutException e) {
            silences = newest == null ? silences + 1 : 0;
            if (newest != null) {
                return newest;
            }
            if (silences % TRIES_PER_PORT == 0) {
                DatagramSocket silent = socket;
                socket = new DatagramSocket();
                silent.close();
            }
            String primary = record.get().primary();
            throw new IOException(
                    primary + " does not serve it, or cannot be reached at "
                            + party.peers().addressOf(primary) + " by UDP",
                    e);
        }
    }

    /** A read goes by the name. It was of our volume if the one that has the name after it began before our first read. */
    private void learnFirstEpoch() {
        if (!(host.client.blocking().transact(volume, Facts.READ) instanceof Reply.Ok read)) {
            return;
        }
        long beganIn = host.client
                .storage()
                .history(volume)
                .join()
                .map(NameHistory::beganIn)
                .orElse(0L);
        if (beganIn != 0 && beganIn <= epochAtStart) {
            firstEpoch = Facts.firstEpochIn(read);
        } else if (beganIn != 0) {
            deleted.run();
        }
    }

    synchronized void close() {
        socket.close();
    }
}
