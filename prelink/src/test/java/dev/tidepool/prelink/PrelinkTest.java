package dev.tidepool.prelink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

class PrelinkTest {
    @Test
    void rewrittenCodeComputesTheSameAndLinksNothing(@TempDir Path root) throws Exception {
        Path copies = Files.createDirectories(root.resolve("dev/tidepool/prelink"));
        for (Path file : samplesIn(
                Path.of(Samples.class.getResource("Samples.class").toURI()).getParent())) {
            Files.copy(file, copies.resolve(file.getFileName()));
        }

        Prelink.rewrite(root);

        try (var loader = new URLClassLoader(new URL[] {root.toUri().toURL()}, null)) {
            var rewritten = (Supplier<?>)
                    loader.loadClass(Samples.class.getName()).getConstructor().newInstance();
            assertThat(rewritten.get()).isEqualTo(new Samples().get());
        }
        var all = new ClassNode();
        for (Path file : samplesIn(copies)) {
            new ClassReader(Files.readAllBytes(file)).accept(all, 0);
        }
        assertThat(all.methods.stream()
                        .flatMap(method -> Stream.of(method.instructions.toArray()))
                        .filter(InvokeDynamicInsnNode.class::isInstance)
                        .map(site -> ((InvokeDynamicInsnNode) site).name))
                .contains("toString")
                .isSubsetOf("toString", "makeConcatWithConstants");
    }

    private static List<Path> samplesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith("Samples"))
                    .toList();
        }
    }
}
