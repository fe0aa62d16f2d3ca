package dev.tidepool.transport;

import dev.tidepool.transport.Traffic.Count;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;

/** Seals payloads and gives them to the kernel. One thread at a time. */
final class PacketWriter {
    private final DatagramChannel channel;
    private final Sealer sealer;
    private final Traffic traffic;

    // The kernel wants direct memory, and the cipher is fastest on arrays.
    private final ByteBuffer direct = ByteBuffer.allocateDirect(Header.MAX_PACKET_BYTES);
    private final ByteBuffer packet = ByteBuffer.allocate(Header.MAX_PACKET_BYTES);

    PacketWriter(DatagramChannel channel, Sealer sealer, Traffic traffic) {
        this.channel = channel;
        this.sealer = sealer;
        this.traffic = traffic;
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer is never a slice.
    void write(Addressee addressee, int noncePrefix, long counter, byte[] payload, int length) {
        addressee.header().write(packet.clear(), noncePrefix, counter);
        int packetBytes = sealer.seal(addressee.key(), payload, length, packet.array());
        direct.clear().put(packet.array(), 0, packetBytes);
        emit(addressee.to());
    }

    void writeRejection(Header request, InetSocketAddress source) {
        request.writeRejection(direct.clear());
        emit(source);
    }

    private void emit(InetSocketAddress to) {
        try {
            traffic.add(channel.send(direct.flip(), to) > 0 ? Count.SENT : Count.UNSENT);
        } catch (IOException | UnsupportedAddressTypeException e) {
            traffic.add(Count.UNSENT); // No route to one node is a loss like any other.
        }
    }
}
