package dev.tidepool.server.gateway.http;

import dev.tidepool.env.RetryHints;
import dev.tidepool.server.gateway.access.Caller;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One whole request, and the way to answer it: once, from any thread. */
public final class Exchange {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

    private static final long MS_PER_SECOND = 1_000;

    private final HttpRequest head;
    private final boolean grpc;
    private final Caller caller;
    private final Executor thread;
    private final BiConsumer<Code, FullHttpResponse> sink;
    private final IntFunction<AnswerStream> streams;
    private final Supplier<CompletionStage<?>> hangUps;
    private final Doorman doorman;
    private byte[] body;
    private volatile @Nullable Thread resumedOn;
    private boolean answered;

    Exchange(
            HttpRequest head,
            boolean grpc,
            Caller caller,
            Doorman doorman,
            byte[] body,
            Executor thread,
            Supplier<CompletionStage<?>> hangUps,
            BiConsumer<Code, FullHttpResponse> sink,
            IntFunction<AnswerStream> streams) {
        this.hangUps = hangUps;
        this.head = head;
        this.grpc = grpc;
        this.caller = caller;
        this.doorman = doorman;
        this.body = body;
        this.thread = thread;
        this.sink = sink;
        this.streams = streams;
    }

    public Caller caller() {
        return caller;
    }

    /** After a long wait, on the server's thread. It throws if the token has expired since, or its key was retired. */
    public void identifyAgain() {
        doorman.identify(head.headers());
    }

    public boolean isGrpc() {
        return grpc;
    }

    /** Only until the handler returns. */
    public byte[] body() {
        return body;
    }

    /** The work may outlast its caller, and with that the lease that counts these bytes. */
    void dropBody() {
        body = new byte[0];
    }

    public @Nullable String header(String name) {
        return head.headers().get(name);
    }

    /** The query's parameters. Text that is not UTF-8 is refused, since mending it would make two names one. */
    public Map<String, String> query() {
        var parameters = new LinkedHashMap<String, String>();
        for (String pair : new QueryStringDecoder(head.uri()).rawQuery().split("&", -1)) {
            String[] halves = pair.split("=", 2);
            if (!pair.isEmpty()
                    && parameters.put(decode(halves[0]), halves.length == 1 ? "" : decode(halves[1])) != null) {
                throw Problem.badInput("the query has " + halves[0] + " twice");
            }
        }
        return parameters;
    }

    /** Completes if the caller closes its connection or stream before the answer. Call it on the server's thread. */
    public CompletionStage<?> hungUp() {
        return hangUps.get();
    }

    /** Does work on a node's loop, and answers with its result back on the server's thread. */
    public <T> void ask(Executor loop, Supplier<T> work, Consumer<T> answer) {
        this.<T>askLater(loop, done -> done.accept(work.get()), answer);
    }

    /** The same for work that calls back. */
    public <T> void askLater(Executor loop, Consumer<Consumer<T>> work, Consumer<T> answer) {
        Runnable task = () -> {
            try {
                work.accept(result -> resume(() -> answer.accept(result)));
            } catch (Problem problem) {
                fail(problem);
            }
        };
        try {
            loop.execute(task);
        } catch (RejectedExecutionException e) {
            fail(new Problem(Code.UNAVAILABLE, "this node is stopping"));
        }
    }

    /** Goes on with this exchange on the server's thread. Whatever the step throws becomes the answer. */
    public void resume(Runnable step) {
        try {
            thread.execute(() -> {
                resumedOn = Thread.currentThread();
                guard(step);
                resumedOn = null;
            });
        } catch (RejectedExecutionException e) {
            LOG.debug("An answer came after the server had stopped");
        }
    }

    public void json(Code code, Object value) {
        reply(code, Json.TYPE, Json.write(value));
    }

    public void reply(Code code, String contentType, byte[] content) {
        send(code, response(code, contentType, content, 0));
    }

    public void send(FullHttpResponse response) {
        send(Code.OK, response);
    }

    /** The code is for the metrics. */
    public void send(Code code, FullHttpResponse response) {
        Runnable answer = () -> {
            if (!answered) {
                answered = true;
                sink.accept(code, response);
            }
        };
        // At the back of the queue, a whole burst of answers would be encoded before any was counted.
        if (Thread.currentThread().equals(resumedOn)) {
            answer.run();
        } else {
            resume(answer);
        }
    }

    /** Answers with this many answers, each of which must now be given. Call it on the server's thread. */
    public AnswerStream stream(int answers) {
        answered = true;
        return streams.apply(answers);
    }

    public void fail(Problem problem) {
        send(problem.code(), responseTo(problem));
    }

    /** A plain response, to which headers can be added before it is sent. */
    public static FullHttpResponse response(Code code, String contentType, byte[] content, long retryAfterMs) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(code.http), Unpooled.wrappedBuffer(content));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, content.length)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set("x-content-type-options", "nosniff");
        if (retryAfterMs > 0) {
            response.headers().set(HttpHeaderNames.RETRY_AFTER, (retryAfterMs + MS_PER_SECOND - 1) / MS_PER_SECOND);
        }
        if (code == Code.UNAUTHENTICATED) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return response;
    }

    /** When to come back, if nobody knows better. */
    public static long retryHintMs() {
        return RetryHints.FULL_MS + ThreadLocalRandom.current().nextLong(RetryHints.FULL_MS);
    }

    FullHttpResponse responseTo(Problem problem) {
        Code code = problem.code();
        String reason = problem.reason();
        long retryAfterMs = problem.retryAfterMs();
        if (grpc) {
            return Grpc.failure(code, reason, problem.getMessage(), retryAfterMs);
        }
        var fields = new LinkedHashMap<String, Object>();
        fields.put("outcome", code.outcome());
        fields.put("reason", reason);
        fields.put("message", problem.getMessage());
        if (retryAfterMs > 0) {
            fields.put("retry_after_ms", retryAfterMs);
        }
        return response(code, Json.TYPE, Json.write(fields), retryAfterMs);
    }

    void guard(Runnable step) {
        guard(step, this::fail);
    }

    /** This thread holds none of the node's state, so a bug on it costs one request and not the node's votes. */
    public static void guard(Runnable step, Consumer<Problem> failed) {
        try {
            step.run();
        } catch (Problem problem) {
            failed.accept(problem);
        } catch (RejectedExecutionException stopping) {
            // The step may have done a part of its work, so the outcome is unknown.
            failed.accept(new Problem(Code.INTERNAL, "this node is stopping, or too far behind"));
        } catch (RuntimeException bug) {
            LOG.error("A request failed", bug);
            failed.accept(new Problem(Code.INTERNAL, "the node failed on this request; its log says why"));
        }
    }

    private static String decode(String escaped) {
        try {
            byte[] bytes =
                    URLDecoder.decode(escaped, StandardCharsets.ISO_8859_1).getBytes(StandardCharsets.ISO_8859_1);
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (IllegalArgumentException | CharacterCodingException e) {
            throw Problem.badInput("'" + escaped + "' in the query is not percent-encoded UTF-8");
        }
    }
}
