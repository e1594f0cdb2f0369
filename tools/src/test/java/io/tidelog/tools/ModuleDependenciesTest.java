package io.tidelog.tools;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Maven puts transitive dependencies on the class path, so the compiler does not enforce these. */
class ModuleDependenciesTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.tidelog");

  /**
   * Every module may also use {@code common}, and {@code cli} and {@code tools} all that their poms
   * name.
   */
  private static final Map<String, Set<String>> ALLOWED_DEPENDENCIES =
      Map.ofEntries(
          Map.entry("common", Set.of()),
          Map.entry("rpc", Set.of()),
          Map.entry("metadata", Set.of()),
          Map.entry("cloud", Set.of("rpc")),
          Map.entry("volumeservice", Set.of("cloud", "rpc")),
          Map.entry("emulator", Set.of("cloud", "rpc", "volumeservice")),
          Map.entry("controller-client", Set.of("metadata", "rpc")),
          Map.entry("wal", Set.of("cloud", "metadata")),
          Map.entry("history", Set.of("cloud", "metadata")),
          Map.entry("log", Set.of("cloud", "history", "metadata", "wal")),
          Map.entry("link", Set.of("history", "log", "metadata")),
          Map.entry("controller", Set.of("cloud", "controller-client", "metadata", "rpc")),
          Map.entry(
              "broker",
              Set.of(
                  "cloud",
                  "controller-client",
                  "history",
                  "link",
                  "log",
                  "metadata",
                  "rpc",
                  "wal")));

  private static final Set<String> UNRESTRICTED_MODULES = Set.of("cli", "tools");

  @Test
  void everyModuleHasARule() {
    assertEquals(
        ALLOWED_DEPENDENCIES.keySet(),
        CLASSES.stream()
            .map(ModuleDependenciesTest::getModule)
            .filter(module -> !UNRESTRICTED_MODULES.contains(module))
            .collect(Collectors.toSet()));
  }

  @Test
  void modulesUseOnlyTheirAllowedDependencies() {
    assertEquals(
        List.of(),
        CLASSES.stream()
            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
            .filter(
                dependency ->
                    dependency.getTargetClass().getPackageName().startsWith("io.tidelog."))
            .filter(dependency -> !isAllowed(dependency))
            .map(Dependency::getDescription)
            .toList());
  }

  @Test
  void theCheckerSharesNoCodeWithTheProduct() {
    noClasses()
        .that()
        .resideInAPackage("io.tidelog.tools.checker")
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.tidelog..").and(not(resideInAPackage("io.tidelog.tools.checker"))))
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.tidelog.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void theStateMachineHasNoIoOrClock() {
    noClasses()
        .that()
        .resideInAPackage("io.tidelog.metadata..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..", "java.nio.file..", "java.nio.channels..", "io.netty.channel..")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .check(CLASSES);
  }

  @Test
  void brokersUseNoDisk() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.tidelog.wal..", "io.tidelog.log..", "io.tidelog.history..", "io.tidelog.broker..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java.nio.channels.FileChannel|java.io.(FileOutputStream|RandomAccessFile)")
        .check(CLASSES);
  }

  @Test
  void storageHandlesNoKafkaRequests() {
    noClasses()
        .that()
        .resideInAnyPackage("io.tidelog.wal..", "io.tidelog.log..", "io.tidelog.history..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.apache.kafka.common.requests..", "org.apache.kafka.clients..")
        .check(CLASSES);
  }

  @Test
  void ratisAndTheAwsSdkStayBehindTheirAdapters() {
    assertConfined("org.apache.ratis..", "io.tidelog.controller..");
    assertConfined("software.amazon.awssdk.services.s3..", "io.tidelog.cloud.s3..");
    assertConfined("software.amazon.awssdk.services.ec2..", "io.tidelog.cloud.ec2..");
  }

  @Test
  void internalsOfKafkaAndNettyStayBehindTheirAdapters() {
    assertConfined(
        "org.apache.kafka.coordinator.common.runtime..", "io.tidelog.broker.[group|inspection]");
    assertConfined(
        "org.apache.kafka.common.security..internals..",
        "io.tidelog.[broker.security|link.source]");
    noClasses()
        .that(not(resideInAPackage("io.tidelog.broker.network")))
        .and()
        .doNotHaveSimpleName("NativeMemory")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.netty.util.internal")
        .check(CLASSES);
    noClasses()
        .that(not(resideInAPackage("io.tidelog.broker.network")))
        .and()
        .doNotHaveSimpleName("PageAlignedBuffer")
        .and()
        .haveNameNotMatching("io\\.tidelog\\.log\\.SharedBuffers.*")
        .and()
        .doNotHaveSimpleName("FrameWriter")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.netty\\..*(Unsafe.*|EpollIoHandle)")
        .check(CLASSES);
  }

  private static void assertConfined(String libraryPackages, String adapterPackages) {
    noClasses()
        .that(not(resideInAPackage(adapterPackages)))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackages)
        .check(CLASSES);
  }

  private static boolean isAllowed(Dependency dependency) {
    String origin = getModule(dependency.getOriginClass());
    String target = getModule(dependency.getTargetClass());
    return UNRESTRICTED_MODULES.contains(origin)
        || origin.equals(target)
        || target.equals("common")
        || ALLOWED_DEPENDENCIES.getOrDefault(origin, Set.of()).contains(target);
  }

  private static String getModule(JavaClass type) {
    return type.getPackageName().startsWith("io.tidelog.controller.client")
        ? "controller-client"
        : type.getPackageName().split("\\.", -1)[2];
  }
}
