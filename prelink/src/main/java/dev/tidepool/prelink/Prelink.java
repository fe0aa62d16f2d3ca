package dev.tidepool.prelink;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Writes into a jar the code that Java would otherwise make at each start, for Tidepool's lambdas and records. */
public final class Prelink {
    private Prelink() {}

    public static void main(String[] arguments) throws IOException {
        try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]))) {
            rewrite(jar.getPath("/"));
        }
    }

    static void rewrite(Path root) throws IOException {
        Map<String, ClassNode> classes = read(root.resolve("dev/tidepool"));
        for (ClassNode owner : List.copyOf(classes.values())) {
            link(owner, classes);
        }
        for (ClassNode node : classes.values()) {
            var writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
            node.accept(writer);
            Files.write(root.resolve(node.name + ".class"), writer.toByteArray());
        }
    }

    private static Map<String, ClassNode> read(Path folder) throws IOException {
        var classes = new TreeMap<String, ClassNode>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".class")).toList()) {
                var node = new ClassNode();
                new ClassReader(Files.readAllBytes(file)).accept(node, 0);
                classes.put(node.name, node);
            }
        }
        return classes;
    }

    private static void link(ClassNode owner, Map<String, ClassNode> classes) {
        ClassNode nest =
                Objects.requireNonNull(classes.get(Objects.requireNonNullElse(owner.nestHostClass, owner.name)));
        int lambdas = 0;
        for (MethodNode method : owner.methods) {
            for (AbstractInsnNode instruction : method.instructions.toArray()) {
                if (!(instruction instanceof InvokeDynamicInsnNode site)) {
                    continue;
                }
                if (LambdaClass.canReplace(site)) {
                    ClassNode lambda = LambdaClass.of(owner.name + "$$Lambda" + lambdas++, site);
                    // Its body is a private method of the owner.
                    lambda.visitNestHost(nest.name);
                    nest.visitNestMember(lambda.name);
                    classes.put(lambda.name, lambda);
                    method.instructions.set(
                            site,
                            new MethodInsnNode(Opcodes.INVOKESTATIC, lambda.name, LambdaClass.FACTORY, site.desc));
                } else if (RecordMethod.canReplace(site)) {
                    RecordMethod.replace(owner, method, site);
                }
            }
        }
    }
}
