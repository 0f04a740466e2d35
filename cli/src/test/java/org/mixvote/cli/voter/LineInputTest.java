package org.mixvote.cli.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.mixvote.rehearsal.cluster.JavaCommand;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class LineInputTest {
  private static final String SECRET = "secret-code";

  static final class CodeReader {
    private CodeReader() {}

    public static void main(String[] arguments) throws IOException {
      LineInput input = LineInput.openSystemInput();
      boolean isExpected = SECRET.equals(input.readLine("Code", /* isSecret= */ true));
      System.out.println("expected " + isExpected + ", interactive " + input.isInteractive());
    }
  }

  @Test
  void terminalHidesCodesWhileStandardOutputIsRedirected() throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "python3",
                "-c",
                "import pty, sys; pty.spawn(sys.argv[1:])",
                "sh",
                "-c",
                "\"$@\" | cat",
                "sh"));
    command.addAll(JavaCommand.buildCommand(List.of("-Xmx64m"), CodeReader.class));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(process.inputReader().lines().anyMatch("Code:"::equals)).isTrue();
    process.outputWriter().append(SECRET + "\n").flush();

    assertThat(process.inputReader().readAllAsString())
        .contains("expected true, interactive true")
        .doesNotContain(SECRET);
  }
}
