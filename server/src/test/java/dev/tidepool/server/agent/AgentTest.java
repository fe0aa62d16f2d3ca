package dev.tidepool.server.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidepool.creation.NewVolume;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@SuppressWarnings("try")
class AgentTest extends AgentRig {
    @Test
    void actsAsItsServerAndAsNoOther() throws IOException {
        operator.create(new NewVolume("own", "east", "west")).join();
        try (var agent = start(null)) {
            assertThat(post("promote", "{'volume':'own','server':'east','epoch':1}"))
                    .contains(" 403 ");
            assertThat(post("delete", "{'volume':'own'}")).contains(" 403 ");
            assertThat(post("create", "{'volume':'new','primary':'west'}")).contains(" 403 ");
            assertThat(get("/v1/status")).contains(" 404 ");
            assertThat(post("promote", "{'volume':'own','server':'west','epoch':1}"))
                    .contains("{\"epoch\":2,\"primary\":\"west\"}}");
            assertThat(post("attach", "{'volume':'own','server':'west','epoch':2,'secondary':'spare'}"))
                    .contains("\"epoch\":3");
        }
    }

    @Test
    void holdsWhatNamesItsServerAcrossARestartUntilItIsDeposedOrDeleted() throws IOException {
        operator.create(new NewVolume("deposed", "east", "west")).join();
        operator.create(new NewVolume("deleted", "west", "east")).join();
        operator.create(new NewVolume("foreign", "east", "spare")).join();
        try (var agent = start(null)) {
            get("/v1/read?volume=deposed");
            get("/v1/read?volume=deleted");
            get("/v1/read?volume=foreign");
            assertThat(get("/healthz")).contains("\"held_volumes\":2");
        }
        try (var agent = start(null)) {
            assertThat(get("/healthz")).contains("\"held_volumes\":2");
            operator.promote("deposed", "east", 1).join();
            operator.delete("deleted").join();
            get("/v1/read?volume=deposed");
            assertThat(get("/healthz")).contains("\"held_volumes\":1");
            get("/v1/read?volume=deleted");
            assertThat(get("/healthz")).contains("\"held_volumes\":0");
        }
    }

    @Test
    @Timeout(60)
    void withNothingSavedItFindsItsServersVolumesUnasked() throws IOException, InterruptedException {
        operator.create(new NewVolume("own", "east", "west")).join();
        operator.create(new NewVolume("foreign", "east", "spare")).join();
        try (var agent = start(null)) {
            while (get("/healthz").contains("\"held_volumes\":0")) {
                Thread.sleep(20);
            }
            assertThat(get("/healthz")).contains("\"held_volumes\":1");
            assertThat(get("/v1/watch?volume=own&epoch=0")).contains("\"epoch\":1");
        }
    }

    /** The rehearsal throws unless its HTTP and gRPC calls are all granted. */
    @Test
    void itsRehearsalTouchesNoVolume() throws IOException {
        operator.create(new NewVolume("v", "west", "east")).join();
        try (var agent = start(null)) {
            agent.rehearse(20);
            assertThat(get("/v1/read?volume=v")).contains("{\"epoch\":1,\"primary\":\"west\"");
        }
    }

    @Test
    void theSocketIsItsOwnersUnlessAGroupIsNamed() throws IOException {
        try (var agent = start(null)) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(socket())))
                    .isEqualTo("rw-------");
            assertThat(Files.getPosixFilePermissions(folder.resolve("agent.sock.lock")))
                    .isEqualTo(Files.getPosixFilePermissions(socket()));
        }
        assertThat(socket()).doesNotExist();
        assertThatIllegalArgumentException().isThrownBy(() -> start("root")).withMessageContaining("could not reach");
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
        try (var agent = start(
                Files.readAttributes(folder, PosixFileAttributes.class).group().getName())) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(socket())))
                    .isEqualTo("rw-rw----");
        }
        assertThatIllegalArgumentException().isThrownBy(() -> start("no-such")).withMessageContaining("no group");
        assertThat(socket()).doesNotExist();
    }

    @Test
    void refusesAFolderWhereOthersCouldPoseAsIt() throws IOException {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
        assertThatIllegalArgumentException().isThrownBy(() -> start(null)).withMessageContaining("other users");
    }

    @Test
    void replacesADeadSocketButNoLiveOneAndNoOtherFile() throws IOException {
        Files.writeString(socket(), "precious");
        assertThatIllegalArgumentException().isThrownBy(() -> start(null)).withMessageContaining("not a socket");
        assertThat(socket()).hasContent("precious");

        Files.delete(socket());
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                .bind(UnixDomainSocketAddress.of(socket()))
                .close();
        try (var agent = start(null)) {
            assertThatIllegalArgumentException().isThrownBy(() -> start(null)).withMessageContaining("another agent");
            assertThat(get("/v1/whoami")).contains("\"name\":\"west\"");
        }
    }
}
