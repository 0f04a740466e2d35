package org.mixvote.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static java.util.Map.entry;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.time.Clock;
import java.time.InstantSource;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final Map<String, List<String>> DIRECT_DEPENDENCIES =
      Map.ofEntries(
          entry("common", List.of()),
          entry("math", List.of("common")),
          entry("crypto", List.of("math")),
          entry("tlog", List.of("common")),
          entry("transport", List.of("tlog")),
          entry("board", List.of("transport")),
          entry("election", List.of("crypto", "tlog")),
          entry("audit", List.of("election")),
          entry("client", List.of("audit", "transport")),
          entry("trustee", List.of("client")),
          entry("replica", List.of("board", "trustee")),
          entry("node", List.of("replica")),
          entry("administration", List.of("client")),
          entry("rehearsal", List.of("administration")),
          entry("cli", List.of("node", "rehearsal")));

  /**
   * These draw only file names, sampling decisions, orders of servers, retry delays and test data.
   */
  private static final List<String> USERS_OF_PUBLIC_RANDOMNESS =
      List.of(
          "BenchmarkRun",
          "CastingWarmUp",
          "DemoCommand",
          "DurableFiles",
          "LinkClassifier",
          "ReplicaPool",
          "ReplicaQuery",
          "ServerPool",
          "StripePlan",
          "TieredKernel");

  private static final JavaClasses SHIPPED_CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("org.mixvote");

  @Test
  void everyClassBelongsToAModule() {
    classes()
        .should()
        .resideInAnyPackage(toPackages(DIRECT_DEPENDENCIES.keySet().stream()))
        .check(SHIPPED_CLASSES);
  }

  @Test
  void modulesUseOnlyTheirDependencies() {
    for (String module : DIRECT_DEPENDENCIES.keySet()) {
      noClasses()
          .that()
          .resideInAnyPackage(toPackages(Stream.of(module)))
          .should()
          .dependOnClassesThat(
              resideInAPackage("org.mixvote..")
                  .and(not(resideInAnyPackage(toPackages(streamUsableModules(module))))))
          .check(SHIPPED_CLASSES);
    }
  }

  @Test
  void consensusAndElectionStateUseNoFilesSocketsOrClocks() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPackages(
                Stream.of(
                    "board.core",
                    "board.consensus",
                    "board.ledger",
                    "board.mempool",
                    "board.recovery",
                    "election.state")))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.net..", "io.vertx..", "org.rocksdb..")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .accessTargetWhere(target(owner(resideInAPackage("java.time.."))).and(target(name("now"))))
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Clock.class, InstantSource.class, Date.class, Calendar.class)
        .check(SHIPPED_CLASSES);
  }

  @Test
  void modulesThatCreateSecretsUseNoPredictableGenerator() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(DIRECT_DEPENDENCIES.keySet().stream()))
        .and()
        .haveNameNotMatching(
            "(.*\\.(" + String.join("|", USERS_OF_PUBLIC_RANDOMNESS) + "))(\\$.*)?")
        .and()
        .resideOutsideOfPackage("org.mixvote.rehearsal..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.util\\.((concurrent\\.ThreadLocal|Splittable)?Random|random\\..*)")
        .orShould()
        .callMethod(Math.class, "random")
        .check(SHIPPED_CLASSES);
  }

  @Test
  void oneAdapterUsesVertxInternals() {
    noClasses()
        .that()
        .haveNameNotMatching("org\\.mixvote\\.transport\\.VertxInternals.*")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.vertx..impl..", "io.vertx..internal..")
        .check(SHIPPED_CLASSES);
  }

  @Test
  void auditUsesNoNetworkSecretsOrScheduling() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(Stream.of("audit")))
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "(java\\.net|io\\.vertx|.*\\.secret)\\..*|.*(KeyFile|SigningKey|Thread|Executor.*|Future)")
        .check(SHIPPED_CLASSES);
  }

  @Test
  void nothingUsesJavaSerialization() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(ObjectInputStream.class, ObjectOutputStream.class)
        .check(SHIPPED_CLASSES);
  }

  private static Stream<String> streamUsableModules(String module) {
    return Stream.concat(
        Stream.of(module),
        DIRECT_DEPENDENCIES.get(module).stream().flatMap(ArchitectureTest::streamUsableModules));
  }

  private static String[] toPackages(Stream<String> modules) {
    return modules.map(module -> "org.mixvote." + module + "..").toArray(String[]::new);
  }
}
