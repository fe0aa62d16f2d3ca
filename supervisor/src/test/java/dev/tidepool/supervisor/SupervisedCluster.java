package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.server.InProcessCluster;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;

/** Real nodes, and the volume v on the server east, at whose address the test runs a supervisor or plays one. */
final class SupervisedCluster {
    final InProcessCluster nodes;
    final TidepoolClient operator;
    final InetSocketAddress east;

    /** Of every credential. Claims hold whole minutes. */
    final long expirySeconds = (Instant.now().getEpochSecond() / 60 + 60) * 60;

    private final Path folder;
    private final Deque<AutoCloseable> opened = new ArrayDeque<>();

    SupervisedCluster(Path folder) throws IOException {
        this.folder = folder;
        nodes = closedAtTheEnd(new InProcessCluster(folder));
        operator = closedAtTheEnd(TidepoolClient.open(nodes.file));
        String address = nodes.nodes.get(0).address().replace(":7400", ":7500");
        east = AddressBook.resolve(address);
        nodes.change(new RosterChange().setAddress("east", address));
        create();
    }

    void create() {
        create("v");
    }

    void create(String volume) {
        assertThat(operator.create(new NewVolume(volume, "east", null)).join().status())
                .isEqualTo(Creation.Status.CREATED);
        set(volume, "size", "1M");
        set(volume, "readers", "a");
    }

    void set(String key, String value) {
        set("v", key, value);
    }

    private void set(String volume, String key, String value) {
        assertThat(operator.blocking().cas(volume, Bytes.utf8(key), Bytes.EMPTY, Bytes.utf8(value)))
                .isInstanceOf(Reply.Ok.class);
    }

    TidepoolClient clientOf(Role role, String name) throws IOException {
        return closedAtTheEnd(TidepoolClient.builder().noDefaultLocationsFile().open(issue(role, name, name)));
    }

    TidepoolClient hostOf(String name, String prefix) throws IOException {
        Claims claims = Claims.of(Role.READER, name, 0, expirySeconds).within(prefix);
        Path file = write(Credential.issue(nodes.cluster, name, claims), name + "-" + prefix);
        return closedAtTheEnd(TidepoolClient.builder().noDefaultLocationsFile().open(file));
    }

    Path issue(Role role, String name, String file) throws IOException {
        return write(Credential.issue(nodes.cluster, role, name, 0, Instant.ofEpochSecond(expirySeconds)), file);
    }

    private Path write(Credential credential, String file) throws IOException {
        Path path = folder.resolve(file + ".credential");
        CredentialFile.of(nodes.cluster, credential).write(path);
        return path;
    }

    <T extends AutoCloseable> T closedAtTheEnd(T resource) {
        opened.push(resource);
        return resource;
    }

    void close() throws Exception {
        for (AutoCloseable resource : opened) {
            resource.close();
        }
    }
}
