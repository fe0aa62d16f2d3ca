package dev.tidepool.harborline;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.SocketAddress;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A request or its answer, in one datagram.
 *
 * @param firstEpoch tells the volume from others that had its name. A copy gives 0 unless it has every block
 * @param epoch the sender's, and 0 from a host
 */
public record Message(Kind kind, String volume, String sender, long firstEpoch, long epoch, Block block) {
    private static final int MAX_BYTES = 2 * Block.ENCODED_BYTES;

    public enum Kind {
        /** From a new host: ask Tidepool for the volume's first epoch. */
        OPEN,
        READ,
        WRITE,
        /** From a primary: store this block. It is the heartbeat too. */
        MIRROR,
        /** The same from a primary that hears no answers. It may hear no host either, so this is no sign of life. */
        PROBE,
        /** From a primary: the copying is over, and this block has the digest of all of mine. */
        COPIED,
        DONE,
        /** A write that gets this answer may still take effect. */
        NOT_DONE
    }

    record Received(Message message, SocketAddress from) {}

    static Received receive(DatagramSocket socket) throws IOException {
        var packet = new DatagramPacket(new byte[MAX_BYTES], MAX_BYTES);
        socket.receive(packet);
        var in = ByteBuffer.wrap(packet.getData(), 0, packet.getLength());
        try {
            var message =
                    new Message(Kind.valueOf(text(in)), text(in), text(in), in.getLong(), in.getLong(), Block.read(in));
            return new Received(message, packet.getSocketAddress());
        } catch (BufferUnderflowException | IllegalArgumentException e) {
            throw new IOException("a malformed packet from " + packet.getSocketAddress(), e);
        }
    }

    void send(DatagramSocket socket, SocketAddress to) throws IOException {
        var out = ByteBuffer.allocate(MAX_BYTES);
        for (String text : List.of(kind.name(), volume, sender)) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            out.putChar((char) bytes.length).put(bytes);
        }
        block.writeTo(out.putLong(firstEpoch).putLong(epoch));
        socket.send(new DatagramPacket(out.array(), out.position(), to));
    }

    private static String text(ByteBuffer in) {
        byte[] bytes = new byte[in.getChar()];
        in.get(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
