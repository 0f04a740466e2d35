package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.charset.Charset;
import java.time.Clock;
import java.time.ZoneId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import picocli.CommandLine;
import picocli.CommandLine.MaxValuesExceededException;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.OverwrittenOptionException;

class RepeatedOptionTest {
  private final CommandLine root = Main.createCommandLine(Clock.systemUTC());

  @Test
  void everyOptionKeepsBothValuesOrRefusesTheSecond() {
    List<CommandLine> commands = streamCommands(root).toList();
    assertThat(commands).hasSizeGreaterThan(40);
    for (CommandLine command : commands) {
      command.getCommandSpec().options().stream()
          .filter(option -> option.arity().max() > 0)
          .forEach(option -> assertNoValueIsDropped(command, option));
    }
  }

  private void assertNoValueIsDropped(CommandLine command, OptionSpec option) {
    String argument = option.longestName() + "=" + createValue(option);
    String description =
        command.getCommandSpec().qualifiedName() + formatRequiredFlags(option) + " " + argument;
    String[] arguments =
        (description + " " + argument).substring("mixvote ".length()).split(" ", -1);
    Throwable error = catchThrowable(() -> root.parseArgs(arguments));
    if (option.isMultiValue()) {
      assertThat(option.<Object>getValue())
          .as(description)
          .isInstanceOfSatisfying(
              Collection.class, values -> assertThat(values.size()).as(description).isEqualTo(2));
    } else {
      assertThat(error)
          .as(description)
          .isInstanceOfAny(OverwrittenOptionException.class, MaxValuesExceededException.class);
    }
  }

  private static String formatRequiredFlags(OptionSpec option) {
    return Stream.ofNullable(option.group())
        .flatMap(group -> group.options().stream())
        .filter(sibling -> sibling.required() && sibling.arity().max() == 0)
        .map(flag -> " " + flag.longestName())
        .collect(Collectors.joining());
  }

  private static String createValue(OptionSpec option) {
    Class<?> type = option.auxiliaryTypes()[0];
    if (type.isEnum()) {
      return ((Enum<?>) type.getEnumConstants()[0]).name();
    }
    if (type == Charset.class) {
      return "UTF-8";
    }
    if (type == ZoneId.class) {
      return "UTC";
    }
    return type == Hash.class ? "1".repeat(64) : "1";
  }

  private static Stream<CommandLine> streamCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(RepeatedOptionTest::streamCommands));
  }
}
