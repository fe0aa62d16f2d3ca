package dev.tidepool.supervisor;

import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The volumes of a host's one process, each with an address and users of its own. Commands come by a socket in its folder,
 * and a file there brings the volumes back after a restart. Thread-safe.
 */
public final class Attachments implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Attachments.class);
    private static final String SOCKET = "connect.sock";
    private static final long RETRY_SECONDS = 2;
    private static final int MAX_COMMAND_BYTES = 1 << 16;

    private final Host host;
    private final Path file;
    private final Doorway control;
    private final Map<String, Entry> entries = new ConcurrentSkipListMap<>();

    /** See {@link Doorway} for the last two. */
    public record Attachment(String volume, String listen, List<String> users) {}

    /** {@code trouble} says why guests cannot come yet, or is empty. */
    public record Row(Attachment attachment, int guests, String trouble) {}

    /** With neither, it only lists. */
    public record Command(
            @Nullable Attachment attach, @Nullable String detach) {}

    private record Answer(List<Row> rows, @Nullable String failure, boolean badInput) {}

    private record Kept(List<Attachment> attachments) {}

    private static final class Entry {
        final Attachment attachment;
        volatile @Nullable HostRelay relay;
        volatile String trouble = "it has yet to be read";

        Entry(Attachment attachment) {
            this.attachment = attachment;
        }

        Row row() {
            HostRelay running = relay;
            return new Row(attachment, running == null ? 0 : running.guests(), running == null ? trouble : "");
        }
    }

    /** Fails if another process has the folder. */
    public Attachments(Host host, Path folder) throws IOException {
        this.host = host;
        file = Files.createDirectories(folder).resolve("attached.json");
        control = new Doorway(UnixDomainSocketAddress.of(folder.resolve(SOCKET)), List.of());
        try {
            control.bind();
            if (Files.exists(file)) {
                Json.MAPPER
                        .readValue(Files.readAllBytes(file), Kept.class)
                        .attachments()
                        .forEach(each -> entries.put(each.volume(), new Entry(each)));
            }
        } catch (IOException | JacksonException e) {
            control.close();
            throw new IOException(folder + " is another process's, or cannot be used: " + e.getMessage(), e);
        }
    }

    /** Has the process of that folder obey, and returns its volumes. */
    public static List<Row> ask(Path folder, Command command) throws IOException {
        Answer answer;
        try (var process = SocketChannel.open(UnixDomainSocketAddress.of(folder.resolve(SOCKET)))) {
            Channels.newOutputStream(process).write(Json.MAPPER.writeValueAsBytes(command));
            answer = Json.MAPPER.readValue(Channels.newInputStream(process.shutdownOutput()), Answer.class);
        } catch (IOException | JacksonException e) {
            throw new IOException("no `tidepool connect --serve " + folder + "` answers this user", e);
        }
        if (answer.failure() != null && answer.badInput()) {
            throw new IllegalArgumentException(answer.failure());
        } else if (answer.failure() != null) {
            throw new IOException(answer.failure());
        }
        return answer.rows();
    }

    /** Returns once it is closed. */
    public void run() throws IOException {
        entries.values().forEach(entry -> host.timer.execute(() -> bringBack(entry)));
        control.admit(this::answer);
    }

    @Override
    public void close() {
        control.close();
        entries.values().stream()
                .map(entry -> entry.relay)
                .filter(Objects::nonNull)
                .forEach(HostRelay::close);
    }

    private void answer(SocketChannel caller) {
        try (caller) {
            byte[] command = Channels.newInputStream(caller).readNBytes(MAX_COMMAND_BYTES);
            Answer answer = obey(Json.MAPPER.readValue(command, Command.class));
            Channels.newOutputStream(caller).write(Json.MAPPER.writeValueAsBytes(answer));
        } catch (IOException | JacksonException e) {
            LOG.debug("A command has broken off", e);
        }
    }

    private Answer obey(Command command) {
        try {
            if (command.attach() != null) {
                attach(command.attach());
            } else if (command.detach() != null) {
                detach(command.detach());
            }
            return new Answer(entries.values().stream().map(Entry::row).toList(), null, false);
        } catch (IOException | IllegalArgumentException e) {
            return new Answer(List.of(), String.valueOf(e.getMessage()), e instanceof IllegalArgumentException);
        }
    }

    /** It may be repeated. */
    private synchronized void attach(Attachment wanted) throws IOException {
        Entry present = entries.get(wanted.volume());
        if (present != null && !present.attachment.equals(wanted)) {
            throw new IllegalArgumentException(
                    "it is attached at " + present.attachment.listen() + ", with other options; detach it first");
        } else if (present != null && present.relay != null) {
            return;
        }
        HostRelay relay = open(wanted);
        Entry entry = present != null ? present : new Entry(wanted);
        entries.put(wanted.volume(), entry);
        try {
            save();
        } catch (IOException e) {
            entries.remove(wanted.volume());
            relay.close();
            throw e;
        }
        start(entry, relay);
    }

    /** It may be repeated too. */
    private synchronized void detach(String volume) throws IOException {
        Entry entry = entries.get(volume);
        HostRelay relay = entry == null ? null : entry.relay;
        if (relay != null && relay.guests() > 0) {
            throw new IllegalArgumentException("a guest is connected to it; stop that first");
        } else if (relay != null) {
            relay.close();
        }
        entries.remove(volume);
        save();
    }

    private HostRelay open(Attachment wanted) throws IOException {
        var doorway = new Doorway(Doorway.addressOf(wanted.listen()), wanted.users());
        try {
            return new HostRelay(host, wanted.volume(), doorway);
        } catch (IOException | IllegalArgumentException e) {
            doorway.close();
            throw e;
        }
    }

    /** Tidepool may be down, or the volume be yet to be restored, so it stays until it is detached. */
    private void bringBack(Entry entry) {
        if (!awaits(entry)) {
            return;
        }
        try {
            HostRelay relay = open(entry.attachment);
            synchronized (this) {
                if (awaits(entry)) {
                    start(entry, relay);
                } else {
                    relay.close();
                }
            }
        } catch (IOException | IllegalArgumentException e) {
            retry(entry, e);
        }
    }

    private boolean awaits(Entry entry) {
        return control.isOpen() && entry.relay == null && entry.equals(entries.get(entry.attachment.volume()));
    }

    private void retry(Entry entry, Exception failure) {
        if (!entry.trouble.equals(failure.getMessage())) {
            LOG.warn("{} takes no guests: {}", entry.attachment.volume(), failure.getMessage());
        }
        entry.relay = null;
        entry.trouble = String.valueOf(failure.getMessage());
        var unused = host.timer.schedule(() -> bringBack(entry), RETRY_SECONDS, TimeUnit.SECONDS);
    }

    private void start(Entry entry, HostRelay relay) {
        entry.relay = relay;
        Runnable run = () -> {
            try {
                if (relay.run()) {
                    forget(entry);
                }
            } catch (IOException e) {
                relay.close();
                retry(entry, e);
            }
        };
        Supervisor.THREADS.newThread(run).start();
    }

    private synchronized void forget(Entry deleted) throws IOException {
        entries.remove(deleted.attachment.volume(), deleted);
        save();
    }

    private void save() throws IOException {
        var kept =
                new Kept(entries.values().stream().map(each -> each.attachment).toList());
        PrivateFile.replace(file, Json.MAPPER.writeValueAsBytes(kept));
    }
}
