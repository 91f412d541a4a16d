package io.stageflow.server;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.stageflow.cluster.io.FileDisk;
import io.stageflow.cluster.io.RocksDbStore;
import java.time.Instant;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/proto/"))
            .importPackages("io.stageflow");

    @Test
    void modulesDependOnlyOnLowerModules() {
        layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("control")
                .definedBy("io.stageflow.control..")
                .layer("api")
                .definedBy("io.stageflow.core..")
                .layer("cluster")
                .definedBy("io.stageflow.cluster..")
                .layer("node")
                .definedBy(resideInAPackage("io.stageflow.server..").and(resideOutsideOfPackage("..cli")))
                .layer("mail")
                .definedBy(resideInAPackage("io.stageflow.mail..").and(resideOutsideOfPackage("..application")))
                .whereLayer("control")
                .mayNotAccessAnyLayer()
                .whereLayer("api")
                .mayOnlyAccessLayers("control")
                .whereLayer("cluster")
                .mayOnlyAccessLayers("api", "control")
                .whereLayer("node")
                .mayOnlyAccessLayers("api", "control", "cluster")
                .whereLayer("mail")
                .mayOnlyAccessLayers("api", "control")
                .check(CLASSES);
    }

    @Test
    void onlyOneClassUsesMicroRaftInternals() {
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.MicroRaftNode(\\$.*)?")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.microraft..impl..")
                .check(CLASSES);
    }

    @Test
    void mailUsesOnlyThePublicApi() {
        noClasses()
                .that()
                .resideInAPackage("io.stageflow.mail..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.stageflow.cluster..")
                .check(CLASSES);
    }

    @Test
    void mailboxClientAndStageAreIndependent() {
        slices().matching("io.stageflow.mail.mailbox.(*)")
                .should()
                .notDependOnEachOther()
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycle() {
        slices().matching("io.stageflow.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void runtimeUsesOnlyInjectedClockAndRandomSource() {
        noClasses()
                .that()
                .resideInAnyPackage("io.stageflow.core..", "io.stageflow.cluster..")
                .and()
                .resideOutsideOfPackages("io.stageflow.cluster.transport..", "io.stageflow.core.testing..")
                .and()
                // The simulation replaces these production adapters, like the transport.
                .doNotBelongToAnyOf(FileDisk.class, RocksDbStore.class)
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Thread.class, "sleep", long.class)
                .orShould()
                .callMethod(ThreadLocalRandom.class, "current")
                .orShould()
                .callConstructor(SplittableRandom.class)
                .orShould()
                .callConstructor(Random.class)
                .because("the simulation replaces NodeEnvironment.getEventLoop() and getRandom()")
                .check(CLASSES);
    }
}
