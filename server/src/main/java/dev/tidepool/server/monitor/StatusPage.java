package dev.tidepool.server.monitor;

import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Exchange;
import dev.tidepool.server.gateway.http.Routes;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;

/** The files of the status page. They hold nothing of the cluster, so they need no token. */
final class StatusPage {
    /** The browser then loads nothing from elsewhere, and refuses to parse any string as markup. */
    private static final String POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

    private static final String FOLDER = "/status-page/";
    private static final List<String> SCRIPTS =
            List.of("main.js", "api.js", "poll.js", "dom.js", "figures.js", "fleet.js", "storm.js", "volume.js");

    private StatusPage() {}

    static void addTo(Routes routes) {
        byte[] index = Routes.read(FOLDER + "index.html");
        routes.get("/", Caller.Role.NONE, exchange -> {
            FullHttpResponse page = Exchange.response(Code.OK, "text/html; charset=utf-8", index, 0);
            page.headers().set(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY);
            exchange.send(page);
        });
        routes.resource("/page/style.css", "text/css; charset=utf-8", FOLDER + "style.css");
        routes.resource("/page/icon.svg", "image/svg+xml", FOLDER + "icon.svg");
        SCRIPTS.forEach(
                script -> routes.resource("/page/" + script, "text/javascript; charset=utf-8", FOLDER + script));
    }
}
