package dev.tidepool.transport.system;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/**
 * An IP address and a port, in one object where the JDK's take four. An IPv4 address is mapped into IPv6.
 *
 * @param scope the interface of a link-local address, or 0
 */
public record Endpoint(long high, long low, int scope, int port) {
    static final short AF_INET = 2;
    static final short AF_INET6 = 10;

    /** Of a {@code sockaddr_in6}. The kernel takes that length for a {@code sockaddr_in} too. */
    static final int STRUCT_BYTES = 28;

    private static final long IPV4_MAPPED = 0xFFFF_0000_0000L;

    /** The address must be resolved. */
    public static Endpoint of(InetSocketAddress address) {
        var ip = ByteBuffer.wrap(address.getAddress().getAddress());
        return address.getAddress() instanceof Inet6Address six
                ? new Endpoint(ip.getLong(), ip.getLong(), six.getScopeId(), address.getPort())
                : ofIpv4(ip.getInt(), address.getPort());
    }

    static Endpoint ofIpv4(int ip, int port) {
        return new Endpoint(0, IPV4_MAPPED | Integer.toUnsignedLong(ip), 0, port);
    }

    /** From a {@code sockaddr}, on a little-endian processor. */
    static Endpoint read(ByteBuffer structs, int at) {
        int port = Character.reverseBytes(structs.getChar(at + 2));
        return structs.getShort(at) == AF_INET
                ? ofIpv4(Integer.reverseBytes(structs.getInt(at + 4)), port)
                : new Endpoint(
                        Long.reverseBytes(structs.getLong(at + 8)),
                        Long.reverseBytes(structs.getLong(at + 16)),
                        structs.getInt(at + 24),
                        port);
    }

    /** A socket of either family sends to a {@code sockaddr_in}. */
    void write(ByteBuffer structs, int at) {
        structs.putShort(at, isIpv4() ? AF_INET : AF_INET6).putChar(at + 2, Character.reverseBytes((char) port));
        if (isIpv4()) {
            structs.putInt(at + 4, Integer.reverseBytes((int) low));
        } else {
            structs.putInt(at + 4, 0)
                    .putLong(at + 8, Long.reverseBytes(high))
                    .putLong(at + 16, Long.reverseBytes(low))
                    .putInt(at + 24, scope);
        }
    }

    boolean isIpv4() {
        return high == 0 && (low & ~0xFFFF_FFFFL) == IPV4_MAPPED;
    }

    /** As {@code equals}, which a record makes slow until it is optimized. */
    public boolean isSameAs(Endpoint other) {
        return low == other.low && port == other.port && high == other.high && scope == other.scope;
    }

    public InetSocketAddress toSocketAddress() {
        byte[] ip =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
        try {
            return new InetSocketAddress(
                    scope == 0 ? InetAddress.getByAddress(ip) : Inet6Address.getByAddress(null, ip, scope), port);
        } catch (UnknownHostException e) {
            throw new IllegalStateException("16 bytes are an address", e);
        }
    }
}
