package dev.tidepool.harborline;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;

/** The process on a volume's host, which offers the volume to qemu, fio or the kernel as a network block device. */
public final class NbdServer {
    private static final String USAGE = "usage: NbdServer PORT VOLUME SERVER=[HOST:]PORT SERVER=[HOST:]PORT...";

    private NbdServer() {}

    public static void main(String[] args) throws IOException {
        if (args.length < 4) {
            throw new IllegalArgumentException(USAGE);
        }
        Map<String, InetSocketAddress> servers = Network.addresses(List.of(args).subList(2, args.length));
        InetAddress loopback = InetAddress.getLoopbackAddress();
        var host = new Host(args[1], servers.keySet(), Network.udp(loopback, servers, Network.HOST_TIMEOUT_MS));
        try (var listener = new ServerSocket(Integer.parseInt(args[0]), 0, loopback)) {
            while (true) {
                Socket socket = listener.accept();
                new Thread(new NbdConnection(socket, host), "nbd").start();
            }
        }
    }
}
