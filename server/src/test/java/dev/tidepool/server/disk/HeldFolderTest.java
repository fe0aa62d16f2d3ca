package dev.tidepool.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.transport.system.HeldFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HeldFolderTest {
    @TempDir
    Path root;

    @Test
    void writesAndLocksStayWithTheFolderWhenAnotherTakesItsName() throws Exception {
        Path name = Files.createDirectory(root.resolve("data"));
        try (var held = new HeldFolder(name)) {
            var replaced = new CompletableFuture<String>();
            held.whenReplaced(replaced::complete);
            held.requireInPlace();
            Path moved = Files.move(name, root.resolve("moved"));
            assertThatThrownBy(held::requireInPlace).hasMessageContaining("unmounted, moved or deleted");
            Files.createDirectory(name);

            Files.writeString(held.path().resolve("file"), "text");
            LockedFile.open(held.path(), "lock", "held").close();
            assertThat(name).isEmptyDirectory();
            assertThat(moved.toFile().list()).containsExactlyInAnyOrder("file", "lock");
            assertThatThrownBy(held::requireInPlace).hasMessage(replaced.get());
            assertThat(HeldFolder.withNames("no " + held.path().resolve("file")))
                    .isEqualTo("no " + name + "/file");
        }
    }

    @Test
    void thePathOfAClosedFolderNeverLeadsToAnother() throws IOException {
        var first = new HeldFolder(root);
        first.close();
        try (var second = new HeldFolder(root)) {
            assertThatThrownBy(() -> Files.createFile(first.path().resolve("late")))
                    .isInstanceOf(IOException.class);
            assertThat(second.path()).isEmptyDirectory();
        }
    }
}
