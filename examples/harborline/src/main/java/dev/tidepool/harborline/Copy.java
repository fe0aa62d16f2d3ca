package dev.tidepool.harborline;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.harborline.Message.Kind;
import java.io.IOException;
import java.time.Duration;

/** One server's copy of a volume: the data path. It serves one request at a time, and never waits for Tidepool. */
final class Copy {
    private static final System.Logger LOG = System.getLogger(Copy.class.getName());

    private final String volume;
    private final String self;
    private final Disk disk;
    private final Network network;
    private volatile Standing standing;
    private volatile long heardNs = System.nanoTime();

    Copy(String volume, String self, Disk disk, Network network) throws IOException {
        this.volume = volume;
        this.self = self;
        this.disk = disk;
        this.network = network;
        standing = disk.standing();
    }

    Standing standing() {
        return standing;
    }

    /** For how long nothing has been mirrored, to this copy or from it. */
    Duration silence() {
        return Duration.ofNanos(System.nanoTime() - heardNs);
    }

    synchronized Message serve(Message request) throws IOException {
        boolean done = switch (request.kind()) {
            case READ, WRITE -> serveHost(request);
            case MIRROR -> servePrimary(request);
            case DONE, NOT_DONE -> false;
        };
        Block held = block(request.block().index());
        return new Message(done ? Kind.DONE : Kind.NOT_DONE, volume, self, standing.epoch(), held);
    }

    /** Takes in a record from any answer of Tidepool's. Answers may come late, and out of order. */
    synchronized void learn(VolumeRecord record) throws IOException {
        // A record of the same epoch must not make a primary forget its recruit: the attach may yet take effect.
        if (record.epoch() > standing.epoch() || (record.epoch() == standing.epoch() && !standing.isLedBy(self))) {
            adopt(new Standing(record, null));
        }
    }

    void sendHeartbeat(Standing primary, String mirror) throws IOException {
        send(primary, mirror, 0);
    }

    /**
     * Copies every block to the server, and from then on mirrors to it. Only after that may it be attached, because
     * Tidepool lets an attached server promote. Does nothing more once a block goes unanswered.
     */
    void recruit(Standing alone, String server) throws IOException {
        long[] sentVersions = new long[Block.PER_VOLUME];
        for (int index = 0; index < Block.PER_VOLUME; index++) {
            sentVersions[index] = block(index).version();
            if (!send(alone, server, index)) {
                return;
            }
        }
        // Hosts wait only for the blocks that they wrote meanwhile.
        synchronized (this) {
            for (int index = 0; index < Block.PER_VOLUME; index++) {
                if (block(index).version() != sentVersions[index] && !send(alone, server, index)) {
                    return;
                }
            }
            if (standing.equals(alone)) {
                adopt(new Standing(alone.record(), server));
            }
        }
    }

    private boolean serveHost(Message request) throws IOException {
        String mirror = standing.mirror();
        // Requests that each waited for a silent mirror would keep the steward from this lock. Heartbeats go on.
        if (!standing.isLedBy(self) || (mirror != null && silence().toMillis() > Network.TIMEOUT_MS)) {
            return false;
        }
        Block block = request.block();
        if (request.kind() == Kind.WRITE
                && block.version() > block(block.index()).version()) {
            disk.write(standing.epoch(), block);
        }
        // A read is mirrored too. That stops a deposed primary, and shows no block that a failover could take back.
        // A primary without a mirror cannot be deposed, as Tidepool lets nobody else promote.
        return mirror == null || send(standing, mirror, block.index());
    }

    private boolean servePrimary(Message request) throws IOException {
        if (request.epoch() < standing.epoch()) {
            return false;
        }
        if (request.epoch() > standing.epoch()) {
            // This server may be only a recruit. If so, Tidepool will refuse its promote.
            adopt(new Standing(new VolumeRecord(request.epoch(), request.sender(), self), null));
        }
        // A later epoch wins whatever the version, which wipes out writes that a deposed primary never got mirrored.
        Disk.Slot held = disk.read(request.block().index());
        if (request.epoch() > held.epoch()
                || request.block().version() > held.block().version()) {
            disk.write(request.epoch(), request.block());
        }
        heardNs = System.nanoTime();
        return true;
    }

    private boolean send(Standing primary, String server, int index) throws IOException {
        Block block;
        synchronized (this) {
            if (!standing.equals(primary)) {
                return false;
            }
            block = block(index);
        }
        boolean stored = network.call(server, new Message(Kind.MIRROR, volume, self, primary.epoch(), block))
                .isPresent();
        if (stored) {
            heardNs = System.nanoTime();
        }
        return stored;
    }

    private synchronized Block block(int index) throws IOException {
        return disk.read(index).block();
    }

    /** On disk first: after a crash, a forgotten epoch would let an old primary in, and a forgotten recruit miss writes. */
    private void adopt(Standing next) throws IOException {
        if (!next.equals(standing)) {
            disk.save(next);
            standing = next;
            heardNs = System.nanoTime();
            LOG.log(System.Logger.Level.INFO, "{0}: {1}", volume, next);
        }
    }
}
