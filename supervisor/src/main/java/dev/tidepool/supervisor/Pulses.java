package dev.tidepool.supervisor;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One heartbeat for all the steady links with a peer, and one verdict when its process is gone. Neither permits a read
 * or a write, so a wrong one only costs time or a secondary. The supervisor's thread owns it. See journal/pulses.md.
 */
final class Pulses {
    /** These fit a datagram of 1,232 bytes. */
    private static final int MARKS_PER_NOTE = 64;

    /** Anybody can forge a refusal, so the peer gets this long to answer. It is also the least time between two probes. */
    private static final long GRACE_MS = 25;

    /** So a guest's promote does not queue behind hundreds that no host waits for. Those that are done make room, too. */
    private static final long MS_PER_TURN = 10;

    private final Surroundings world;
    private final Map<String, Peer> peers = new HashMap<>();
    private long nextPulseMs;
    private long nextLookMs;

    interface Surroundings {
        /** Monotonic and positive. */
        long nowMs();

        Silence silence();

        /** Whether this server is to give up its copies. */
        boolean isEvacuated();

        void send(String server, Note note);
    }

    private static final class Peer {
        /** Those with a sealed link to it at the last pulse, by their marks. */
        final Map<Integer, Copy> copies = new HashMap<>();

        long heardMs;
        long probedMs;

        /** When its machine first said that nobody listens at its port, or 0 if it has been heard since. */
        long refusedMs;
    }

    Pulses(Surroundings world) {
        this.world = world;
    }

    /** Call it at least twice in a beat. More calls cost next to nothing. */
    void step(Iterable<Copy> copies) {
        long now = world.nowMs();
        if (now < nextLookMs) {
            return;
        }
        nextLookMs = now + GRACE_MS / 5;
        if (now >= nextPulseMs) {
            nextPulseMs = now + world.silence().beatMs() - GRACE_MS;
            index(copies);
            peers.forEach(this::pulse);
        }
        peers.forEach((name, peer) -> {
            if (peer.refusedMs != 0 && now - peer.refusedMs >= GRACE_MS) {
                long turns = (now - peer.refusedMs) / MS_PER_TURN;
                for (Copy copy : peer.copies.values()) {
                    copy.lose(name, turns-- > 0);
                }
            } else if (now - Math.max(peer.heardMs, peer.probedMs - Copy.BEAT_MS) > Copy.BEAT_MS + 4 * GRACE_MS) {
                probe(name);
            }
        });
    }

    /** Call it for each fresh note. Returns whether that was all that the note is for. */
    boolean take(String from, Note note) {
        Peer peer = peers.get(from);
        Map<Integer, Copy> copies = peer == null ? Map.of() : peer.copies;
        if (peer != null) {
            peer.heardMs = world.nowMs();
            peer.refusedMs = 0;
        }
        if (note instanceof Note.Pulse pulse) {
            var kept = new ArrayList<Integer>();
            for (int mark : pulse.marks()) {
                Copy copy = copies.get(mark);
                if (copy != null && copy.takePulse(mark)) {
                    kept.add(mark);
                }
            }
            world.send(from, new Note.Kept(pulse.volume(), kept, pulse.sentMs(), world.isEvacuated()));
        } else if (note instanceof Note.Kept kept) {
            for (int mark : kept.marks()) {
                Copy copy = copies.get(mark);
                if (copy != null) {
                    copy.takeKept(mark, kept);
                }
            }
        }
        return note instanceof Note.Pulse || note instanceof Note.Kept;
    }

    /** Sends an empty pulse, which either the peer answers or its machine refuses. */
    void probe(String name) {
        Peer peer = peers.get(name);
        if (peer != null && world.nowMs() - peer.probedMs >= GRACE_MS) {
            peer.probedMs = world.nowMs();
            world.send(name, new Note.Pulse("probe", List.of(), world.nowMs()));
        }
    }

    /** The peer's machine has said that nobody listens at its port. */
    void refused(String name) {
        Peer peer = peers.get(name);
        if (peer != null && peer.refusedMs == 0) {
            peer.refusedMs = world.nowMs();
            peer.probedMs = 0;
            probe(name);
        }
    }

    private void index(Iterable<Copy> copies) {
        peers.values().forEach(peer -> peer.copies.clear());
        for (Copy copy : copies) {
            String name = copy.sealedPeer();
            if (name != null) {
                peers.computeIfAbsent(name, absent -> new Peer()).copies.put(copy.mark(), copy);
            }
        }
        peers.values().removeIf(peer -> peer.copies.isEmpty());
    }

    private void pulse(String name, Peer peer) {
        var marks = new ArrayList<Integer>();
        peer.copies.forEach((mark, copy) -> {
            if (copy.leadsSteadily()) {
                marks.add(mark);
            }
        });
        for (int from = 0; from < marks.size(); from += MARKS_PER_NOTE) {
            List<Integer> some = marks.subList(from, Math.min(marks.size(), from + MARKS_PER_NOTE));
            world.send(name, new Note.Pulse("part-" + from, some, world.nowMs()));
        }
    }
}
