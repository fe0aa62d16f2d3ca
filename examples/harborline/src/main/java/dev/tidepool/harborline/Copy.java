package dev.tidepool.harborline;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.harborline.Message.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** One server's copy of a volume: the data path. It serves one request at a time, and never waits for Tidepool. */
final class Copy {
    private static final System.Logger LOG = System.getLogger(Copy.class.getName());

    private final String volume;
    private final String self;
    private final Disk disk;
    private final Network network;
    private volatile Standing standing;
    private volatile long whole;
    private volatile boolean mirrorWhole;
    private volatile long heardNs = System.nanoTime();

    Copy(String volume, String self, Disk disk, Network network) throws IOException {
        this.volume = volume;
        this.self = self;
        this.disk = disk;
        this.network = network;
        standing = disk.standing();
        whole = disk.whole();
    }

    Standing standing() {
        return standing;
    }

    /** For how long nothing has been mirrored, to this copy or from it. */
    Duration silence() {
        return Duration.ofNanos(System.nanoTime() - heardNs);
    }

    /** Whether this disk has had every block of the volume. Without that the copy neither serves nor promotes. */
    boolean isWhole() {
        return whole != 0;
    }

    boolean holds(long firstEpoch) {
        return whole == firstEpoch;
    }

    /** Whether the mirror has said, since this process began, that it has every block. */
    boolean isMirrorWhole() {
        return mirrorWhole;
    }

    synchronized Message serve(Message request) throws IOException {
        boolean done = switch (request.kind()) {
            case READ, WRITE -> serveHost(request);
            case MIRROR, PROBE, COPIED -> servePrimary(request);
            case OPEN, DONE, NOT_DONE -> false;
        };
        Block held = block(request.block().index());
        return new Message(done ? Kind.DONE : Kind.NOT_DONE, volume, self, whole, standing.epoch(), held);
    }

    /**
     * Takes in what Tidepool says of the volume that now has the name. Answers may come late, and out of order.
     *
     * @param firstEpoch 0 if no primary has stored it yet, so that no host has opened the volume
     */
    synchronized void learn(VolumeRecord record, long firstEpoch) throws IOException {
        if (record.epoch() < standing.epoch()) {
            return;
        }
        if (firstEpoch != 0) {
            forgetUnlessOf(firstEpoch);
        } else if (disk.isBlank()) {
            setWhole(record.hasCopyOn(self) ? record.epoch() : 0);
        } else {
            // A new volume of the name looks like this one after a recovery that lost its keys.
            LOG.log(System.Logger.Level.WARNING, "{0} has no first epoch. Store it again, or remove this copy", volume);
            return;
        }
        learn(record);
    }

    /** Takes in a record that is known to be of this copy's volume. */
    synchronized void learn(VolumeRecord record) throws IOException {
        // A record of the same epoch must not make a primary forget its recruit: the attach may yet take effect.
        if (record.epoch() > standing.epoch() || (record.epoch() == standing.epoch() && !standing.isLedBy(self))) {
            adopt(new Standing(record, null));
        }
    }

    /** Sends a heartbeat, and then every block if the mirror turns out to lack them. */
    void keepMirror(Standing primary, String mirror) throws IOException {
        if (send(primary, mirror, 0) && !mirrorWhole) {
            copyTo(primary, mirror);
        }
    }

    /**
     * Copies every block to the server, and from then on mirrors to it. Only after that may it be attached, because
     * Tidepool lets an attached server promote. Does nothing more once a block goes unanswered.
     */
    void copyTo(Standing primary, String server) throws IOException {
        long[] sentVersions = new long[Block.PER_VOLUME];
        for (int index = 0; index < Block.PER_VOLUME; index++) {
            sentVersions[index] = block(index).version();
            if (!send(primary, server, index)) {
                return;
            }
        }
        // Hosts wait only for the blocks that they wrote meanwhile.
        synchronized (this) {
            for (int index = 0; index < Block.PER_VOLUME; index++) {
                if (block(index).version() != sentVersions[index] && !send(primary, server, index)) {
                    return;
                }
            }
            if (standing.equals(primary)
                    && call(server, message(Kind.COPIED, disk.digest())).isPresent()
                    && primary.mirror() == null) {
                adopt(new Standing(primary.record(), server));
            }
        }
    }

    private boolean serveHost(Message request) throws IOException {
        String mirror = standing.mirror();
        if (!isWhole() || request.firstEpoch() != whole || !standing.isLedBy(self)) {
            return false;
        }
        // Requests that each waited for a silent mirror would keep the steward from this lock. Heartbeats go on.
        if (mirror != null && isUnanswered()) {
            return false;
        }
        Block block = request.block();
        if (request.kind() == Kind.WRITE && block.replaces(block(block.index()))) {
            disk.write(standing.epoch(), block);
        }
        // A read is mirrored too. That stops a deposed primary, and shows no block that a failover could take back.
        // A primary without a mirror cannot be deposed, as Tidepool lets nobody else promote.
        return mirror == null
                || call(mirror, message(Kind.MIRROR, block(block.index()))).orElse(false);
    }

    private boolean servePrimary(Message request) throws IOException {
        // An empty disk may have forgotten the epoch that deposed the sender, so Tidepool must answer first.
        if (standing.equals(Standing.UNKNOWN) || request.epoch() < standing.epoch()) {
            return false;
        }
        forgetUnlessOf(request.firstEpoch());
        if (request.epoch() > standing.epoch()) {
            // This server may be only a recruit. If so, Tidepool will refuse its promote.
            adopt(new Standing(new VolumeRecord(request.epoch(), request.sender(), self), null));
        }
        if (request.kind() != Kind.PROBE) {
            heardNs = System.nanoTime();
        }
        if (request.kind() == Kind.COPIED) {
            // The first blocks may have gone to a disk that was wiped since.
            boolean same = disk.digest().equals(request.block());
            if (same) {
                setWhole(request.firstEpoch());
            }
            return same;
        }
        // A later epoch wins whatever the version, which wipes out writes that a deposed primary never got mirrored.
        Disk.Slot held = disk.read(request.block().index());
        if (request.epoch() > held.epoch() || request.block().replaces(held.block())) {
            disk.write(request.epoch(), request.block());
        }
        return true;
    }

    private boolean send(Standing primary, String server, int index) throws IOException {
        Message request;
        synchronized (this) {
            if (!standing.equals(primary) || !isWhole()) {
                return false;
            }
            request = message(isUnanswered() ? Kind.PROBE : Kind.MIRROR, block(index));
        }
        return call(server, request).isPresent();
    }

    private boolean isUnanswered() {
        return silence().toMillis() > Network.TIMEOUT_MS;
    }

    /** Whether the server has every block, if it did as asked. */
    private Optional<Boolean> call(String server, Message request) {
        Optional<Boolean> hasAll =
                network.call(server, request).map(answer -> answer.firstEpoch() == request.firstEpoch());
        hasAll.ifPresent(has -> {
            heardNs = System.nanoTime();
            mirrorWhole = has;
        });
        return hasAll;
    }

    private Message message(Kind kind, Block block) {
        return new Message(kind, volume, self, whole, standing.epoch(), block);
    }

    private void forgetUnlessOf(long firstEpoch) throws IOException {
        if (whole != firstEpoch) {
            setWhole(0);
        }
    }

    private void setWhole(long firstEpoch) throws IOException {
        if (whole != firstEpoch) {
            disk.saveWhole(firstEpoch);
            whole = firstEpoch;
        }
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
