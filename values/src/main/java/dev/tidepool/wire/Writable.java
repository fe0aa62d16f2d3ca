package dev.tidepool.wire;

/** A value that has an encoding. By convention its class has a static {@code read(WireReader)} too. */
public interface Writable {
    void write(WireWriter out);

    default byte[] encode() {
        var out = new WireWriter();
        write(out);
        return out.toArray();
    }
}
