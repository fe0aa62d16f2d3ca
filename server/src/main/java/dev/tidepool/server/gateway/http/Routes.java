package dev.tidepool.server.gateway.http;

import dev.tidepool.env.Invariant;
import dev.tidepool.server.gateway.access.Caller;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What the server answers, by method and exact path. It is filled before the server starts. */
public final class Routes {
    private final Map<String, Route> byName = new TreeMap<>();
    private final RequestMetrics metrics = new RequestMetrics();

    /**
     * One thing that can be asked.
     *
     * @param roles who may ask. With {@code NONE} among them, no token is needed
     * @param handler runs on the server's thread and must not block. It may throw a {@link Problem}
     */
    record Route(Set<Caller.Role> roles, Consumer<Exchange> handler) {}

    public Routes get(String path, Caller.Role needs, Consumer<Exchange> handler) {
        return add("GET " + path, new Route(rolesWith(needs), handler));
    }

    public Routes getWithAnyToken(String path, Consumer<Exchange> handler) {
        return add("GET " + path, new Route(EnumSet.complementOf(EnumSet.of(Caller.Role.NONE)), handler));
    }

    public Routes post(String path, Caller.Role needs, Consumer<Exchange> handler) {
        return add("POST " + path, new Route(rolesWith(needs), handler));
    }

    /** Serves a file from the class path to anyone. */
    public Routes resource(String path, String contentType, String resource) {
        byte[] content = read(resource);
        return get(path, Caller.Role.NONE, exchange -> exchange.reply(Code.OK, contentType, content));
    }

    /** It reads a file, so a handler must not call it. */
    public static byte[] read(String resource) {
        try (InputStream in = Objects.requireNonNull(Routes.class.getResourceAsStream(resource), resource)) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public RequestMetrics metrics() {
        return metrics;
    }

    /** Each as {@code METHOD /path}. */
    public Set<String> names() {
        return Collections.unmodifiableSet(byName.keySet());
    }

    Route find(HttpMethod method, String path) {
        Route route = byName.get((method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method) + " " + path);
        if (route != null) {
            return route;
        }
        List<String> allowed = methodsOf(path);
        throw allowed.isEmpty()
                ? new Problem(Code.NO_SUCH_ROUTE, "there is nothing at " + path + "; see /openapi.json")
                : new Problem(Code.WRONG_METHOD, path + " takes " + String.join(" or ", allowed));
    }

    List<String> methodsOf(String path) {
        return List.of("GET", "HEAD", "POST").stream()
                .filter(method -> byName.containsKey(method.replace("HEAD", "GET") + " " + path))
                .toList();
    }

    private static Set<Caller.Role> rolesWith(Caller.Role needs) {
        return needs == Caller.Role.READER
                ? EnumSet.of(needs, Caller.Role.SERVER, Caller.Role.PROVISIONER, Caller.Role.OPERATOR)
                : EnumSet.of(needs, Caller.Role.OPERATOR);
    }

    private Routes add(String name, Route route) {
        Invariant.check(byName.put(name, route) == null, "two routes have one name");
        return this;
    }
}
