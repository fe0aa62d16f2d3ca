import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** TCP with mutual TLS 1.3 on Netty: one P-256 certificate, AES-128-GCM as in the datagrams, and no resumption. */
final class TlsWire implements Wire {
    private static final char[] PASSWORD = "experiment".toCharArray();

    private final SslContext asServer;
    private final SslContext asClient;
    private EventLoopGroup loops;
    private List<Integer> ports;

    TlsWire(Path folder, SslProvider provider) throws Exception {
        var store = KeyStore.getInstance(folder.resolve("keys.p12").toFile(), PASSWORD);
        var key = (PrivateKey) store.getKey("party", PASSWORD);
        var certificate = (X509Certificate) store.getCertificate("party");
        var server = SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE);
        var client = SslContextBuilder.forClient().keyManager(key, certificate).endpointIdentificationAlgorithm(null);
        for (SslContextBuilder builder : List.of(server, client)) {
            builder.sslProvider(provider).trustManager(certificate).protocols("TLSv1.3");
            // Without a cache of sessions, the memory that is measured is the connections' own.
            builder.ciphers(List.of("TLS_AES_128_GCM_SHA256")).sessionCacheSize(1);
        }
        asServer = server.build();
        asClient = client.build();
    }

    private static ChannelInitializer<Channel> pipeline(SslContext tls, BiConsumer<Channel, byte[]> onMessage) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                SslHandler handler = tls.newHandler(channel.alloc());
                handler.setHandshakeTimeoutMillis(0);
                channel.pipeline().addLast(handler, new FixedLengthFrameDecoder(MESSAGE_BYTES));
                channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
                        onMessage.accept(channel, ByteBufUtil.getBytes(message));
                    }

                    /** Hanging up may reset a connection. A failure that matters shows as a missing answer. */
                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                        context.close();
                    }
                });
            }
        };
    }

    private static void send(Channel channel, byte[] message) {
        channel.writeAndFlush(Unpooled.wrappedBuffer(message));
    }

    @Override
    public int listen(int member) throws InterruptedException {
        Channel listener = new ServerBootstrap()
                .group(new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()))
                .channel(NioServerSocketChannel.class)
                .childHandler(pipeline(asServer, TlsWire::send))
                .bind("127.0.0.1", 0)
                .sync()
                .channel();
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @Override
    public void aimAt(List<Integer> memberPorts) {
        ports = memberPorts;
        loops = new MultiThreadIoEventLoopGroup(CLIENT_THREADS, NioIoHandler.newFactory());
    }

    @Override
    public Client newClient(int index) {
        EventLoop loop = loops.next();
        return new Client() {
            private final List<Channel> channels = new ArrayList<>();
            private final List<CompletableFuture<Channel>> secured = new ArrayList<>();
            private Consumer<byte[]> listener;

            @Override
            public void execute(Runnable task) {
                loop.execute(task);
            }

            @Override
            public CompletableFuture<?> connect() {
                while (channels.size() < ports.size()) {
                    Channel channel = new Bootstrap()
                            .group(loop)
                            .channel(NioSocketChannel.class)
                            .handler(pipeline(asClient, (from, reply) -> listener.accept(reply)))
                            .connect(new InetSocketAddress("127.0.0.1", ports.get(channels.size())))
                            .channel();
                    var done = new CompletableFuture<Channel>();
                    channel.pipeline()
                            .get(SslHandler.class)
                            .handshakeFuture()
                            .addListener(ended -> done.complete(channel));
                    channels.add(channel);
                    secured.add(done);
                }
                return CompletableFuture.allOf(secured.toArray(CompletableFuture[]::new));
            }

            @Override
            public void sendToAll(byte[] message, Consumer<byte[]> onReply) {
                connect();
                listener = onReply;
                secured.forEach(done -> done.thenAccept(channel -> send(channel, message)));
            }

            @Override
            public void close() {
                channels.forEach(Channel::close);
            }
        };
    }
}
