package dev.tidepool.harborline;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;

/** One NBD client: the fixed newstyle handshake, and then reads, writes and flushes with simple replies. */
final class NbdConnection implements Runnable {
    private static final System.Logger LOG = System.getLogger(NbdConnection.class.getName());

    private static final long NBD_MAGIC = 0x4e42444d41474943L;
    private static final long OPTION_MAGIC = 0x49484156454f5054L;
    private static final long OPTION_REPLY_MAGIC = 0x3e889045565a9L;
    private static final int REQUEST_MAGIC = 0x25609513;
    private static final int REPLY_MAGIC = 0x67446698;
    private static final int FLAG_FIXED_NEWSTYLE = 1;

    /** HAS_FLAGS, SEND_FLUSH and SEND_FUA. Every write is on both disks before it is acknowledged. */
    private static final short EXPORT_FLAGS = 1 | 4 | 8;

    private static final int OPT_EXPORT_NAME = 1;
    private static final int OPT_ABORT = 2;
    private static final int OPT_INFO = 6;
    private static final int OPT_GO = 7;
    private static final int REP_ACK = 1;
    private static final int REP_INFO = 3;
    private static final int REP_ERR_UNSUP = 0x80000001;
    private static final short INFO_EXPORT = 0;
    private static final int MAX_OPTION_BYTES = 8_192;

    private static final int CMD_READ = 0;
    private static final int CMD_WRITE = 1;
    private static final int CMD_DISC = 2;
    private static final int CMD_FLUSH = 3;
    private static final int EIO = 5;
    private static final int EINVAL = 22;

    private final Socket socket;
    private final Host host;
    private final DataInputStream in;
    private final DataOutputStream out;

    NbdConnection(Socket socket, Host host) throws IOException {
        this.socket = socket;
        this.host = host;
        socket.setTcpNoDelay(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 2 * Block.DATA_BYTES));
    }

    @Override
    public void run() {
        try (socket) {
            boolean open = negotiate();
            out.flush();
            while (open) {
                open = serveRequest();
            }
        } catch (IOException e) {
            LOG.log(System.Logger.Level.DEBUG, "An NBD client has gone: {0}", e);
        }
    }

    /** There is one export, under any name. Returns whether the client wants it. */
    private boolean negotiate() throws IOException {
        out.writeLong(NBD_MAGIC);
        out.writeLong(OPTION_MAGIC);
        out.writeShort(FLAG_FIXED_NEWSTYLE);
        out.flush();
        in.readInt(); // The client's flags.
        while (true) {
            require(in.readLong() == OPTION_MAGIC);
            int option = in.readInt();
            int length = in.readInt();
            require(length >= 0 && length <= MAX_OPTION_BYTES && option != OPT_EXPORT_NAME);
            in.skipNBytes(length);
            boolean aboutExport = option == OPT_INFO || option == OPT_GO;
            if (aboutExport) {
                var info = ByteBuffer.allocate(Short.BYTES + Long.BYTES + Short.BYTES);
                info.putShort(INFO_EXPORT).putLong(Host.VOLUME_BYTES).putShort(EXPORT_FLAGS);
                replyToOption(option, REP_INFO, info.array());
            }
            replyToOption(option, aboutExport || option == OPT_ABORT ? REP_ACK : REP_ERR_UNSUP, new byte[0]);
            if (option == OPT_GO || option == OPT_ABORT) {
                return option == OPT_GO;
            }
        }
    }

    private void replyToOption(int option, int type, byte[] data) throws IOException {
        out.writeLong(OPTION_REPLY_MAGIC);
        out.writeInt(option);
        out.writeInt(type);
        out.writeInt(data.length);
        out.write(data);
        out.flush();
    }

    private boolean serveRequest() throws IOException {
        require(in.readInt() == REQUEST_MAGIC);
        in.readShort(); // The flags.
        int command = in.readUnsignedShort();
        long cookie = in.readLong();
        long offset = in.readLong();
        int length = in.readInt();
        if (command == CMD_DISC) {
            return false;
        }
        require(length >= 0 && length <= Host.VOLUME_BYTES);
        byte[] data = new byte[length];
        if (command == CMD_WRITE) {
            in.readFully(data);
        }
        int error = offset < 0 || offset > Host.VOLUME_BYTES - length ? EINVAL : execute(command, (int) offset, data);
        out.writeInt(REPLY_MAGIC);
        out.writeInt(error);
        out.writeLong(cookie);
        if (command == CMD_READ && error == 0) {
            out.write(data);
        }
        out.flush();
        return true;
    }

    private int execute(int command, int offset, byte[] data) {
        try {
            switch (command) {
                case CMD_READ -> host.read(offset, data);
                case CMD_WRITE -> host.write(offset, data);
                default -> {
                    return command == CMD_FLUSH ? 0 : EINVAL;
                }
            }
            return 0;
        } catch (IOException e) {
            LOG.log(System.Logger.Level.WARNING, e.getMessage());
            return EIO;
        }
    }

    private static void require(boolean holds) throws ProtocolException {
        if (!holds) {
            throw new ProtocolException("this is not the NBD that is served here");
        }
    }
}
