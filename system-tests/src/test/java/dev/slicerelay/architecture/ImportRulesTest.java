package dev.slicerelay.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ImportRulesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("dev.slicerelay");

    @Test
    void importsFollowThePathOfAChange() {
        assertImportOrder(
                "io",
                "model",
                "protocol",
                "keys",
                "source",
                "control",
                "rules",
                "capture",
                "store",
                "closure",
                "ledger",
                "delivery",
                "writes",
                "security",
                "transport",
                "admin",
                "console",
                "replica",
                "edge",
                "relay",
                "cli");
    }

    @Test
    void rulesImportsPointOneWay() {
        assertImportOrder(
                "rules.syntax", "rules.catalog", "rules.predicate", "rules.query", "rules.compile", "rules.plan");
        assertNoImport("rules", "rules.*..");
    }

    @Test
    void storeImportsPointOneWay() {
        assertImportOrder("store.memory", "store.blocks", "store.rows", "store.sets");
    }

    @Test
    void ledgerImportsPointOneWay() {
        assertImportOrder("ledger.log", "ledger.window", "ledger.compare", "ledger.plan");
        assertNoImport("ledger.*..", "ledger");
    }

    @Test
    void captureImportsPointOneWay() {
        assertImportOrder(
                "capture.rows",
                "capture.catalog",
                "capture.trigger",
                "capture.horizon",
                "capture.policy",
                "capture.status",
                "capture.install",
                "capture.feed");
        assertNoImport("capture", "capture.*..");
    }

    private static void assertNoImport(String importingPackage, String importedPackage) {
        noClasses()
                .that()
                .resideInAPackage("dev.slicerelay." + importingPackage)
                .should()
                .dependOnClassesThat()
                .resideInAPackage("dev.slicerelay." + importedPackage)
                .check(CLASSES);
    }

    @Test
    void officeImportsPointOneWay() {
        assertImportOrder(
                "office.apply.sql",
                "office.apply.catalog",
                "office.apply.dialect",
                "office.apply.sqlite",
                "office.apply.postgres",
                "office.apply.strategy",
                "office.apply.changelog",
                "office.apply.rows",
                "office.apply.migration",
                "office.apply.outbox",
                "office.apply.merge",
                "office.apply.jdbc");
    }

    @Test
    void sqliteDialectImportsPointOneWay() {
        assertImportOrder(Stream.of("syntax", "session", "storage", "values", "schema", "overlay")
                .map(name -> "office.apply.sqlite." + name)
                .toArray(String[]::new));
        assertNoImport("office.apply.sqlite.*..", "office.apply.sqlite");
    }

    @Test
    void sqliteFileFormatKnowsNothingOfSlices() {
        classes()
                .that()
                .resideInAPackage("dev.slicerelay.sqlitefile..")
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        "dev.slicerelay.sqlitefile..",
                        "dev.slicerelay.io..",
                        "java..",
                        "com.sun.nio.file..",
                        "org.jspecify..",
                        "org.slf4j..")
                .check(CLASSES);
    }

    /** Asserts that no package in {@code names} depends on a later one. */
    private static void assertImportOrder(String... names) {
        String[] packages =
                Stream.of(names).map(name -> "dev.slicerelay." + name + "..").toArray(String[]::new);
        for (int index = 0; index < packages.length - 1; index++) {
            noClasses()
                    .that()
                    .resideInAPackage(packages[index])
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(Arrays.copyOfRange(packages, index + 1, packages.length))
                    .check(CLASSES);
        }
    }

    @Test
    void closureAndDeliveryUseNoSocketDatabaseOrSystemClock() {
        noClasses()
                .that()
                .resideInAnyPackage("dev.slicerelay.closure..", "dev.slicerelay.delivery..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.sql..", "io.netty..")
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(CLASSES);
    }
}
