package dev.tidepool.node;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries a part's finding that this node must not run to whoever runs it. Only the first cause counts. */
public final class Refusal {
    private @Nullable String cause;
    private Consumer<String> host = unheard -> {};

    /** {@code cause} ends the sentence "This node must not run: ", and tells the operator what to do. */
    public void refuse(String cause) {
        if (this.cause == null) {
            this.cause = cause;
            host.accept(cause);
        }
    }

    /** The host must stop the node when it hears, which is at once if the node is refused already. */
    public void tell(Consumer<String> host) {
        this.host = host;
        if (cause != null) {
            host.accept(cause);
        }
    }

    public @Nullable String cause() {
        return cause;
    }
}
