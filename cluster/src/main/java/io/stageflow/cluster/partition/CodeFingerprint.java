package io.stageflow.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedStage;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Hashes the bytecode that a keyed stage and its input codec can reach within the application's jar: their instance
 * methods, what those call, the static initializers of the classes that they use, and the fields and instance methods
 * of the classes that they instantiate, hold in a field or name in a class literal.
 *
 * <p>Debug information, the constant pool's order and the numbering of lambdas do not count, so changes elsewhere in
 * the jar keep the fingerprint. Classes on Stageflow's own class path do not count, so its upgrades keep it too.
 */
final class CodeFingerprint {
    private static final ClassFile PARSER =
            ClassFile.of(ClassFile.DebugElementsOption.DROP_DEBUG, ClassFile.LineNumbersOption.DROP_LINE_NUMBERS);

    private final ClassLoader loader;
    private final CRC32C checksum = new CRC32C();
    private final Map<ClassDesc, Optional<ClassModel>> classes = new HashMap<>();
    private final Set<ClassDesc> instanceTypes = new HashSet<>();
    private final Queue<MethodModel> pendingMethods = new ArrayDeque<>();

    // Both are numbered in the order of their discovery.
    private final Map<MethodModel, Integer> methodNumbers = new HashMap<>();
    private final Map<Label, Integer> labelNumbers = new HashMap<>();

    private CodeFingerprint(ClassLoader loader) {
        this.loader = loader;
    }

    static int computeFingerprint(Graph.KeyedVertex<?> vertex) {
        CodeFingerprint fingerprint =
                new CodeFingerprint(vertex.stage().getClass().getClassLoader());
        fingerprint.addValues(vertex.stage().describeParameters());
        Stream.of(vertex.stage(), vertex.inputCodec())
                .flatMap(root -> root.getClass().describeConstable().stream())
                .forEach(fingerprint::addInstanceType);
        while (!fingerprint.pendingMethods.isEmpty()) {
            MethodModel method = fingerprint.pendingMethods.remove();
            fingerprint.addValues(method.methodType().stringValue());
            method.code().ifPresent(code -> code.forEach(fingerprint::addElement));
        }
        return (int) fingerprint.checksum.getValue();
    }

    private void addElement(CodeElement element) {
        // The opcode that loads a constant depends on the constant's index in the pool.
        if (element instanceof Instruction instruction && !(element instanceof ConstantInstruction)) {
            addValues(instruction.opcode().bytecode());
        }
        switch (element) {
            case ConstantInstruction constant -> addConstant(constant.constantValue());
            case LoadInstruction load -> addValues(load.slot());
            case StoreInstruction store -> addValues(store.slot());
            case IncrementInstruction increment -> addValues(increment.slot(), increment.constant());
            case TypeCheckInstruction check -> addValues(check.type().asInternalName());
            case NewObjectInstruction creation ->
                addConstant(creation.className().asSymbol());
            case FieldInstruction field -> {
                addMember(
                        field.owner().asSymbol(),
                        field.name().stringValue(),
                        field.type().stringValue());
            }
            case InvokeInstruction call ->
                addMember(
                        call.owner().asSymbol(),
                        call.name().stringValue(),
                        call.type().stringValue());
            case InvokeDynamicInstruction call -> {
                addValues(call.name().stringValue(), call.type().stringValue());
                call.bootstrapArgs().forEach(this::addConstant);
            }
            case LabelTarget target -> addLabel(target.label());
            case BranchInstruction branch -> addLabel(branch.target());
            case TableSwitchInstruction table -> addSwitch(table.cases(), table.defaultTarget());
            case LookupSwitchInstruction lookup -> addSwitch(lookup.cases(), lookup.defaultTarget());
            case ExceptionCatch handler -> {
                addValues(handler.catchType().map(ClassEntry::asInternalName).orElse(""));
                Stream.of(handler.tryStart(), handler.tryEnd(), handler.handler())
                        .forEach(this::addLabel);
            }
            default -> {}
        }
    }

    private void addConstant(ConstantDesc constant) {
        switch (constant) {
            case DirectMethodHandleDesc handle ->
                addMember(handle.owner(), handle.methodName(), handle.lookupDescriptor());
            case ClassDesc type -> {
                addValues(type.descriptorString());
                addInstanceType(type);
            }
            case String _, Integer _, Long _, Float _, Double _ -> addValues("constant", constant);
            default -> addValues("constant");
        }
    }

    private void addSwitch(List<SwitchCase> cases, Label defaultTarget) {
        for (SwitchCase switchCase : cases) {
            addValues(switchCase.caseValue());
            addLabel(switchCase.target());
        }
        addLabel(defaultTarget);
    }

    private void addLabel(Label label) {
        labelNumbers.putIfAbsent(label, labelNumbers.size());
        addValues("label" + labelNumbers.get(label));
    }

    private void addMember(ClassDesc owner, String name, String descriptor) {
        addValues(owner.descriptorString(), name.startsWith("lambda$") ? "lambda" : name, descriptor);
        addMethods(
                owner,
                method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME)
                        || (method.methodName().equalsString(name)
                                && method.methodType().equalsString(descriptor)));
    }

    private void addInstanceType(ClassDesc type) {
        if (instanceTypes.add(type)) {
            addMethods(type, method -> !method.flags().has(AccessFlag.STATIC));
            streamHierarchy(type)
                    .flatMap(model -> model.fields().stream())
                    .filter(field -> !field.flags().has(AccessFlag.STATIC))
                    .toList()
                    .forEach(field -> {
                        addValues(field.fieldName().stringValue());
                        addConstant(field.fieldTypeSymbol());
                    });
        }
    }

    private void addMethods(ClassDesc type, Predicate<MethodModel> filter) {
        streamHierarchy(type)
                .flatMap(model -> model.methods().stream())
                .filter(filter)
                .forEach(method -> {
                    if (methodNumbers.putIfAbsent(method, methodNumbers.size()) == null) {
                        pendingMethods.add(method);
                    }
                    addValues("method" + methodNumbers.get(method));
                });
    }

    /** Returns {@code type} and its supertypes, as far as they belong to the application's jar. */
    private Stream<ClassModel> streamHierarchy(ClassDesc type) {
        return classes.computeIfAbsent(type, this::readClass).stream()
                .flatMap(model -> Stream.concat(
                        Stream.of(model),
                        Stream.concat(model.superclass().stream(), model.interfaces().stream())
                                .flatMap(supertype -> streamHierarchy(supertype.asSymbol()))));
    }

    private Optional<ClassModel> readClass(ClassDesc type) {
        String descriptor = type.descriptorString();
        if (!type.isClassOrInterface()) {
            return Optional.empty();
        }
        String path = descriptor.substring(1, descriptor.length() - 1) + ".class";
        if (KeyedStage.class.getClassLoader().getResource(path) != null) {
            return Optional.empty();
        }
        try (InputStream stream = loader.getResourceAsStream(path)) {
            return stream == null ? Optional.empty() : Optional.of(PARSER.parse(stream.readAllBytes()));
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot read path=" + path + " of the application", failure);
        }
    }

    private void addValues(Object... values) {
        for (Object value : values) {
            checksum.update((value + "\0").getBytes(UTF_8));
        }
    }
}
