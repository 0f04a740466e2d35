package org.mixvote.testkit;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.tngtech.archunit.core.domain.AccessTarget.CodeUnitAccessTarget;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.testkit.scenario.RunScenarioCommand;

/** No module's main code depends on the machine's locale, charset or time zone. */
class DefaultSettingsTest {
  private static final Set<Class<?>> SETTING_TYPES =
      Set.of(Locale.class, Charset.class, ZoneId.class);

  /** The members that use a default setting and have no overload with one more parameter. */
  private static final Pattern FORBIDDEN_MEMBER =
      Pattern.compile(
          """
          java\\.util\\.(Locale|TimeZone)\\.getDefault.*
          | java\\.nio\\.charset\\.Charset\\.defaultCharset.*
          | java\\.time\\.\\w+\\.systemDefault.*
          | java\\.time\\.format\\.DateTimeFormatter\\.ofLocalized.*
          | java\\.text\\.(Message|Decimal|SimpleDate|Date)Format\\..*
          | java\\.util\\.(Gregorian)?Calendar\\..*
          | java\\.io\\.Print(Stream|Writer)\\.<init>\\(java\\.io\\.OutputStream\\)
          | .*\\.WRITE_ENUMS_TO_LOWERCASE
          """,
          Pattern.COMMENTS);

  private static final Pattern LOCALIZED_CONVERSION =
      Pattern.compile("(?<!%)%(\\d+\\$)?[-#+0,(<]*\\d*(\\.\\d+)?[dfegGStT]");

  private static final ArchRule RULE =
      noClasses()
          .should()
          .accessTargetWhere(
              describe(
                  "the default locale, charset or time zone is used",
                  DefaultSettingsTest::usesDefaultSetting));

  @SuppressWarnings({"DefaultCharset", "JavaTimeDefaultTimeZone", "StringCaseLocaleUsage"})
  static final class Violations {
    List<Object> listValues(String text) {
      return List.of(
          text.toLowerCase(),
          Stream.of(text).map(String::toUpperCase),
          text.getBytes(),
          LocalDate.now(),
          ZoneId.systemDefault(),
          EnumFeature.WRITE_ENUMS_TO_LOWERCASE,
          "%,d".formatted(text.length()),
          String.format(Locale.ROOT, "%5d", text.length()));
    }
  }

  @Test
  void noCallUsesADefaultSetting() throws Exception {
    RULE.check(new ClassFileImporter().importPaths(listClassDirectories()));
  }

  @Test
  void everyLocalizedFormatStringFollowsALocale() throws Exception {
    for (Path directory : listClassDirectories()) {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
          assertThat(listFormatsWithoutLocale(file)).as("%s", file).isEmpty();
        }
      }
    }
  }

  @Test
  void bothChecksDetectViolations() throws Exception {
    assertThat(
            RULE.evaluate(new ClassFileImporter().importClasses(Violations.class))
                .getFailureReport()
                .getDetails())
        .hasSize(6);
    Path file = Path.of(getClass().getResource("DefaultSettingsTest$Violations.class").toURI());
    assertThat(listFormatsWithoutLocale(file)).containsExactly("%,d");
  }

  /** Returns the directory of main classes in each module. */
  private static List<Path> listClassDirectories() throws IOException, URISyntaxException {
    Path module = Path.of("").toAbsolutePath();
    URL location = RunScenarioCommand.class.getProtectionDomain().getCodeSource().getLocation();
    Path relativePath = module.relativize(Path.of(location.toURI()));
    try (Stream<Path> modules = Files.list(module.getParent())) {
      List<Path> directories =
          modules.map(path -> path.resolve(relativePath)).filter(Files::exists).toList();
      assertThat(directories).hasSizeGreaterThan(10);
      return directories;
    }
  }

  /** {@link Files} is exempt, because it defaults to UTF-8 on every machine. */
  private static boolean usesDefaultSetting(JavaAccess<?> access) {
    JavaClass owner = access.getTargetOwner();
    return FORBIDDEN_MEMBER.matcher(access.getTarget().getFullName()).matches()
        || (owner.getName().startsWith("java.")
            && !owner.isEquivalentTo(Files.class)
            && !owner.isEquivalentTo(Charset.class)
            && access.getTarget() instanceof CodeUnitAccessTarget target
            && hasOverloadWithSetting(target));
  }

  private static boolean hasOverloadWithSetting(CodeUnitAccessTarget target) {
    List<JavaClass> parameterTypes = target.getRawParameterTypes();
    return target.getOwner().getCodeUnits().stream()
        .filter(overload -> overload.getName().equals(target.getName()))
        .map(overload -> overload.getRawParameterTypes())
        .filter(types -> types.size() == parameterTypes.size() + 1)
        .anyMatch(
            types ->
                types.stream()
                    .filter(type -> SETTING_TYPES.stream().noneMatch(type::isEquivalentTo))
                    .toList()
                    .equals(parameterTypes));
  }

  /** Covers {@link String#formatted}, which is safe with {@code %s} but not with {@code %d}. */
  private static List<String> listFormatsWithoutLocale(Path classFile) throws IOException {
    return ClassFile.of().parse(classFile).methods().stream()
        .flatMap(method -> method.code().stream())
        .flatMap(CodeModel::elementStream)
        .filter(Instruction.class::isInstance)
        .gather(Gatherers.windowSliding(2))
        .filter(pair -> !pushesLocale(pair.getFirst()))
        .flatMap(
            pair ->
                pair.getLast() instanceof ConstantInstruction constant
                        && constant.constantValue() instanceof String text
                    ? Stream.of(text)
                    : Stream.empty())
        .filter(LOCALIZED_CONVERSION.asPredicate())
        .toList();
  }

  private static boolean pushesLocale(CodeElement instruction) {
    String descriptor =
        switch (instruction) {
          case FieldInstruction field -> field.type().stringValue();
          case InvokeInstruction call -> call.type().stringValue();
          default -> "";
        };
    return descriptor.endsWith(Locale.class.descriptorString());
  }
}
