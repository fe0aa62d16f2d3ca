package dev.tidepool.server.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells HTTP/2 from HTTP/1.1 by a connection's first bytes, and sets the connection up for it. */
final class Protocols extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(Protocols.class);

    /** "PRI", with which every HTTP/2 client opens. */
    private static final int PREFACE = 0x505249;

    private static final int PREFACE_BYTES = 3;

    private final Routes routes;
    private final Doorman doorman;
    private final Room room;

    Protocols(Routes routes, Doorman doorman, Room room) {
        this.routes = routes;
        this.doorman = doorman;
        this.room = room;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a close.
    static void drop(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Dropping the connection from {}: {}", context.channel().remoteAddress(), cause.toString());
        context.close();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < PREFACE_BYTES) {
            return;
        }
        Doorman own = context.pipeline().get(SslHandler.class) == null ? doorman.inTheClear() : doorman;
        Supplier<Intake> intakes = () -> new Intake(routes, own, room);
        if (in.getMedium(in.readerIndex()) == PREFACE) {
            speakHttp2(context.pipeline(), intakes);
        } else {
            context.pipeline()
                    .addLast(
                            new HttpServerCodec(),
                            new FlowControlHandler(),
                            new HttpServerExpectContinueHandler(),
                            intakes.get());
        }
        context.pipeline().remove(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        drop(context, cause);
    }

    private void speakHttp2(ChannelPipeline pipeline, Supplier<Intake> intakes) {
        // With a window as large as a body, no request waits a round trip for leave to go on.
        // A client queues calls beyond the limit of streams, and a promote would wait there behind slow reads.
        Http2Settings settings = Http2Settings.defaultSettings()
                .maxConcurrentStreams(Room.MAX_REQUESTS)
                .initialWindowSize(Intake.MAX_BODY_BYTES);
        pipeline.addLast(
                new Outflow(room),
                Http2FrameCodecBuilder.forServer()
                        .initialSettings(settings)
                        // Callers that hedge cancel many calls. A cancelled call keeps its quota until its work ends.
                        .decoderEnforceMaxRstFramesPerWindow(0, 0)
                        .gracefulShutdownTimeoutMillis(0)
                        .build(),
                new Http2MultiplexHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel stream) {
                        stream.pipeline().addLast(new Http2StreamFrameToHttpObjectCodec(true), intakes.get());
                    }
                }),
                new ChannelInboundHandlerAdapter() {
                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                        drop(context, cause);
                    }
                });
    }
}
