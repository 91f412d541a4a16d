package io.stageflow.server.cli;

import io.stageflow.server.node.NodeProcess;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodHandles;
import org.apache.commons.io.IOUtils;

/**
 * Runs a node to which an extracted data directory is the original. Linux cannot set a file's creation time, so
 * {@code LegacyCopyDetector} gets the recorded modification time instead. Both are equal in the original files that it
 * checks.
 */
final class InPlaceUpgradeMain {
    private InPlaceUpgradeMain() {}

    public static void main(String[] arguments) throws Exception {
        ClassModel detector =
                ClassFile.of().parse(IOUtils.resourceToByteArray("/io/stageflow/server/node/LegacyCopyDetector.class"));
        MethodHandles.privateLookupIn(NodeProcess.class, MethodHandles.lookup())
                .defineClass(ClassFile.of()
                        .transformClass(
                                detector,
                                ClassTransform.transformingMethodBodies(InPlaceUpgradeMain::replaceCreationTime)));
        StageflowCommand.main(arguments);
    }

    private static void replaceCreationTime(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call && call.name().equalsString("creationTime")) {
            code.invokeinterface(call.owner().asSymbol(), "lastModifiedTime", call.typeSymbol());
        } else {
            code.with(element);
        }
    }
}
