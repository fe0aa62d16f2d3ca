package dev.tidepool.server.gateway.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One TCP port or Unix socket, and its one thread for calls, which sleeps while nobody calls. An idle connection stays open until room is short. */
public final class HttpServer implements AutoCloseable {
    private final EventLoopGroup thread;
    /** Its thread starts with the first handshake. */
    private final ExecutorService handshakes =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("handshakes", true));

    private final ServerBootstrap bootstrap;
    private Channel listener;

    /** Listens before it returns. */
    public HttpServer(SocketAddress bind, @Nullable Tls tls, Doorman doorman, Routes routes) throws IOException {
        // An agent's first caller may be waiting already, so it warms up once it serves.
        if (bind instanceof InetSocketAddress) {
            Rehearsal.play(doorman, tls != null && tls.required() ? tls.context() : null);
        }
        Room room = bind instanceof InetSocketAddress ? Room.onTcp() : Room.onUnixSocket();
        thread = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("gateway", true), NioIoHandler.newFactory());
        bootstrap = bootstrapFor(bind).group(thread).childHandler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel connection) {
                room.connected(connection);
                if (tls != null) {
                    connection.pipeline().addLast(tls.handlerFor(connection, handshakes));
                }
                connection.pipeline().addLast(new Protocols(routes, doorman, room));
            }
        });
        try {
            listener = listen(bind);
        } catch (IOException e) {
            stop(thread);
            throw e;
        }
    }

    /** Listens there, and no longer where it did. Open connections stay. */
    public void moveTo(SocketAddress bind) throws IOException {
        listener.close().awaitUninterruptibly();
        listener = listen(bind);
    }

    private Channel listen(SocketAddress bind) throws IOException {
        ChannelFuture bound = bootstrap.bind(bind).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + (bind instanceof InetSocketAddress ? "TCP " : "") + bind + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        return bound.channel();
    }

    /** Only for a server on TCP. */
    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @Override
    public void close() {
        stop(thread);
        handshakes.shutdownNow();
    }

    private static ServerBootstrap bootstrapFor(SocketAddress bind) {
        return bind instanceof InetSocketAddress
                ? new ServerBootstrap()
                        .channel(NioServerSocketChannel.class)
                        .childOption(ChannelOption.TCP_NODELAY, true)
                        .childOption(ChannelOption.SO_KEEPALIVE, true)
                : new ServerBootstrap().channel(NioServerDomainSocketChannel.class);
    }

    private static void stop(EventLoopGroup thread) {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
