package dev.tidepool.supervisor;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * What Linux says of one end of a TCP connection in this network namespace.
 *
 * @param user the id of the one that opened it
 * @param unanswered how often in a row it has sent data or a probe again, and heard nothing
 */
record TcpFlow(String user, int unanswered) {
    private static final List<Path> TABLES = List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"));

    /** It is empty if no process has that end. The kernel lists one that was closed as root's. */
    static Optional<TcpFlow> of(InetSocketAddress near, InetSocketAddress far) throws IOException {
        String port = ":%04X ".formatted(near.getPort());
        for (Path table : TABLES.stream().filter(Files::exists).toList()) {
            try (BufferedReader rows = Files.newBufferedReader(table)) {
                for (String row; (row = rows.readLine()) != null; ) {
                    String[] cells = row.contains(port) ? row.strip().split(" +", -1) : null;
                    if (cells != null
                            && near.equals(addressIn(cells[1]))
                            && far.equals(addressIn(cells[2]))
                            && !cells[9].equals("0")) {
                        return Optional.of(new TcpFlow(
                                cells[7], Math.max(Integer.parseInt(cells[6], 16), Integer.parseInt(cells[8]))));
                    }
                }
            }
        }
        return Optional.empty();
    }

    private static InetSocketAddress addressIn(String cell) throws IOException {
        int colon = cell.indexOf(':');
        ByteBuffer host = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
        for (int at = 0; at < colon; at += 8) {
            host.putInt(HexFormat.fromHexDigits(cell, at, at + 8));
        }
        return new InetSocketAddress(
                InetAddress.getByAddress(host.array()), Integer.parseInt(cell.substring(colon + 1), 16));
    }
}
