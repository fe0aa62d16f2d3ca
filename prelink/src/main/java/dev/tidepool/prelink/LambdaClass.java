package dev.tidepool.prelink;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/** The class that {@code LambdaMetafactory} would make for one lambda or method reference. */
final class LambdaClass {
    /** Takes the captured values, as the call site did. */
    static final String FACTORY = "$new";

    private static final String ONLY = "ONLY";

    private final ClassNode lambda = new ClassNode();
    private final InvokeDynamicInsnNode site;
    private final Type self;
    private final Type[] captured;

    private LambdaClass(String name, InvokeDynamicInsnNode site) {
        this.site = site;
        self = Type.getObjectType(name);
        captured = Type.getArgumentTypes(site.desc);
        String[] implemented = {Type.getReturnType(site.desc).getInternalName()};
        lambda.visit(Opcodes.V17, ACC_FINAL | ACC_SYNTHETIC, name, null, Types.OBJECT.getInternalName(), implemented);
    }

    /** Not one that needs bridges or is serializable. */
    static boolean canReplace(InvokeDynamicInsnNode site) {
        return site.bsm.getName().equals("metafactory");
    }

    static ClassNode of(String name, InvokeDynamicInsnNode site) {
        var made = new LambdaClass(name, site);
        made.writeFactory(made.writeConstructor());
        made.writeMethod((Type) site.bsmArgs[0], (Handle) site.bsmArgs[1], (Type) site.bsmArgs[2]);
        return made.lambda;
    }

    private Method writeConstructor() {
        var constructor = new Method("<init>", Type.VOID_TYPE, captured);
        var code = new GeneratorAdapter(ACC_PRIVATE, constructor, null, null, lambda);
        code.loadThis();
        code.invokeConstructor(Types.OBJECT, Method.getMethod("void <init>()"));
        for (int i = 0; i < captured.length; i++) {
            lambda.visitField(ACC_PRIVATE | ACC_FINAL, "c" + i, captured[i].getDescriptor(), null, null);
            code.loadThis();
            code.loadArg(i);
            code.putField(self, "c" + i, captured[i]);
        }
        code.returnValue();
        return constructor;
    }

    /** One that captures nothing is made once. */
    private void writeFactory(Method constructor) {
        var code = new GeneratorAdapter(ACC_STATIC, new Method(FACTORY, site.desc), null, null, lambda);
        if (captured.length == 0) {
            lambda.visitField(ACC_PRIVATE | ACC_STATIC | ACC_FINAL, ONLY, self.getDescriptor(), null, null);
            code.getStatic(self, ONLY, self);
            code.returnValue();
            code = new GeneratorAdapter(ACC_STATIC, Method.getMethod("void <clinit>()"), null, null, lambda);
        }
        code.newInstance(self);
        code.dup();
        code.loadArgs();
        code.invokeConstructor(self, constructor);
        if (captured.length == 0) {
            code.putStatic(self, ONLY, self);
        }
        code.returnValue();
    }

    private void writeMethod(Type erased, Handle body, Type exact) {
        Type owner = Type.getObjectType(body.getOwner());
        Type result = Type.getReturnType(body.getDesc());
        var wanted = new ArrayList<>(List.of(Type.getArgumentTypes(body.getDesc())));
        var code = new GeneratorAdapter(ACC_PUBLIC, new Method(site.name, erased.getDescriptor()), null, null, lambda);
        if (body.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
            code.newInstance(owner);
            code.dup();
            result = owner;
        } else if (body.getTag() != Opcodes.H_INVOKESTATIC) {
            wanted.add(0, owner);
        }
        for (int i = 0; i < captured.length; i++) {
            code.loadThis();
            code.getField(self, "c" + i, captured[i]);
        }
        for (int i = 0; i < erased.getArgumentCount(); i++) {
            code.loadArg(i);
            Types.convert(code, erased.getArgumentTypes()[i], exact.getArgumentTypes()[i]);
            Types.convert(code, exact.getArgumentTypes()[i], wanted.get(captured.length + i));
        }

        code.visitMethodInsn(opcodeFor(body), body.getOwner(), body.getName(), body.getDesc(), body.isInterface());
        Types.convert(code, result, erased.getReturnType());
        code.returnValue();
    }

    private static int opcodeFor(Handle body) {
        return switch (body.getTag()) {
            case Opcodes.H_INVOKESTATIC -> Opcodes.INVOKESTATIC;
            case Opcodes.H_INVOKEVIRTUAL -> Opcodes.INVOKEVIRTUAL;
            case Opcodes.H_INVOKEINTERFACE -> Opcodes.INVOKEINTERFACE;
            case Opcodes.H_NEWINVOKESPECIAL -> Opcodes.INVOKESPECIAL;
            default -> throw new IllegalArgumentException("no other class can call " + body);
        };
    }
}
