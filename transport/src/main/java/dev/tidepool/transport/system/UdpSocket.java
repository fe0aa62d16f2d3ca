package dev.tidepool.transport.system;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** A bound UDP socket that never blocks. Several threads may use it, but none while or after it is closed. */
public final class UdpSocket implements AutoCloseable {
    private static final int SOCK_DGRAM = 2;
    private static final int SOL_SOCKET = 1;
    private static final int SO_SNDBUF = 7;
    private static final int SO_RCVBUF = 8;
    private static final int SO_MEMINFO = 55;
    private static final int IPPROTO_IPV6 = 41;
    private static final int IPV6_V6ONLY = 26;

    /** In the arguments of a call, an option or a {@code sockaddr} comes first and its length here. */
    private static final int LENGTH_AT = 32;

    private final NativeBuffer arguments = NativeBuffer.forStructs(LENGTH_AT + Integer.BYTES);
    private final InetSocketAddress localAddress;
    private final int receiveBufferBytes;
    private int descriptor;

    /** With a wildcard address it hears every family that the kernel has. */
    public UdpSocket(InetSocketAddress bind, int bufferBytes) throws IOException {
        boolean wildcard = bind.getAddress().isAnyLocalAddress();
        Endpoint local = wildcard ? new Endpoint(0, 0, 0, bind.getPort()) : Endpoint.of(bind);
        // On a socket of both families, each IPv4 packet passes through the kernel's IPv6 code first.
        long opened = open(local);
        if ((int) opened < 0 && wildcard && Libc.errno() == Libc.EAFNOSUPPORT) {
            local = Endpoint.ofIpv4(0, bind.getPort());
            opened = open(local);
        }
        descriptor = Libc.check(opened);
        try {
            if (!local.isIpv4()) {
                set(IPPROTO_IPV6, IPV6_V6ONLY, 0);
            }
            set(SOL_SOCKET, SO_RCVBUF, bufferBytes);
            set(SOL_SOCKET, SO_SNDBUF, bufferBytes);
            local.write(arguments.bytes, 0);
            Libc.check(Libc.BIND.call(descriptor, arguments.address(), Endpoint.STRUCT_BYTES));
            Libc.check(Libc.GETSOCKNAME.call(descriptor, arguments.address(), lengthOf(Endpoint.STRUCT_BYTES)));
            localAddress = Endpoint.read(arguments.bytes, 0).toSocketAddress();
            Libc.check(Libc.GETSOCKOPT.call(
                    descriptor, SOL_SOCKET, SO_RCVBUF, arguments.address(), lengthOf(Integer.BYTES)));
            receiveBufferBytes = arguments.bytes.getInt(0) / 2; // Linux doubles it, for its own bookkeeping.
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    public InetSocketAddress localAddress() {
        return localAddress;
    }

    public int receiveBufferBytes() {
        return receiveBufferBytes;
    }

    /** How many eighths of the send buffer hold datagrams that have yet to leave, or 0 if the kernel does not say. One thread at a time may ask. */
    public int sendEighthsInUse() {
        long failed = Libc.GETSOCKOPT.call(
                descriptor, SOL_SOCKET, SO_MEMINFO, arguments.address(), lengthOf(4 * Integer.BYTES));
        return (int) failed < 0 ? 0 : eighthsInUse(arguments.bytes, arguments.bytes.getInt(LENGTH_AT));
    }

    /** The third and fourth numbers are the bytes in use, and the buffer's size. An emulator may fill in only the first. */
    static int eighthsInUse(ByteBuffer memoryInfo, int filledBytes) {
        int size = filledBytes < 4 * Integer.BYTES ? 0 : memoryInfo.getInt(3 * Integer.BYTES);
        return size <= 0 ? 0 : (int) (8L * memoryInfo.getInt(2 * Integer.BYTES) / size);
    }

    /** Replaces the batch with what has arrived. Unless it is then full, nothing more had. */
    public void receive(Datagrams batch) throws IOException {
        batch.setSize(Libc.count(Libc.RECVMMSG.call(descriptor, batch.headersFrom(0), batch.capacity())));
    }

    /** Empties the batch, and returns how many datagrams the kernel took. One that it refuses holds up no other. */
    public int send(Datagrams batch) {
        int taken = 0;
        for (int next = 0; next < batch.size(); ) {
            int sent = (int) Libc.SENDMMSG.call(descriptor, batch.headersFrom(next), batch.size() - next);
            taken += Math.max(sent, 0);
            next += Math.max(sent, 1);
        }
        batch.setSize(0);
        return taken;
    }

    @Override
    public void close() {
        Libc.CLOSE.call(descriptor);
        descriptor = Libc.CLOSED;
    }

    int descriptor() {
        return descriptor;
    }

    private static long open(Endpoint local) {
        return Libc.SOCKET.call(
                local.isIpv4() ? Endpoint.AF_INET : Endpoint.AF_INET6, SOCK_DGRAM | Libc.NONBLOCK_CLOEXEC);
    }

    private void set(int level, int option, int value) throws IOException {
        arguments.bytes.putInt(0, value);
        Libc.check(Libc.SETSOCKOPT.call(descriptor, level, option, arguments.address(), Integer.BYTES));
    }

    private long lengthOf(int bytes) {
        arguments.bytes.putInt(LENGTH_AT, bytes);
        return arguments.addressOf(LENGTH_AT, Integer.BYTES);
    }
}
